package guard

import (
	"fmt"
	"maps"

	"github.com/cometbft/cometbft/crypto"
)

// A witness knows the last signature of every key that is asking: from its own
// ledger, or second-hand. So one up-to-date node is enough to warn all those
// that it is connected to, by however many stale ones.
type witness struct {
	ledger *ledger
	proven map[key]proof // verified; of other keys, kept only while they are asking
}

// checksPerTick bounds the signatures that one neighbour can make us verify.
// The rest wait for the next tick.
const checksPerTick = 64

// hear takes in a neighbour's sightings of the keys that are asking, our own
// first. An error means that the neighbour forged one.
func (w *witness) hear(sightings []sighting, askers map[key]bool, self key) error {
	checks := 0
	for _, s := range sightings {
		wanted := s.Key == self || askers[s.Key] && checks < checksPerTick
		if !wanted || !s.Proof.At.after(w.proven[s.Key].At) {
			continue
		}
		checks++
		pub, err := s.Key.decode()
		if err == nil {
			err = s.Proof.verify(w.ledger.chainID, pub)
		}
		if err != nil {
			return fmt.Errorf("false sighting: %w", err)
		}
		w.proven[s.Key] = s.Proof
	}
	return nil
}

// latest checks the ledger's entry too: a commit that came by block sync was
// verified only as far as two-thirds, and a disk can be damaged.
func (w *witness) latest(k key, pub crypto.PubKey) proof {
	if seen := w.ledger.of(pub.Address()); seen.At.after(w.proven[k].At) {
		if seen.verify(w.ledger.chainID, pub) == nil {
			w.proven[k] = seen
		} else {
			w.ledger.strike(pub.Address())
		}
	}
	return w.proven[k]
}

// testify lists what is known of the keys that are asking, and forgets the others.
func (w *witness) testify(r roll, self key) []sighting {
	askers := r.who(asking)
	maps.DeleteFunc(w.proven, func(k key, _ proof) bool { return !askers[k] && k != self })

	var sightings []sighting
	for _, c := range r {
		if c.Says != asking || len(sightings) == maxSightings {
			continue
		}
		if pub, err := c.Key.decode(); err == nil {
			if last := w.latest(c.Key, pub); last.At != (Position{}) {
				sightings = append(sightings, sighting{c.Key, last})
			}
		}
	}
	return sightings
}
