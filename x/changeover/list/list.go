// Package list is the source whose set governance spells out in the plan.
//
// It keeps no state of its own. The set is the plan's, less any key that the
// chain's evidence module has on record for signing twice.
package list

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/ownstake"
	"example.org/changeover/x/changeover/types"
)

// Destination lets a plan name a list.
type Destination struct {
	// OwnStake goes on being paid, since its stakers still govern the chain.
	OwnStake *ownstake.Source
	Bank     bankkeeper.Keeper
}

var _ types.Destination = Destination{}

// Terms is how a plan names a list.
func (Destination) Terms() types.Terms { return &types.ListTerms{} }

// Prepare refuses a list that could not be seated or paid. A key that has signed
// twice, perhaps during the vote, does not spoil the plan: it is merely never offered.
func (d Destination) Prepare(ctx sdk.Context, planned types.Terms) error {
	terms := planned.(*types.ListTerms)
	for _, listed := range terms.Validators {
		if listed.Payee != "" && d.Bank.BlockedAddr(sdk.MustAccAddressFromBech32(listed.Payee)) {
			return types.ErrInvalidPlan.Wrapf("%s may not be paid", listed.Payee)
		}
	}
	return types.CheckSet(ctx, terms.Set())
}

// Source is the list in the terms.
func (d Destination) Source(terms types.Terms) types.Source {
	return source{d, terms.(*types.ListTerms)}
}

// EndBlock has nothing to do.
func (Destination) EndBlock(sdk.Context, types.Terms) error { return nil }

type source struct {
	Destination
	terms *types.ListTerms
}

func (s source) Offer(ctx sdk.Context) (handoff.Set, error) {
	convicted, err := s.convicted(ctx)
	return s.terms.Set().Without(convicted), err
}

func (source) CheckNewest(sdk.Context) error         { return nil }
func (source) Seated(sdk.Context, handoff.Set) error { return nil }
func (source) Alarm(sdk.Context) (string, error)     { return "", nil }
