// Package module makes a source of any module that returns validator updates.
//
// It keeps no state. The module goes on as if it were in charge, and is asked for its set at the end of each block.
package module

import (
	"errors"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/uptime"
	"example.org/changeover/x/changeover/internal/voters"
	"example.org/changeover/x/changeover/types"
)

// Source is one module. wiring.ModuleSource tells of its fields.
type Source struct {
	Name     string
	Current  func(sdk.Context) ([]abci.ValidatorUpdate, error)
	Names    func(sdk.Context) (types.Identities, error) // may be nil
	Voters   []voters.Voter
	Retire   func(sdk.Context) error // may be nil
	PayRest  func(sdk.Context) error // nil if the module deals with the fees
	Slashing *slashingkeeper.Keeper  // may be nil
	InPower  func(sdk.Context) (types.Terms, error)
}

var _ types.SourceKind = (*Source)(nil)

// Terms is how a plan names the module.
func (s *Source) Terms() types.Terms { return &types.ModuleTerms{Module: s.Name} }

// Source is the same on any terms.
func (s *Source) Source(types.Terms) types.Source { return s }

// Retired reports whether the module has lost power for good, and with it its turns in a block.
func (s *Source) Retired(ctx sdk.Context) (bool, error) {
	if s.Retire == nil {
		return false, nil
	}
	return s.OutOfPower(ctx)
}

// OutOfPower reports whether another source's set signs the context's block.
func (s *Source) OutOfPower(ctx sdk.Context) (bool, error) {
	inPower, err := s.InPower(ctx)
	return err == nil && !types.SameKind(inPower, s.Terms()), err
}

// Prepare refuses a module whose set is no longer kept.
func (s *Source) Prepare(ctx sdk.Context, _ types.Terms) error {
	retired, err := s.Retired(ctx)
	if retired {
		return types.ErrInvalidPlan.Wrapf("the chain has left x/%s for good", s.Name)
	}
	return err
}

// EndBlock lets a retired module settle its debts. That may depend on another chain, which must not be able to fail a block.
func (s *Source) EndBlock(ctx sdk.Context, inPower types.Terms) error {
	if s.Retire == nil || types.SameKind(inPower, s.Terms()) {
		return nil
	}
	trial, keep := ctx.CacheContext()
	if err := s.Retire(trial); err != nil {
		ctx.Logger().Error("a retired module could not finish its work", "module", "x/"+s.Name, "err", err)
	} else {
		keep()
	}
	return nil
}

// Offer is the set that the module would have given CometBFT.
func (s *Source) Offer(ctx sdk.Context) (handoff.Set, error) {
	current, err := s.Current(ctx)
	return handoff.Set{}.Apply(types.ChangesOf(current)), err
}

// Identities are the module's, if it has any.
func (s *Source) Identities(ctx sdk.Context) (types.Identities, error) {
	if s.Names == nil {
		return nil, nil
	}
	return s.Names(ctx)
}

// HandleLastCommit shows the votes of those whom the module still has. A held update can keep others seated until it has forgotten them.
func (s *Source) HandleLastCommit(ctx sdk.Context, commit types.LastCommit) error {
	known, err := s.Offer(ctx)
	if err != nil && !errors.Is(err, types.ErrNoSetYet) {
		return err
	}
	votes := slices.DeleteFunc(commit.Unexcused(ctx).VoteInfos(), func(vote abci.VoteInfo) bool { return !known.Has(types.AddressOf(vote.Validator.Address)) })
	if s.Slashing != nil && s.CountedBySlashing() {
		if err := uptime.StartMissing(ctx, *s.Slashing, votes); err != nil {
			return err
		}
	}
	for _, voter := range s.Voters {
		if err := voter.ShowVotes(ctx.WithVoteInfos(votes)); err != nil {
			return err
		}
	}
	if s.PayRest == nil {
		return nil
	}
	return s.PayRest(ctx)
}

// HandleEvidence leaves the punishment to the module's own.
func (s *Source) HandleEvidence(ctx sdk.Context) (err error) {
	for _, voter := range s.Voters {
		err = errors.Join(err, voter.ShowEvidence(ctx))
	}
	return err
}

// CountedBySlashing reports whether x/slashing is among the module's voters.
func (s *Source) CountedBySlashing() bool {
	return slices.ContainsFunc(s.Voters, func(voter voters.Voter) bool { return voter.Name == slashingtypes.ModuleName })
}

// CheckNewest has nothing to check: the set is read where it is made.
func (*Source) CheckNewest(sdk.Context) error { return nil }

// Activated has nothing to tell a module that takes its own set to be active.
func (*Source) Activated(sdk.Context, handoff.Set) error { return nil }

// PayBonus knows no payees. A plan that has a bonus is refused.
func (*Source) PayBonus(sdk.Context, sdk.Coins, handoff.Set) (sdk.DecCoins, error) { return nil, nil }

// Alarm is never raised: the module is part of the chain.
func (*Source) Alarm(sdk.Context) (string, error) { return "", nil }
