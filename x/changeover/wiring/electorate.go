package wiring

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"

	"cosmossdk.io/core/address"
	"cosmossdk.io/depinject"
	"cosmossdk.io/math"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/internal/module/family"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/types"
)

// Electorate takes the place of the staking keeper in x/gov's. While the plan in power has signers_votes, it shows each signer's
// payee as a validator with its part of those. Otherwise every tally is staking's own. See journal/who-governs.md.
type Electorate struct {
	staking    *stakingkeeper.Keeper
	changeover *keeper.Keeper // nil until it is installed
}

var _ govtypes.StakingKeeper = (*Electorate)(nil)

// NewElectorate makes one, for x/gov and for [Config.Electorate].
func NewElectorate(staking *stakingkeeper.Keeper) *Electorate { return &Electorate{staking: staking} }

// ProvideElectorate does all that for an application that is built with depinject.
func ProvideElectorate() depinject.Config {
	wanted, given := reflect.TypeFor[govtypes.StakingKeeper](), reflect.TypeFor[*Electorate]()
	return depinject.Configs(depinject.Provide(NewElectorate),
		depinject.BindInterfaceInModule(govtypes.ModuleName, wanted.PkgPath()+"/"+wanted.String(), given.Elem().PkgPath()+"/"+given.String()))
}

func (e *Electorate) follow(changeover *keeper.Keeper) {
	if e != nil {
		e.changeover = changeover
		changeover.LetSignersVote()
	}
}

func (e *Electorate) signersVotes(goCtx context.Context) (keeper.Votes, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	if tallied, watched := ctx.Value(talliedKey{}).(*bool); watched {
		*tallied = true
	}
	if e.changeover == nil {
		return nil, nil
	}
	defer keeper.IfBeforeModule(ctx, func() {})
	return e.changeover.SignersVotes(ctx.WithGasMeter(storetypes.NewInfiniteGasMeter()))
}

// ValidatorAddressCodec is staking's.
func (e *Electorate) ValidatorAddressCodec() address.Codec { return e.staking.ValidatorAddressCodec() }

// IterateBondedValidatorsByPower visits the payees last. x/gov has one entry for each account, so that of a
// payee who also operates a bonded validator has both kinds of votes, and its delegators can override only their own.
func (e *Electorate) IterateBondedValidatorsByPower(ctx context.Context, visit func(int64, stakingtypes.ValidatorI) (stop bool)) error {
	votes, err := e.signersVotes(ctx)
	if err != nil {
		return err
	}
	var visited int64
	var stopped bool
	err = e.staking.IterateBondedValidatorsByPower(ctx, func(_ int64, validator stakingtypes.ValidatorI) bool {
		operator, _ := e.ValidatorAddressCodec().StringToBytes(validator.GetOperator()) // staking has checked it
		if _, isPayee := votes[string(operator)]; !isPayee {
			stopped = visit(visited, validator)
			visited++
		}
		return stopped
	})
	for _, payee := range slices.Sorted(maps.Keys(votes)) {
		if stopped || err != nil {
			break
		}
		var validator stakingtypes.Validator
		if validator, _, err = e.tallied(ctx, sdk.ValAddress(payee)); err == nil {
			validator, _ = validator.AddTokensFromDel(votes[payee])
			stopped = visit(visited, validator)
			visited++
		}
	}
	return err
}

// tallied is an account's validator if its stake has votes, and otherwise an empty one.
func (e *Electorate) tallied(ctx context.Context, operator sdk.ValAddress) (_ stakingtypes.Validator, hasVotes bool, _ error) {
	validator, err := e.staking.GetValidator(ctx, operator)
	switch {
	case err != nil && !errors.Is(err, stakingtypes.ErrNoValidatorFound):
		return validator, false, err
	case err == nil && validator.IsBonded() && !validator.Jailed && validator.Tokens.IsPositive():
		return validator, true, nil
	}
	name, err := e.ValidatorAddressCodec().BytesToString(operator)
	return stakingtypes.Validator{OperatorAddress: name, Status: stakingtypes.Bonded, Tokens: math.ZeroInt(), DelegatorShares: math.LegacyZeroDec()}, false, err
}

// IterateDelegations leaves out those that have no votes. If their validator's operator is a payee, x/gov would give them the signer's.
func (e *Electorate) IterateDelegations(ctx context.Context, delegator sdk.AccAddress, visit func(int64, stakingtypes.DelegationI) (stop bool)) (failure error) {
	err := e.staking.IterateDelegations(ctx, delegator, func(index int64, delegation stakingtypes.DelegationI) (stop bool) {
		operator, _ := e.ValidatorAddressCodec().StringToBytes(delegation.GetValidatorAddr())
		var hasVotes bool
		_, hasVotes, failure = e.tallied(ctx, operator)
		return failure != nil || hasVotes && visit(index, delegation)
	})
	return errors.Join(err, failure)
}

// TotalBondedTokens is what x/gov measures its quorum against.
func (e *Electorate) TotalBondedTokens(ctx context.Context) (math.Int, error) {
	votes, err := e.signersVotes(ctx)
	if err != nil {
		return math.Int{}, err
	}
	bonded, err := family.BondedTokens(ctx, e.staking)
	if err != nil {
		return math.Int{}, err
	}
	return bonded.Add(votes.Total()), nil
}

// TotalValidatorPower is its name from SDK 0.54 on.
func (e *Electorate) TotalValidatorPower(ctx context.Context) (math.Int, error) {
	return e.TotalBondedTokens(ctx)
}

type talliedKey struct{}

// watchTallies notes whether the electorate is asked while a block ends, which is when x/gov tallies and carries out proposals.
func watchTallies(ctx sdk.Context) sdk.Context { return ctx.WithValue(talliedKey{}, new(bool)) }

// refuseUncountedVotes catches an application that has an electorate in its config, and the plain staking keeper in x/gov's. Nothing else can see that.
func refuseUncountedVotes(handle baseapp.MsgServiceHandler) baseapp.MsgServiceHandler {
	return func(ctx sdk.Context, msg sdk.Msg) (*sdk.Result, error) {
		if tallied, watched := ctx.Value(talliedKey{}).(*bool); watched && !*tallied && msg.(*types.MsgPlan).Plan.SignersVotes != "" {
			return nil, types.ErrInvalidPlan.Wrap("x/gov would not count signers_votes, since it tallied this proposal without a wiring.Electorate: give it one in an upgrade")
		}
		return handle(ctx, msg)
	}
}
