package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/commas"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	"example.org/changeover/operator/propose"
	"example.org/changeover/operator/roster"
	followtypes "example.org/changeover/x/changeover/follow/types"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// A planSource is what "propose plan" knows of one kind of source.
type planSource interface {
	// addFlags adds those that are its alone. To give one is to name the source.
	addFlags(cmd *cobra.Command)
	// check refuses what is wrong with the flags, before any chain is asked.
	check(f *planFlags) error
	// draft fills in the plan's terms, and says who gets the chain.
	draft(ctx context.Context, network gather.Network, f *planFlags) error
}

// planSources are by the value of --to.
type planSources map[string]planSource

func newPlanSources() planSources {
	return planSources{
		overview.Staking: toStaking{}, overview.List: &toList{}, overview.Provider: &toProvider{}, overview.Follow: &toFollow{},
		"module": &toModule{}, "terms": &toForeign{},
	}
}

func (s planSources) names() []string { return slices.Sorted(maps.Keys(s)) }

var errMixedSources = errors.New("the flags name different sources: give --consumer ID, --to staking, --module NAME, --terms FILE, or else --list ROSTER or --to follow, with any --pay")

// unpaid is a source that takes no --pay.
type unpaid struct{}

func (unpaid) check(f *planFlags) error {
	if f.pay.Denominator != 0 {
		return errors.New("--pay is for a list, or to follow: leave it out, or give --list ROSTER or --to follow")
	}
	return nil
}

type toStaking struct{ unpaid }

func (toStaking) addFlags(*cobra.Command) {}

func (toStaking) draft(_ context.Context, _ gather.Network, f *planFlags) error {
	f.Terms, f.To = &types.StakingTerms{}, "the validators of its own staking module"
	return nil
}

type toList struct {
	roster  string
	add     []string
	members propose.Members
}

func (l *toList) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&l.roster, "list", "", "the `ROSTER` of a list's validators: a file, a URL or a folder")
	cmd.Flags().StringArrayVar(&l.add, "add", nil, "add the validator with this `LISTING`, a file or a URL, to the present list")
	cmd.Flags().StringArrayVar(&l.members.Drop, "drop", nil, "take the `MEMBER` with this name or consensus address off the present list")
	cmd.Flags().StringArrayVar(&l.members.Powers, "power", nil, "`MEMBER=POWER` gives a member or a newcomer that voting power (default for a newcomer: that which all members have)")
}

func (l *toList) byMember() bool { return len(l.add)+len(l.members.Drop)+len(l.members.Powers) > 0 }

func (l *toList) check(f *planFlags) error {
	if !l.byMember() && l.roster == "" {
		return errors.New("no roster is named: give --list ROSTER")
	}
	for _, flag := range f.set {
		if l.byMember() && !slices.Contains([]string{"add", "drop", "power", "to", "title", "summary"}, flag) {
			return fmt.Errorf("--add, --drop and --power change nothing else: leave --%s out, or give it with the whole --list alone", flag)
		}
	}
	return nil
}

func (l *toList) draft(ctx context.Context, network gather.Network, f *planFlags) (err error) {
	if l.byMember() {
		if f.roster, err = roster.Of(ctx, l.add, network.Chain.ID()); err != nil {
			return fmt.Errorf("--add: %w", err)
		}
		l.members.Add = f.roster
		return f.ToMembers(network.Chain.ID(), l.members)
	}
	if f.roster, err = readRoster(ctx, network, l.roster); err != nil {
		return err
	}
	f.ToList(network.Chain.ID(), f.roster, f.pay)
	return nil
}

type toProvider struct {
	unpaid
	consumer string
	choices  propose.ProviderChoices
	feeShare types.Fraction
}

func (p *toProvider) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.consumer, "consumer", "", "the `ID` that the provider assigned")
	addProviderFlags(cmd, &p.choices)
	p.feeShare = types.Fraction(providertypes.Terms{}.Share())
	cmd.Flags().Var((*fraction)(&p.feeShare), "fee-share", "the provider's share of the fees in the reward denominations")
}

func (p *toProvider) draft(ctx context.Context, network gather.Network, f *planFlags) error {
	was := &providertypes.Terms{}
	amends := f.TermsInPower(was) && was.ConsumerId == p.consumer
	if amends {
		was.FeeShare = types.Fraction(was.Share())
		keep(f, "connection", &p.choices.Connection, was.ConnectionId)
		keep(f, "channel", &p.choices.Channel, was.TransferChannelId)
		keep(f, "reward-denom", &p.choices.RewardDenoms, was.RewardDenoms)
		keep(f, "fee-share", &p.feeShare, was.FeeShare)
	}
	terms, owner, err := propose.ProviderTerms(ctx, network, p.consumer, p.choices)
	if err != nil {
		return err
	}
	f.Terms, terms.FeeShare = terms, p.feeShare
	f.To = fmt.Sprintf("the validators of %s, for %s of the fees, as its consumer %s, which %s owns", network.Provider.ID(), terms.Share(), p.consumer, owner)
	if !amends {
		return nil
	}
	terms.MaxSilence = was.MaxSilence
	return f.Amends(was)
}

// keep gives a term the value that it has in the plan in power, unless its flag was given. The flag's default would undo the vote that chose it.
func keep[T any](f *planFlags, flag string, term *T, inPower T) {
	if !f.given(flag) {
		*term = inPower
	}
}

type toFollow struct{ terms followtypes.Terms }

func (s *toFollow) addFlags(cmd *cobra.Command) {
	s.terms = s.terms.WithDefaults()
	flags, t := cmd.Flags(), &s.terms
	flags.Var((*fraction)(&t.MinOptedIn), "min-opted-in", "to follow: the share of the provider's power that must have opted in, and be running")
	flags.StringVar(&t.ClientId, "client", "", "to follow: the `ID` of the chain's client of the provider (default: that of its only connection)")
	flags.Int64Var(&t.MinValidators, "min-validators", 0, "to follow: the fewest validators (default: as few as --power-cap allows)")
	flags.Var((*fraction)(&t.PowerCap), "power-cap", "to follow: the largest share of one validator's voting power")
	flags.Var((*commas.List)(&t.Allow), "allow", "to follow: an `OPERATOR` that may validate, or \"any\" (default: any)")
	flags.Var((*commas.List)(&t.Deny), "deny", "to follow: an `OPERATOR` that may not; \"\" for none")
	flags.DurationVar(&t.Delay, "delay", t.Delay, "to follow: how long a proof waits, so that a forged header can be reported")
	flags.DurationVar(&t.Step, "step", t.Step, "to follow: how often voting power moves, and absences are judged")
	flags.Var((*fraction)(&t.DailyTurnover), "daily-turnover", "to follow: the most power that moves in 24 steps")
	flags.DurationVar(&t.MaxSilence, "max-silence", t.MaxSilence, "to follow: how old the proven set may be before the alarm is raised")
}

func (s *toFollow) check(f *planFlags) error {
	if s.terms.Pay = f.pay; slices.Equal(s.terms.Allow, []string{"any"}) {
		s.terms.Allow = nil
	}
	t := s.terms
	switch {
	case t.MinOptedIn.Denominator == 0:
		return errors.New("--min-opted-in has no default: give the share of the provider's power that must opt in, such as 1/2. A third of that share could fork the chain")
	case t.Delay == 0 || t.Step == 0 || t.MaxSilence == 0:
		return errors.New("--delay, --step and --max-silence: in a plan, zero stands for the default: give at least 1s")
	}
	t.ChainId, t.ClientId = "unknown", cmp.Or(t.ClientId, "07-tendermint-0") // the chains will say
	if err := t.Validate(); err != nil {
		return fmt.Errorf("%w: change that flag", err)
	}
	return nil
}

func (s *toFollow) draft(ctx context.Context, network gather.Network, f *planFlags) error {
	was, t := &followtypes.Terms{}, &s.terms
	if amends := f.TermsInPower(was) && network.Provider != nil && was.ChainId == network.Provider.ID(); !amends {
		return f.ToFollow(ctx, network, *t)
	}
	*was = was.WithDefaults()
	keep(f, "client", &t.ClientId, was.ClientId)
	keep(f, "min-validators", &t.MinValidators, was.MinValidators)
	keep(f, "power-cap", &t.PowerCap, was.PowerCap)
	keep(f, "allow", &t.Allow, was.Allow)
	keep(f, "deny", &t.Deny, was.Deny)
	keep(f, "delay", &t.Delay, was.Delay)
	keep(f, "step", &t.Step, was.Step)
	keep(f, "daily-turnover", &t.DailyTurnover, was.DailyTurnover)
	keep(f, "max-silence", &t.MaxSilence, was.MaxSilence)
	keep(f, "pay", &t.Pay, was.Pay)
	if err := f.ToFollow(ctx, network, *t); err != nil {
		return err
	}
	return f.Amends(was)
}
