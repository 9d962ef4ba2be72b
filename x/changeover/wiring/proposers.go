package wiring

import (
	"context"
	"errors"

	"cosmossdk.io/core/address"
	"cosmossdk.io/math"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/module/wired"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/types"
)

const ethereumAddressBytes = 20

// Proposers takes the place of the staking keeper in an EVM's, which asks it for the proposer's account, and fails every
// transaction if there is none. Make one before that keeper, and call [Proposers.Follow] before Load.
type Proposers struct {
	*stakingkeeper.Keeper

	changeover *keeper.Keeper // nil until Follow
}

// Follow has it answer for whichever source is in power.
func (p *Proposers) Follow(c *Changeover) { p.changeover = c.keeper }

// GetValidatorByConsAddr answers for any address, with its payee as the operator. While staking is in power, that is
// staking's own answer. The payee is the zero address if there is none, as for a provider's validators, or if an EVM could not name it.
//
// Staking is not asked about another source's validators, since anyone can stake under their keys.
func (p *Proposers) GetValidatorByConsAddr(ctx context.Context, proposer sdk.ConsAddress) (stakingtypes.Validator, error) {
	if p.changeover == nil { // which Load refuses
		return p.Keeper.GetValidatorByConsAddr(ctx, proposer)
	}
	staked, named, err := p.payeeOf(sdk.UnwrapSDKContext(ctx), proposer)
	if err != nil {
		return stakingtypes.Validator{}, err
	}
	if staked {
		if validator, err := p.Keeper.GetValidatorByConsAddr(ctx, proposer); !errors.Is(err, stakingtypes.ErrNoValidatorFound) {
			return validator, err
		}
	}
	payee, err := sdk.AccAddressFromBech32(named)
	if err != nil || len(payee) != ethereumAddressBytes {
		payee = make([]byte, ethereumAddressBytes)
	}
	operator, err := p.ValidatorAddressCodec().BytesToString(payee)
	return stakingtypes.Validator{OperatorAddress: operator, Tokens: math.ZeroInt(), DelegatorShares: math.LegacyZeroDec()}, err
}

// payeeOf asks the source in power, unless that is staking. It costs no gas, or a plan would raise that of transactions that were signed before it.
func (p *Proposers) payeeOf(ctx sdk.Context, proposer sdk.ConsAddress) (staked bool, payee string, _ error) {
	defer keeper.IfBeforeModule(ctx, func() { staked = true })
	ctx = ctx.WithGasMeter(storetypes.NewInfiniteGasMeter())
	terms, err := p.changeover.TermsInPower(ctx)
	if _, staked = terms.(*types.StakingTerms); staked || err != nil {
		return staked, "", err
	}
	who, err := p.changeover.Identities(ctx, terms)
	return false, who[types.AddressOf(proposer)].Payee, err
}

// Raw is for cosmos/evm before v0.7, which takes the last 20 characters of an operator's address for COINBASE, without decoding them.
func (p *Proposers) Raw() RawProposers { return RawProposers{p} }

// RawProposers writes operators' addresses as their bytes.
type RawProposers struct{ *Proposers }

// GetValidatorByConsAddr is as in [Proposers].
func (r RawProposers) GetValidatorByConsAddr(ctx context.Context, proposer sdk.ConsAddress) (stakingtypes.Validator, error) {
	validator, err := r.Proposers.GetValidatorByConsAddr(ctx, proposer)
	if err != nil {
		return validator, err
	}
	operator, err := r.Proposers.ValidatorAddressCodec().StringToBytes(validator.OperatorAddress)
	validator.OperatorAddress = string(operator)
	return validator, err
}

// ValidatorAddressCodec reads those, as the EVM does for a block's miner.
func (RawProposers) ValidatorAddressCodec() address.Codec { return rawAddresses{} }

type rawAddresses struct{}

func (rawAddresses) StringToBytes(text string) ([]byte, error) { return []byte(text), nil }
func (rawAddresses) BytesToString(raw []byte) (string, error)  { return string(raw), nil }

// checkEVM refuses an application whose EVM would fail every transaction after the switch. It needs the stores to be loaded.
func (c *Changeover) checkEVM() error {
	app := c.cfg.App
	ask := func(method string, request *gogotypes.StringValue) (err error) {
		if answer := app.GRPCQueryRouter().Route(method); answer != nil {
			state, query := app.CommitMultiStore().CacheMultiStore(), &abci.RequestQuery{Data: c.cfg.Codec.MustMarshal(request)}
			_, err = answer(sdk.NewContext(state, cmtproto.Header{Height: app.LastBlockHeight()}, true, app.Logger()), query)
		}
		return err
	}
	if wired.NeedsStakedProposer(sdk.GetConfig().GetBech32ConsensusAddrPrefix(), ask) {
		return wrong(errors.New("the EVM looks the proposer up in x/staking, and would fail every transaction after the switch: " +
			"give its keeper a wiring.Proposers in place of the staking keeper, and call its Follow before Load"))
	}
	return nil
}
