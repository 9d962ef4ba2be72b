package signer

import (
	"github.com/cometbft/cometbft/crypto"

	changeover "example.org/changeover/x/changeover/types"
)

// A witness knows the last signature of every validator that is asking: from its
// own ledger, or second-hand. So one up-to-date node is enough to warn all those
// that it is connected to, by however many stale ones.
type witness struct {
	seenSignatures *seenSignatures
	// proven has a place only for our own key, those in the probe table and those in the record of signatures, and forgets none.
	proven map[address]testimony
}

// A testimony is a verified proof.
type testimony struct {
	proof
	since int // a tick
}

// hear takes in the peers' sightings of the keys that we want to hear of. Only what was signed in consensus counts. A key
// also signs proposals that stand for something else, of which no sign state need know, and anyone can read those in a mempool.
func (w *witness) hear(heard map[string]bulletin, wanted map[key]crypto.PubKey, tick int, liars map[string]error) {
	offers := map[key][]offer[proof]{}
	known := make(map[key]Position, len(wanted))
	for k, pub := range wanted {
		known[k] = w.latest(pub, tick).At
	}
	for peer, b := range heard {
		for _, s := range b.Sightings {
			if at, isWanted := known[s.Key]; isWanted && s.Proof.At.after(at) && !changeover.IsStandIn(s.Proof.proposal()) {
				offers[s.Key] = append(offers[s.Key], offer[proof]{peer, s.Proof})
			}
		}
	}
	for k, offered := range offers {
		highest := func(a, b proof) int { return b.At.compare(a.At) }
		if p, found := bestTrue(offered, highest, func(p proof) error { return p.verify(w.seenSignatures.chainID, wanted[k]) }, liars); found {
			w.proven[addressOf(wanted[k])] = testimony{p, tick}
		}
	}
}

// latest checks the entry in the record of signatures too: a commit that came by block sync was
// verified only as far as two-thirds, and a disk can be damaged.
func (w *witness) latest(pub crypto.PubKey, tick int) testimony {
	of := addressOf(pub)
	if seen := w.seenSignatures.latest[of]; seen.At.after(w.proven[of].At) {
		if seen.verify(w.seenSignatures.chainID, pub) == nil {
			w.proven[of] = testimony{seen, tick}
		} else {
			delete(w.seenSignatures.latest, of)
		}
	}
	return w.proven[of]
}
