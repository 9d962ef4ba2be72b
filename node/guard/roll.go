package guard

import (
	"cmp"
	"slices"
)

// A statement is something that a node says of itself in a roll call.
//
// Statements are not signed, because a remote signer signs only votes and
// proposals. So none of them can silence a node that has forgotten nothing: a
// false one costs it a bounded wait at most.
type statement uint8

const (
	// asking: show me the last thing that my key signed.
	asking statement = iota
	// present: I am a validator at this height. It passes only between nodes at one height.
	present
	// forgot: I was signing until about this height, and have lost track of what.
	forgot
	// missing: I am in doubt, and a neighbour who may know better is not here.
	missing
)

// A call is a statement on its way through the network.
type call struct {
	Key  key       `json:"key"`
	Says statement `json:"says"`
	Hops uint8     `json:"hops"`
}

// maxHops is how far a call travels. It is also how a call dies out once its
// node no longer makes it: the echoes grow by a hop with every tick.
const maxHops = 16

// A roll is the calls that a node has heard, the nearest first.
type roll []call

// gather merges what the neighbours have heard, for a node at a height. It
// takes from each in turn, so that one that invents calls can't crowd out the rest.
func gather(height int64, neighbours []bulletin) roll {
	const roomForOwnCalls = 4
	nearest := map[call]uint8{} // hops, by call with no hops
	for i := range maxCalls {
		more := false
		for _, b := range neighbours {
			if i >= len(b.Roll) {
				continue
			}
			more = true
			c := b.Roll[i]
			if c.Hops >= maxHops || c.Says == present && b.Height != height {
				continue
			}
			id := call{Key: c.Key, Says: c.Says}
			if hops, known := nearest[id]; known && c.Hops < hops || !known && len(nearest) < maxCalls-roomForOwnCalls {
				nearest[id] = c.Hops + 1
			}
		}
		if !more {
			break
		}
	}
	merged := make(roll, 0, len(nearest))
	for id, hops := range nearest {
		merged = append(merged, call{id.Key, id.Says, hops})
	}
	slices.SortFunc(merged, func(a, b call) int {
		return cmp.Or(cmp.Compare(a.Hops, b.Hops), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Says, b.Says))
	})
	return merged
}

// who lists the keys that make a statement.
func (r roll) who(says statement) map[key]bool {
	keys := map[key]bool{}
	for _, c := range r {
		if c.Says == says {
			keys[c.Key] = true
		}
	}
	return keys
}

// without drops one key's calls: a node is the only authority on its own.
func (r roll) without(k key) roll {
	return slices.DeleteFunc(r, func(c call) bool { return c.Key == k })
}

// wantsPresence reports whether a validator at this height is waiting to learn who else is.
func (r roll) wantsPresence() bool {
	askers := r.who(asking)
	return slices.ContainsFunc(r, func(c call) bool { return c.Says == present && askers[c.Key] })
}
