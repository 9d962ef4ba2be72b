package doctor

import (
	"errors"
	"maps"
	"slices"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/dashboard/gather"
)

var linkRules = []rule{
	{"clients", "No light client is frozen, expired or close to it", (*Facts).hasLinks, clients},
	{"trusting", "Every trusting period is shorter than unbonding", (*Facts).hasLinks, trusting},
	{"crossed", "Every linked chain has the handoff header", func(f *Facts) bool { return f.hasLinks() && len(f.Handoffs) > 0 }, crossed},
	{"reach", "Every linked chain was asked", (*Facts).hasLinks, reach},
	{"funds", "The courier can pay on every chain", (*Facts).hasLinks, funds},
}

func (f *Facts) hasLinks() bool { return len(f.Links) > 0 }

func clients(f *Facts, found *findings) {
	for _, link := range f.Links {
		// Every old chain has dead links. Those that matter are the ones that somebody has named.
		verdict := problemIf(link.Watched)
		switch link.State {
		case overview.Expiring:
			found.add(verdict, "%s: %s.", link.Chain, link.Detail).
				mend("Update it now: run a funded courier that has %s as a [[link]].", link.Chain)
		case overview.Expired, overview.Frozen:
			found.add(verdict, "%s: %s.", link.Chain, link.Detail).
				mend("If %s is still in use, the governance of the client's host must recover it (MsgRecoverClient).", link.Connection)
		}
	}
}

func trusting(f *Facts, found *findings) {
	for _, link := range f.Links {
		if theirs := link.Theirs; theirs != nil && theirs.TrustingPeriod >= f.Unbonding {
			found.add(Problem, "%s trusts a set for %s, but this chain's stake unbonds in %s. Retired keys could fool it unpunished.",
				link.Chain, overview.Span(theirs.TrustingPeriod), overview.Span(f.Unbonding)).
				mend("Raise unbonding_time above that before the handoff, or have %s replace %s.", link.Chain, theirs.ID)
		}
	}
}

func crossed(f *Facts, found *findings) {
	if behind := f.linksIn(overview.Behind); len(behind) > 0 {
		found.add(Warning, "These lack it, and relayers that only offer the newest header are stuck there: %s.", overview.Some(behind, listed)).
			mend("Run a funded courier that has each as a [[link]].")
	}
}

func reach(f *Facts, found *findings) {
	for _, link := range f.Links {
		if link.State == overview.Unreachable {
			found.add(Warning, "%s, on %s: %s.", link.Chain, link.Connection, link.Detail).mend("Name an endpoint of it that answers.")
		}
	}
	if unwatched := f.linksIn(overview.Unwatched); len(unwatched) > 0 {
		found.add(Warning, "No endpoint is known for %s, so nothing is known of their clients of this chain.", overview.Some(unwatched, listed)).
			mend("Add each to the courier's configuration as a [[link]], or give --link RPC.")
	}
}

func (f *Facts) linksIn(state overview.LinkState) (chains []string) {
	for _, link := range f.Links {
		if link.State == state {
			chains = append(chains, link.Chain)
		}
	}
	return chains
}

func funds(f *Facts, found *findings) {
	if f.Couriers == nil {
		found.add(Skipped, "No courier's configuration was given.").mend("If you run one, add --config courier.toml.")
	}
	for _, chain := range slices.Sorted(maps.Keys(f.Couriers)) {
		switch err := f.Couriers[chain]; {
		case errors.Is(err, sdkerrors.ErrInsufficientFunds):
			found.add(Problem, "On %s, %s.", chain, err).mend("Send that address funds, enough for a few updates of a client.")
		case err != nil:
			found.add(Warning, "Its balance on %s could not be read: %s.", chain, gather.Brief(err)).mend("Name an endpoint of it that answers.")
		}
	}
}
