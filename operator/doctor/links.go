package doctor

import (
	"errors"
	"maps"
	"slices"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/courier"
	"example.org/changeover/operator/dashboard/gather"
)

var linkRules = []rule{
	{"clients", "No light client that was read is frozen, expired or close to it", (*Facts).hasLinks, clients},
	{"trusting", "Every trusting period that was read is shorter than unbonding", (*Facts).hasLinks, trusting},
	{"crossed", "Every linked chain has the handoff header", func(f *Facts) bool { return f.hasLinks() && len(f.Handoffs) > 0 }, crossed},
	{"delivery", "A courier may update every linked chain's client", (*Facts).hasLinks, delivery},
	{"unseen", "Every link can be seen", func(f *Facts) bool { return f.RunsContracts }, unseen},
	{"verifiable", "Every linked chain can verify the keys that consensus allows", func(f *Facts) bool { return f.hasLinks() || f.RunsContracts }, verifiable},
	{"reach", "Every linked chain that can be read was asked", (*Facts).hasLinks, reach},
	{"funds", "The courier can pay on every chain", (*Facts).hasLinks, funds},
	{"courier", "The courier names its clients, and can look up its transactions", func(f *Facts) bool { return f.Named != nil }, courierSetup},
}

func (f *Facts) hasLinks() bool { return len(f.Links) > 0 }

func clients(f *Facts, found *findings) {
	for _, link := range f.Links {
		// Every old chain has dead links. Those that matter are the ones that somebody has named.
		verdict := problemIf(link.Watched)
		switch link.State {
		case overview.Expiring:
			found.add(verdict, "%s: %s.", link.Chain, link.Detail).
				mend("Update it now: run a funded courier that has %s as a [[link]] or, where no courier may, tell the link's relayers.", link.Chain)
		case overview.Expired, overview.Frozen:
			found.add(verdict, "%s: %s.", link.Chain, link.Detail).
				mend("If %s is still in use, the governance of the client's host must recover it (MsgRecoverClient).", link.Route())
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
	behind := f.chainsWhere(func(link overview.Link) bool {
		_, lacks := link.Lacks(f.Picture)
		return lacks
	})
	if len(behind) > 0 && f.Overlap != nil && !f.Overlap.Until.IsZero() {
		found.add(Warning, "These have yet to pass it: %s.", overview.Some(behind, listed)).
			mend("Have their relayers update those clients before the overlap ends, in %s, or run a courier. A relayer that keeps failing may be reading a stock node's newest commit: have it aim one block back, or read from a standard or a fast node.", overview.Span(max(0, f.Overlap.Until.Sub(f.BlockTime))))
	} else if len(behind) > 0 {
		found.add(Warning, "These lack it, and relayers that only offer the newest header are stuck there: %s.", overview.Some(behind, listed)).
			mend("Run a funded courier that has each as a [[link]]. The next check says where that is not enough.")
	}
	f.skipUnseen(found, "On these, how far the client has come was not seen", func(link overview.Link) bool { return link.WasmHeight <= 0 })
}

func reach(f *Facts, found *findings) {
	for _, link := range f.Links {
		if link.Follows != "" {
			found.add(Warning, "%s, on %s: its client follows %s, and takes no packet of this chain.", link.Chain, link.Route(), link.Follows).
				mend("If this chain had that id before a restart, the governance of %s must recover %s (MsgRecoverClient).", link.Chain, link.TheirID)
		} else if link.State == overview.Unreachable {
			found.add(Warning, "%s, on %s: %s.", link.Chain, link.Route(), link.Detail).mend("Name an endpoint of it that answers.")
		}
	}
	if unwatched := f.chainsWhere(func(link overview.Link) bool { return link.State == overview.Unwatched }); len(unwatched) > 0 {
		found.add(Warning, "No endpoint is known for %s, so nothing is known of their clients of this chain.", overview.Some(unwatched, listed)).
			mend("Add each to the courier's configuration as a [[link]], or give --link RPC.")
	}
}

func (f *Facts) chainsWhere(holds func(overview.Link) bool) (chains []string) {
	for _, link := range f.Links {
		if holds(link) {
			chains = append(chains, link.Chain)
		}
	}
	slices.Sort(chains)
	return slices.Compact(chains) // a chain may have several links
}

func courierSetup(f *Facts, found *findings) {
	if f.Unnamed != nil {
		found.add(Problem, "The courier would not start: %s.", f.Unnamed).mend("Run `changeover courier name-clients` with the same --config.")
	}
	for _, chain := range slices.Sorted(maps.Keys(f.Unindexed)) {
		if err := f.Unindexed[chain]; err != nil {
			found.add(Warning, "On %s, %s. There a courier cannot see what became of its transactions, and finds packets slowly.", chain, err).
				mend(`Name another endpoint, or set indexer = "kv" in that node's config.toml.`)
		}
	}
}

func funds(f *Facts, found *findings) {
	if f.Couriers == nil && f.hasOwn() && f.ahead() && !f.hasNode() && !f.plansOverlap() { // with no provider, it is easy to think that none is needed
		found.add(Warning, "No courier is known, and linked chains cannot skip the handoff. It can follow the vote within a minute.").
			mend("See that one runs before the vote ends. If it is yours, name the chains with its --config.")
	} else if f.Couriers == nil {
		found.add(Skipped, "No courier's configuration was given.").mend("If you run one, add --config courier.toml.")
	}
	for _, chain := range slices.Sorted(maps.Keys(f.Couriers)) {
		switch err := f.Couriers[chain]; {
		case errors.Is(err, sdkerrors.ErrInsufficientFunds):
			found.add(Problem, "On %s, %s.", chain, err).mend("Send that address funds, enough for a few updates of a client.")
		case errors.Is(err, courier.ErrLowGasPrice):
			found.add(Problem, "On %s, %s.", chain, gather.Brief(err)).mend("Raise it in the courier's configuration.")
		case errors.Is(err, courier.ErrTooPoorToRescue):
			found.add(Warning, "On %s, %s.", chain, err).mend("Send that address funds, or set rescue = false.")
		case errors.Is(err, courier.ErrThinReserve):
			found.add(Warning, "On %s, %s.", chain, err).mend("Send that address funds.")
		case err != nil:
			found.add(Warning, "Its balance on %s could not be read: %s.", chain, gather.Brief(err)).mend("Name an endpoint of it that answers.")
		}
	}
}
