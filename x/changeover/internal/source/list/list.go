// Package list is the source whose set governance spells out in the plan.
//
// It keeps no state of its own. The set is the plan's, less any key that the
// chain's evidence module has on record for signing twice.
package list

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/source/staking"
	"example.org/changeover/x/changeover/types"
)

// SourceKind lets a plan name a list.
type SourceKind struct {
	// OwnStaking goes on being paid, since its stakers still govern the chain.
	OwnStaking *staking.Source
	Bank       bankkeeper.Keeper
}

var _ types.SourceKind = SourceKind{}

// Terms is how a plan names a list.
func (SourceKind) Terms() types.Terms { return &types.ListTerms{} }

// Prepare refuses a list that could not be active or paid. A key that has signed
// twice, perhaps during the vote, does not spoil the plan: it is merely never offered.
func (d SourceKind) Prepare(ctx sdk.Context, planned types.Terms) error {
	terms := planned.(*types.ListTerms)
	for _, listed := range terms.Validators {
		if listed.Payee != "" && d.Bank.BlockedAddr(sdk.MustAccAddressFromBech32(listed.Payee)) {
			return types.ErrInvalidPlan.Wrapf("%s may not be paid", listed.Payee)
		}
	}
	return types.CheckSet(ctx, terms.Set())
}

// Source is the list in the terms.
func (d SourceKind) Source(terms types.Terms) types.Source {
	return source{d, terms.(*types.ListTerms)}
}

// EndBlock has nothing to do.
func (SourceKind) EndBlock(sdk.Context, types.Terms) error { return nil }

type source struct {
	SourceKind
	terms *types.ListTerms
}

func (s source) Offer(ctx sdk.Context) (handoff.Set, error) {
	convicted, err := s.convicted(ctx)
	return s.terms.Set().Without(convicted), err
}

func (source) CheckNewest(sdk.Context) error            { return nil }
func (source) Activated(sdk.Context, handoff.Set) error { return nil }
func (source) Alarm(sdk.Context) (string, error)        { return "", nil }
