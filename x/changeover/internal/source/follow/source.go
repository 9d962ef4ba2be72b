package follow

import (
	"errors"
	"fmt"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/internal/profiles"
	changeover "example.org/changeover/x/changeover/types"
)

// source follows one provider on one plan's terms.
type source struct {
	*Keeper
	terms types.Terms
}

var (
	_ changeover.Recruiter = source{}
	_ changeover.Namer     = source{}
	_ profiles.Source      = source{}
)

// seating fails no block if there is none, as when a genesis file has lost this module's section.
func (s source) seating(ctx sdk.Context) (types.Seating, error) {
	seating, err := s.seatingOn(ctx, s.terms)
	if seating == nil {
		return types.Seating{Trouble: "the chain has no record of following " + s.terms.ChainId + ": pass the plan again"}, err
	}
	return *seating, err
}

// Offer has no set while anything stands in the way of a swap. Once in power, the last good set stays.
func (s source) Offer(ctx sdk.Context) (handoff.Set, error) {
	seating, err := s.seating(ctx)
	if err == nil && !seating.InPower && seating.Trouble != "" {
		return nil, changeover.ErrNoSetYet.Wrap(seating.Trouble)
	}
	return changeover.SetOf(seating.Seats), err
}

// CheckNewest has nothing to add: a set from before the plan's approval is such trouble.
func (source) CheckNewest(sdk.Context) error { return nil }

func (s source) Alarm(ctx sdk.Context) (string, error) {
	seating, err := s.seating(ctx)
	return seating.Trouble, err
}

// Candidates has those whose entries still wait too, so that they can sync meanwhile.
func (s source) Candidates(ctx sdk.Context) (handoff.Set, error) {
	seating, err := s.seating(ctx)
	if err != nil {
		return nil, err
	}
	wanted := slices.Concat(seating.Candidates, seating.Expected)
	if seating.InPower { // as a rule all are seated, and every block and query is spared the rest
		seated := make(map[string]bool, len(seating.Seats))
		for _, seat := range seating.Seats {
			seated[string(types.BareKey(seat.PubKey))] = true
		}
		wanted = slices.DeleteFunc(wanted, func(v changeover.Validator) bool { return seated[string(types.BareKey(v.PubKey))] })
	}
	return s.willing(ctx, changeover.SetOf(wanted))
}

// willing leaves out those who are barred, or have resigned.
func (s source) willing(ctx sdk.Context, candidates handoff.Set) (handoff.Set, error) {
	barred, barredErr := s.barredAmong(ctx, candidates.Addresses())
	resigned, err := s.profiles.Resigned(ctx, candidates.Addresses())
	return candidates.Without(barred).Without(resigned), errors.Join(barredErr, err)
}

func (s source) Listed(ctx sdk.Context, address handoff.Address) (changeover.Identity, bool, error) {
	who, err := s.listed(ctx, handoff.AddressSet{address: true})
	return who[address], len(who) > 0, err
}

// Needs keeps a resignation to the floor of an opt-out, below which no step is taken.
func (s source) Needs(ctx sdk.Context, address handoff.Address) (string, error) {
	seating, seatingErr := s.seating(ctx)
	candidates, err := s.willing(ctx, changeover.SetOf(seating.Candidates))
	if least := seating.Terms.MinValidators; candidates.Has(address) && int64(len(candidates)) <= least {
		return fmt.Sprintf("the plan asks for %d validators, so another must opt in first", least), errors.Join(seatingErr, err)
	}
	return "", errors.Join(seatingErr, err)
}

// Activated puts the seating in power, at the swap.
func (s source) Activated(ctx sdk.Context, _ handoff.Set) error {
	seating, err := s.seatingOn(ctx, s.terms)
	if err != nil || seating == nil || seating.InPower {
		return err
	}
	seating.InPower = true
	return errors.Join(s.seatings.Set(ctx, true, *seating), s.seatings.Remove(ctx, false), s.forgetProviders(ctx),
		s.pace.Set(ctx, types.Pace{Stepped: ctx.BlockTime(), Judged: changeover.BlockInfo(now(ctx))}))
}

func (s source) Identities(ctx sdk.Context) (changeover.Identities, error) {
	seating, err := s.seating(ctx)
	if err != nil {
		return nil, err
	}
	known := changeover.SetOf(slices.Concat(seating.Seats, seating.Candidates))
	return s.identities(ctx, slices.Concat(known, lastVoters(ctx)).Addresses())
}

func lastVoters(ctx sdk.Context) (voters handoff.Set) {
	for _, vote := range ctx.VoteInfos() {
		voters = append(voters, handoff.Member{Address: changeover.AddressOf(vote.Validator.Address)})
	}
	return voters
}

func (s source) HandleLastCommit(ctx sdk.Context, _ changeover.LastCommit) error {
	voters, err := s.identities(ctx, lastVoters(ctx).Addresses())
	if err != nil {
		return err
	}
	return s.payroll.PayLastCommit(ctx, s.terms.Pay, voters)
}

func (s source) PayBonus(ctx sdk.Context, amount sdk.Coins, signers handoff.Set) (sdk.DecCoins, error) {
	who, err := s.identities(ctx, signers.Addresses())
	if err != nil {
		return nil, err
	}
	return s.payroll.PayBonus(ctx, amount, signers, who)
}

// HandleEvidence announces that the operator is barred with its key. Nothing is sent to the provider, and nothing is slashed there.
func (s source) HandleEvidence(ctx sdk.Context) error {
	offenders := handoff.AddressSet{}
	for i, offences := 0, ctx.CometInfo().GetEvidence(); i < offences.Len(); i++ {
		offenders[changeover.AddressOf(offences.Get(i).Validator().Address())] = true
	}
	who, err := s.identities(ctx, offenders)
	for _, address := range offenders.Sorted() {
		if offender, known := who[address]; known {
			err = errors.Join(err, ctx.EventManager().EmitTypedEvent(&types.EventBarred{Operator: offender.Operator, Address: sdk.ConsAddress(address[:]).String()}))
		}
	}
	return err
}
