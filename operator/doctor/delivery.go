package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/operator/courier"
)

// delivery says of every link who must bring it the handoff header, and by when.
// No link is a problem, since anyone can open one, and no one here can mend it.
func delivery(f *Facts, found *findings) {
	for _, link := range f.Links {
		subject := link.Chain + ", on " + link.Route()
		switch theirs := link.Theirs; {
		case theirs == nil && ibcclient.IsWasm(link.TheirID):
			found.add(Warning, "%s: its client of this chain, %s, is not a Tendermint client, nor was it seen to hold one. A courier cannot update it, nor see when it expires.", subject, link.TheirID).
				mend("If that is a Cosmos SDK chain, name an endpoint of it: a courier serves ibc-rs's contract. Otherwise whoever relays to it must deliver %s", f.errand(link))
		case theirs == nil && !overview.IsTendermint(link.TheirID):
			found.add(Warning, "%s: its client of this chain, %s, is not a Tendermint client. A courier cannot update it, nor see when it expires.", subject, link.TheirID).
				mend("If it verifies this chain's headers, as IBC Eureka's do on Ethereum and Solana, whoever may submit to it must deliver %s", f.errand(link))
		case !overview.IsTendermint(link.Ours.ID):
			found.add(Warning, "%s: our client of it, %s, is not a Tendermint client, so there is no telling whether a courier can reach its %s.", subject, link.Ours.ID, link.TheirID).
				mend("Unless it is a Cosmos SDK chain that a courier has as a [[link]], whoever relays to it must deliver %s", f.errand(link))
		case theirs == nil:
		case f.courierMayUpdate(link):
			f.noteKeeper(found, subject, link)
		case theirs.Barred:
			found.add(Warning, "%s: it no longer allows Tendermint clients, so nobody can update its %s.", subject, theirs.ID).
				mend("Its governance must put 07-tendermint back in allowed_clients, and then a relayer must deliver %s", f.errand(link))
		default:
			found.add(Warning, "%s: its client of this chain, %s, takes updates only from %s.", subject, theirs.ID, strings.Join(theirs.Relayers, ", ")).
				mend("Have the client's creator or that chain's governance add %s to its allowed relayers (MsgUpdateClientConfig). Otherwise one of those must deliver %s",
					cmp.Or(f.Signers[link.Chain], "a courier's address"), f.errand(link))
		}
	}
	f.skipUnseen(found, "On these, who may update the client was not seen", func(link overview.Link) bool { return !link.IsForeign() })
	f.adviseOverlap(found)
}

// adviseOverlap is for a handoff that is still to come, whether or not it has been planned.
func (f *Facts) adviseOverlap(found *findings) {
	unserved := strings.Join(f.chainsWhere(f.lacksCourier), ", ")
	switch {
	case unserved == "" || f.Subject != nil && !f.ahead():
	case f.plansOverlap():
		found.note("The plan's overlap lets the relayers of %s skip the handoff, if they update those clients within %s of it. That does not help IBC Eureka on Solana.",
			unserved, overview.Span(f.Subject.Overlap))
		found.note("Those relayers should read from a standard or a fast node, or aim one block back. A stock node's newest commit lacks the votes that came after it decided, as distant old validators' do.")
	default:
		found.add(Warning, "No courier serves these, and with no overlap a relayer that offers only the newest header will stick there: %s.", unserved).
			mend("Draft the plan with --overlap, for longer than their relayers leave those clients idle.")
	}
}

func (f *Facts) plansOverlap() bool { return f.Subject != nil && f.Subject.Overlap > 0 }

// lacksCourier reports whether a link is known to have none. It is false of a client that nobody can update.
func (f *Facts) lacksCourier(link overview.Link) bool {
	kept, served := f.Named[link.Chain]
	passedOver := f.Named != nil && (!served || len(kept) > 0 && !slices.Contains(kept, link.TheirID))
	switch theirs := link.Theirs; {
	case link.State == overview.Expired || link.State == overview.Frozen || theirs != nil && theirs.Barred:
		return false
	case theirs == nil:
		return link.IsForeign() || passedOver
	}
	return passedOver || !f.courierMayUpdate(link)
}

// noteKeeper is for a client that a courier may update. It warns if the one that was given would not.
func (f *Facts) noteKeeper(found *findings, subject string, link overview.Link) {
	kept, served := f.Named[link.Chain]
	switch theirs := link.Theirs; {
	case theirs.Frozen || !theirs.Expires.After(f.Taken):
		found.note("%s: nobody can update its %s until that has been recovered.", subject, theirs.ID)
	case f.Named == nil || served && len(kept) == 0:
		found.note("%s: any courier may update its %s, and one must before %s.", subject, theirs.ID, f.expiryOf(theirs))
	case slices.Contains(kept, theirs.ID):
		found.note("%s: this courier keeps its %s.", subject, theirs.ID)
	case !served:
		found.add(Warning, "%s: this courier does not serve that chain.", subject).
			mend("Add it as a [[link]]. Otherwise someone else must deliver %s", f.errand(link))
	default:
		found.add(Warning, "%s: this courier would not keep its %s.", subject, theirs.ID).
			mend("If it matters, run `changeover courier name-clients --keep %s`. Otherwise someone else must deliver %s",
				courier.Pair{Link: link.Chain, Theirs: theirs.ID, Ours: link.Ours.ID}, f.errand(link))
	}
}

// courierMayUpdate reports whether their client was seen to take any courier's updates, or those of the one that was given.
func (f *Facts) courierMayUpdate(link overview.Link) bool {
	isCourier := func(relayer string) bool { return strings.EqualFold(relayer, f.Signers[link.Chain]) }
	theirs := link.Theirs
	return theirs != nil && !theirs.Barred && (len(theirs.Relayers) == 0 || slices.ContainsFunc(theirs.Relayers, isCourier))
}

// errand ends a sentence with what is to be delivered, by when, and how to get it.
func (f *Facts) errand(link overview.Link) string {
	const meanwhile = "Without it, nothing that this chain sends after the handoff can arrive there."
	if link.Theirs == nil {
		return fmt.Sprintf("each handoff header, and the one after it, before the client expires. That is one trusting period after its last update: ask them, and expect under %s. %s `changeover export` prints both.",
			overview.Span(f.Unbonding), meanwhile)
	}
	if !link.Theirs.Expires.After(f.Taken) || link.Theirs.Frozen {
		return "each handoff header, once the client has been recovered."
	}
	expiry := f.expiryOf(link.Theirs)
	if height, lacks := link.Lacks(f.Picture); lacks {
		return fmt.Sprintf("the handoff header, %d, by %s, when the client expires. %s `changeover export --height %d --trusted-height %d` prints it.",
			height, expiry, meanwhile, height, link.Theirs.Height)
	}
	return fmt.Sprintf("the next handoff header before the client expires, which with no other update is at %s. %s `changeover export` will print it.", expiry, meanwhile)
}

func (f *Facts) expiryOf(client *overview.Client) string {
	return fmt.Sprintf("%s (in %s)", client.Expires.UTC().Format(time.RFC3339), overview.Span(client.Expires.Sub(f.Taken)))
}

// skipUnseen keeps a rule from passing on links whose far end was not read, of those that concern it.
func (f *Facts) skipUnseen(found *findings, what string, concerns func(overview.Link) bool) {
	unseen := f.chainsWhere(func(link overview.Link) bool {
		return link.Theirs == nil && link.State != overview.Expired && link.State != overview.Frozen && concerns(link)
	})
	if len(unseen) > 0 {
		found.add(Skipped, "%s: %s.", what, strings.Join(unseen, ", ")).
			mend("Name an endpoint of each. Where there is no Cosmos SDK chain with a Tendermint client to ask, ask its relayers, who must deliver the header themselves (`changeover export`).")
	}
}
