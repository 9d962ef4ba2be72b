// Package lookups is for an application with a module that looks its signers up in x/staking. Any other need not link it.
package lookups

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"cosmossdk.io/math"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// Validators takes the place of the staking keeper in a module that pays tips or rewards to those who sign, or weighs their votes, as a
// fee market or an oracle does. While staking is in power it is that keeper. Make one before the module, and call [Validators.Follow] before Load.
//
// Another source's validator has its payee for an operator, and the tokens that its power in the last commit would take.
// So the tokens of a commit's voters add up to the total, even in the new set's first block. No such answer costs gas.
type Validators struct {
	*stakingkeeper.Keeper

	// Unpaid is the operator of a validator that names no payee, as a provider's do. The default is the module's authority, which is usually governance.
	Unpaid sdk.AccAddress

	changeover *wiring.Signers // nil until Follow
}

// Follow has it answer for whichever source is in power.
func (v *Validators) Follow(c *wiring.Changeover) { v.changeover = c.Signers() }

// signers are the voters of the last commit, and the sources of that block and of this one. In a query they are the active set.
type signers struct {
	ctx       sdk.Context
	voters    handoff.Set
	last, now types.Terms
}

func isStaking(terms types.Terms) bool {
	_, is := terms.(*types.StakingTerms)
	return is
}

func (v *Validators) signers(goCtx context.Context) (s signers, err error) {
	ctx := sdk.UnwrapSDKContext(goCtx).WithGasMeter(storetypes.NewInfiniteGasMeter())
	staked := signers{ctx: ctx, last: &types.StakingTerms{}, now: &types.StakingTerms{}}
	if v.changeover == nil {
		return staked, nil
	}
	defer keeper.IfBeforeModule(ctx, func() { s = staked })
	module := v.changeover.Keeper
	s.ctx = ctx
	if s.now, err = module.TermsInPower(ctx); err != nil {
		return s, err
	}
	if len(ctx.VoteInfos()) == 0 {
		if s.last = s.now; !isStaking(s.now) {
			s.voters, err = module.Signing(ctx)
		}
		return s, err
	}
	if s.last, err = module.TermsInPower(ctx.WithBlockHeight(ctx.BlockHeight() - 1)); err != nil || isStaking(s.last) && isStaking(s.now) {
		return s, err
	}
	var members []handoff.Member
	for _, vote := range ctx.VoteInfos() {
		members = append(members, handoff.Member{Address: types.AddressOf(vote.Validator.Address), Power: vote.Validator.Power})
	}
	s.voters = handoff.NewSet(members...)
	return s, nil
}

// GetValidatorByConsAddr answers for the voters of the last commit, and for those who sign this block.
// Staking is not asked about another source's validators, since anyone can stake under their keys.
func (v *Validators) GetValidatorByConsAddr(ctx context.Context, address sdk.ConsAddress) (stakingtypes.Validator, error) {
	s, err := v.signers(ctx)
	if err != nil {
		return stakingtypes.Validator{}, err
	}
	terms := s.now
	voter, voted := s.voters.Find(types.AddressOf(address))
	if voted {
		terms = s.last
	}
	if isStaking(terms) {
		validator, err := v.Keeper.GetValidatorByConsAddr(ctx, address)
		isVoter := func(vote abci.VoteInfo) bool { return bytes.Equal(vote.Validator.Address, address) }
		if errors.Is(err, stakingtypes.ErrNoValidatorFound) && v.changeover != nil && slices.ContainsFunc(s.ctx.VoteInfos(), isVoter) {
			return v.standIn(s.ctx, address, 0, nil) // it has an early seat, or one in an overlap
		}
		return validator, err
	}
	who, err := v.changeover.Keeper.Identities(s.ctx, terms)
	if err != nil {
		return stakingtypes.Validator{}, err
	}
	return v.standIn(s.ctx, address, voter.Power, who)
}

func (v *Validators) standIn(ctx sdk.Context, address sdk.ConsAddress, power int64, who types.Identities) (stakingtypes.Validator, error) {
	c, identity := v.changeover, who[types.AddressOf(address)]
	cometKey, err := c.Key(ctx, address)
	if err != nil {
		return stakingtypes.Validator{}, stakingtypes.ErrNoValidatorFound
	}
	key, err := cryptocodec.FromCmtProtoPublicKey(cometKey)
	if err != nil {
		return stakingtypes.Validator{}, err
	}
	payee := v.Unpaid
	if identity.Payee != "" || payee == nil {
		if payee, err = c.Config.Accounts.AddressCodec().StringToBytes(cmp.Or(identity.Payee, family.Authority(ctx, c.Config.Authority))); err != nil {
			return stakingtypes.Validator{}, err
		}
	}
	operator, err := c.Config.Codec.InterfaceRegistry().SigningContext().ValidatorAddressCodec().BytesToString(payee)
	tokens := sdk.TokensFromConsensusPower(power, sdk.DefaultPowerReduction)
	return stakingtypes.Validator{
		OperatorAddress: operator, ConsensusPubkey: codectypes.UnsafePackAny(key), Status: stakingtypes.Bonded,
		Tokens: tokens, DelegatorShares: math.LegacyNewDecFromInt(tokens), MinSelfDelegation: math.ZeroInt(),
		Commission: stakingtypes.NewCommission(math.LegacyZeroDec(), math.LegacyZeroDec(), math.LegacyZeroDec()),
	}, err
}

// ValidatorByConsAddr is [Validators.GetValidatorByConsAddr].
func (v *Validators) ValidatorByConsAddr(ctx context.Context, address sdk.ConsAddress) (stakingtypes.ValidatorI, error) {
	return v.GetValidatorByConsAddr(ctx, address)
}

// GetPubKeyByConsAddr makes it a [wiring.Changeover.ValidatorStore].
func (v *Validators) GetPubKeyByConsAddr(ctx context.Context, address sdk.ConsAddress) (cmtcrypto.PublicKey, error) {
	if v.changeover == nil {
		return v.Keeper.GetPubKeyByConsAddr(ctx, address)
	}
	return v.changeover.Store.GetPubKeyByConsAddr(ctx, address)
}

// GetBondedValidatorsByPower lists the voters of the last commit, the largest first.
func (v *Validators) GetBondedValidatorsByPower(ctx context.Context) ([]stakingtypes.Validator, error) {
	s, err := v.signers(ctx)
	if err != nil {
		return nil, err
	}
	if isStaking(s.last) {
		return v.Keeper.GetBondedValidatorsByPower(ctx)
	}
	who, err := v.changeover.Keeper.Identities(s.ctx, s.last)
	if err != nil {
		return nil, err
	}
	validators := make([]stakingtypes.Validator, len(s.voters))
	for i, voter := range s.voters {
		if validators[i], err = v.standIn(s.ctx, voter.Address[:], voter.Power, who); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(validators, func(a, b stakingtypes.Validator) int { return b.Tokens.BigInt().Cmp(a.Tokens.BigInt()) })
	return validators, nil
}

// IterateBondedValidatorsByPower goes through those.
func (v *Validators) IterateBondedValidatorsByPower(ctx context.Context, visit func(int64, stakingtypes.ValidatorI) (stop bool)) error {
	validators, err := v.GetBondedValidatorsByPower(ctx)
	for i, validator := range validators {
		if visit(int64(i), validator) {
			break
		}
	}
	return err
}

// TotalBondedTokens is the sum of theirs.
func (v *Validators) TotalBondedTokens(ctx context.Context) (math.Int, error) {
	s, err := v.signers(ctx)
	switch {
	case err != nil:
		return math.Int{}, err
	case isStaking(s.last):
		return family.BondedTokens(ctx, v.Keeper)
	default:
		return sdk.TokensFromConsensusPower(s.voters.Total(), sdk.DefaultPowerReduction), nil
	}
}

// TotalValidatorPower is the same, by its name from SDK 0.54 on.
func (v *Validators) TotalValidatorPower(ctx context.Context) (math.Int, error) {
	return v.TotalBondedTokens(ctx)
}
