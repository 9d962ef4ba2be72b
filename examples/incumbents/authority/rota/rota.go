// Package rota is a source of validators that a chain has written for itself: a list whose members take turns to lead.
package rota

import (
	"errors"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// Validate checks what can be checked without the chain's state.
func (t *Terms) Validate() error {
	if t.Shift < 1 {
		return errors.New("a shift must last a block or more")
	}
	return t.Members.Validate()
}

// Extension adds the source to an application. It keeps no state.
type Extension struct{}

// Stores is empty.
func (Extension) Stores() []string { return nil }

// Check accepts any application.
func (Extension) Check(wiring.Config) error { return nil }

// Install makes the terms known.
func (Extension) Install(cfg wiring.Config, c *wiring.Changeover) types.SourceKind {
	cfg.Codec.InterfaceRegistry().RegisterImplementations((*types.Terms)(nil), &Terms{})
	return kind{c.Payroll()}
}

type kind struct{ payroll *payroll.Payroll }

func (kind) Terms() types.Terms                      { return &Terms{} }
func (k kind) Source(terms types.Terms) types.Source { return source{k.payroll, terms.(*Terms)} }
func (kind) EndBlock(sdk.Context, types.Terms) error { return nil }

func (kind) Prepare(ctx sdk.Context, terms types.Terms) error {
	return types.CheckSet(ctx, terms.(*Terms).Members.Set())
}

// source chooses the validators, and leaves their pay and punishment to the chain's payroll.
type source struct {
	payroll *payroll.Payroll
	terms   *Terms
}

func (s source) Offer(ctx sdk.Context) (handoff.Set, error) {
	members := s.terms.Members.Set()
	leader := &members[ctx.BlockHeight()/s.terms.Shift%int64(len(members))]
	leader.Power += leader.Power / 4
	convicted, err := s.payroll.Convicted(ctx)
	return members.Without(convicted), err
}

func (s source) Identities(sdk.Context) (types.Identities, error) { return s.members(), nil }

func (s source) members() types.Identities {
	who := types.Identities{}
	for _, member := range s.terms.Members.Validators {
		who[member.Member().Address] = types.Identity{Name: member.Name, Payee: member.Payee}
	}
	return who
}

func (s source) HandleLastCommit(ctx sdk.Context, _ types.LastCommit) error {
	return s.payroll.PayLastCommit(ctx, s.terms.Members.Pay, s.members())
}

func (s source) PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set) (sdk.DecCoins, error) {
	return s.payroll.PayBonus(ctx, amount, signers, s.members())
}

func (s source) HandleEvidence(ctx sdk.Context) error   { return s.payroll.Convict(ctx) }
func (source) CheckNewest(sdk.Context) error            { return nil }
func (source) Activated(sdk.Context, handoff.Set) error { return nil }
func (source) Alarm(sdk.Context) (string, error)        { return "", nil }
