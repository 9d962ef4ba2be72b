// Package list is the source whose set governance spells out in the plan.
//
// It keeps no state of its own. The set is the plan's, less any key that has signed twice.
package list

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

// SourceKind lets a plan name a list.
type SourceKind struct {
	Payroll *payroll.Payroll
}

var _ types.SourceKind = SourceKind{}

// Terms is how a plan names a list.
func (SourceKind) Terms() types.Terms { return &types.ListTerms{} }

// Prepare refuses a list that could not be active or paid. A key that has signed
// twice, perhaps during the vote, does not spoil the plan: it is merely never offered.
func (d SourceKind) Prepare(ctx sdk.Context, planned types.Terms) error {
	terms := planned.(*types.ListTerms)
	for _, listed := range terms.Validators {
		if d.Payroll.CheckPayee(listed.Payee) != nil {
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
	convicted, err := s.Payroll.Convicted(ctx)
	return s.terms.Set().Without(convicted), err
}

func (s source) Identities(sdk.Context) (types.Identities, error) {
	who := make(types.Identities, len(s.terms.Validators))
	for _, listed := range s.terms.Validators {
		who[listed.Member().Address] = types.Identity{Name: listed.Name, Payee: listed.Payee}
	}
	return who, nil
}

// HandleLastCommit excuses nobody, since going unpaid is all that absence costs: only governance edits a list.
func (s source) HandleLastCommit(ctx sdk.Context, _ types.LastCommit) error {
	who, err := s.Identities(ctx)
	if err != nil {
		return err
	}
	return s.Payroll.PayLastCommit(ctx, s.terms.Pay, who)
}

func (s source) PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set) (sdk.DecCoins, error) {
	who, err := s.Identities(ctx)
	if err != nil {
		return nil, err
	}
	return s.Payroll.PayBonus(ctx, amount, signers, who)
}

func (s source) HandleEvidence(ctx sdk.Context) error { return s.Payroll.Convict(ctx) }

func (source) CheckNewest(sdk.Context) error            { return nil }
func (source) Activated(sdk.Context, handoff.Set) error { return nil }
func (source) Alarm(sdk.Context) (string, error)        { return "", nil }
