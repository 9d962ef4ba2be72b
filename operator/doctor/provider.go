package doctor

import (
	"slices"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

var providerRules = []rule{
	{"provider", "The provider's side of the plan is in order", func(f *Facts) bool { return f.namesProvider() && f.Provider == nil }, noProvider},
	{"route", "The plan's connection and channel lead to the provider", func(f *Facts) bool { return f.Provider != nil }, route},
	{"consumer", "The consumer is this chain's, on that connection", func(f *Facts) bool { return f.Provider != nil }, consumer},
	{"launch", "The provider has launched the consumer", func(f *Facts) bool { return f.hasConsumer() && f.Draft == nil && f.ahead() }, launch},
	{"hijack", "No other consumer has taken the provider channel", func(f *Facts) bool { return f.hasConsumer() && f.ahead() }, hijack},
	{"newest", "The chain has the provider's newest set", func(f *Facts) bool { return f.hasConsumer() && f.Draft == nil && f.ahead() }, newest},
	{"opt-ins", "The provider's validators have opted in, with keys of their own", (*Facts).hasConsumer, optIns},
	{"provider-unbonding", "The provider's stake stays bonded for as long as this chain is trusted", (*Facts).hasConsumer, providerUnbonding},
	{"rewards", "The provider accepts this chain's rewards", (*Facts).hasConsumer, rewards},
}

func (f *Facts) namesProvider() bool { return f.Subject != nil && f.Subject.Provider != nil }
func (f *Facts) hasConsumer() bool   { return f.Provider != nil && f.Provider.ConsumerErr == nil }

func (p *Provider) transferChannel(id string) (ibcclient.Channel, bool) {
	transfers := p.Route.Transfers
	i := slices.IndexFunc(transfers, func(c ibcclient.Channel) bool { return c.A.ID == id })
	if i < 0 {
		return ibcclient.Channel{}, false
	}
	return transfers[i], true
}

func noProvider(_ *Facts, found *findings) {
	found.add(Skipped, "The plan names a provider, but no endpoint of it was given.").mend("Add --provider RPC.")
}

func route(f *Facts, found *findings) {
	terms := f.Subject.Provider
	if f.Provider.RouteErr != nil {
		found.add(Problem, "%s.", f.Provider.RouteErr).mend("Draft the plan again with `changeover propose plan`.")
	} else if _, open := f.Provider.transferChannel(terms.TransferChannel); !open {
		found.add(Problem, "%s is not an open transfer channel on %s.", terms.TransferChannel, terms.Connection).
			mend("Have a relayer open one, and name it in the plan.")
	}
	if err := f.Provider.Route.CheckTrustLevel(); err != nil {
		found.add(Problem, "Not every attack can be punished: %s.", err).mend("Have a relayer %s. Then register a consumer on it, and name that in a plan.", gather.PunishingRoute)
	}
}

func consumer(f *Facts, found *findings) {
	const anew = "Register another with `changeover propose consumer`, and name it in the plan."
	c, id := f.Provider.Consumer, f.Subject.Provider.Consumer
	switch {
	case f.Provider.ConsumerErr != nil:
		found.add(Problem, "%s.", f.Provider.ConsumerErr).mend("Name the right consumer in the plan.")
	case c.Chain != f.Chain:
		found.add(Problem, "Consumer %s is registered for %s.", id, c.Chain).mend(anew)
	case c.Phase == Stopped || c.Phase == Deleted:
		found.add(Problem, "Consumer %s is %s, so the provider sends it no validators.", id, c.Phase).mend(anew)
	case f.Draft != nil && f.Provider.Spent:
		found.add(Problem, "Consumer %s has had its one channel, under an earlier plan. No plan is accepted for it.", id).mend(anew)
	case f.Provider.RouteErr == nil && c.Connection != f.Provider.Route.ProviderConnection:
		found.add(Problem, "Consumer %s is registered on the provider's connection %q, but the plan's ends at %s.", id, c.Connection, f.Provider.Route.ProviderConnection).mend(anew)
	}
}

func launch(f *Facts, found *findings) {
	switch c, id := f.Provider.Consumer, f.Subject.Provider.Consumer; {
	case c.Phase == Launched || c.Phase == Stopped || c.Phase == Deleted:
	case c.Spawn.IsZero():
		found.add(Warning, "Consumer %s has no spawn time, so the plan waits.", id).
			mend("Once its validators have opted in and a courier runs, have its owner, %s, send what `changeover propose launch` drafts.", c.Owner)
	default:
		found.add(Warning, "Consumer %s launches in %s.", id, overview.Span(max(0, c.Spawn.Sub(f.Taken)))).
			mend("Have a courier running by then.")
	}
}

func hijack(f *Facts, found *findings) {
	switch {
	case f.Provider.HijackedBy != "":
		found.add(Problem, "The provider gave the channel to consumer %s. The old set carries on, and this plan can never complete.", f.Provider.HijackedBy).
			mend("Register a new consumer, and pass `changeover propose plan --replace` for it.")
	case len(f.Provider.Rivals) > 0 && f.New.Total == 0:
		found.add(Warning, "Other consumers are registered on the same connection: %s. One that launches before the handshake is over takes the channel.", overview.Some(f.Provider.Rivals, listed)).
			mend("Pass the plan first, have couriers running, and launch last.")
	}
}

func newest(f *Facts, found *findings) {
	switch q := f.Provider.Unproven; {
	case q == nil:
	case q.Bytes > providertypes.MaxCarriedQueue:
		found.add(Warning, "The chain waits for the provider's next epoch, in %s blocks of the provider: it has queued more updates than a courier can prove.", overview.Count(q.BlocksToEpoch)).
			mend("Keep a courier running. Meanwhile the old set carries on, and new validators can get ready.")
	default:
		found.add(Warning, "Nobody has proven that since the plan was approved, so the chain takes no set from it.").
			mend("Have a courier running.")
	}
}

func optIns(f *Facts, found *findings) {
	c := f.Provider.Consumer
	switch set := c.OptedIn; {
	case len(set.Validators) == 0:
		found.add(Warning, "None has opted in, and the provider does not launch a consumer that has none.").
			mend("Ask each to send `tx provider opt-in %s KEY` on the provider.", f.Subject.Provider.Consumer)
	case set.Total-set.Validators[0].Power < set.Quorum:
		found.add(Warning, "%s could stall the chain alone.", named(set, set.Validators[:1])).
			mend("Get more validators to opt in, or set the consumer's validators_power_cap.")
	}
	if len(c.SharedKeys) > 0 {
		found.add(Warning, "These would sign with their provider key: %s. A leak from either node would then cost them both.", overview.Some(c.SharedKeys, listed)).
			mend("Ask each to send `tx provider assign-consensus-key %s KEY` on the provider.", f.Subject.Provider.Consumer)
	}
}

func providerUnbonding(f *Facts, found *findings) {
	for _, link := range f.Links {
		if theirs := link.Theirs; theirs != nil && theirs.TrustingPeriod >= f.Provider.Unbonding {
			found.add(Problem, "%s trusts this chain's validators for %s, but the provider's can unbond in %s, and then forge headers unpunished.",
				link.Chain, overview.Span(theirs.TrustingPeriod), overview.Span(f.Provider.Unbonding)).
				mend("Have its governance replace %s with a client whose trusting period is shorter.", theirs.ID)
		}
	}
	if c := f.Provider.Consumer; c.Unbonding > f.Provider.Unbonding {
		found.add(Warning, "The consumer claims an unbonding period of %s, but the provider's is %s. New clients may trust it for too long.", overview.Span(c.Unbonding), overview.Span(f.Provider.Unbonding)).
			mend("Before the launch, have its owner lower unbonding_period. Afterwards, tell relayers to keep trusting periods under the provider's.")
	}
}

func rewards(f *Facts, found *findings) {
	for _, reward := range f.Provider.Rewards {
		if reward.Err != nil {
			found.add(Warning, "There is no telling: %s.", reward.Err).mend("See that the plan names a voucher that the chain has received.")
		} else if !slices.Contains(f.Provider.Consumer.RewardDenoms, reward.OnProvider) {
			found.add(Warning, "The provider will not pay %s out to its validators.", reward.Denom).
				mend("Have the consumer's owner add %s to its allowlisted_reward_denoms.", reward.OnProvider)
		}
	}
}
