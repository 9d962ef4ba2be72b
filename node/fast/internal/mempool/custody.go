package mempool

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math"
	"slices"

	"example.org/changeover/handoff"
)

// custody is which validators have on their disks what this node holds. It has no lock, clock or network.
//
// A node numbers its transactions as it takes them in, and announces them in that order. So one
// number for each validator says how many of them it holds, however many hops away it is.
type custody struct {
	sets      []handoff.Set
	addresses []handoff.Address // their members, in order
	hash      []byte            // of those addresses

	self   handoff.Address
	synced uint64   // to this node's own disk
	held   []uint64 // by each of the addresses
	// safe is how many are held by a third of the power of each set: no quorum is without a holder.
	safe uint64
}

// entrust reports whether anything has changed. It keeps what is known of those who stay.
func (c *custody) entrust(self handoff.Address, sets []handoff.Set) bool {
	if slices.EqualFunc(sets, c.sets, func(a, b handoff.Set) bool { return len(a.ChangesTo(b)) == 0 }) {
		return false
	}
	members := handoff.AddressSet{}
	for _, m := range slices.Concat(sets...) {
		members[m.Address] = true
	}
	addresses, hash := members.Sorted(), sha256.New()
	held := make([]uint64, len(addresses))
	for i, address := range addresses {
		hash.Write(address[:])
		if held[i] = c.heldBy(address); address == self {
			held[i] = c.synced
		}
	}
	c.self, c.sets, c.addresses, c.hash, c.held = self, sets, addresses, hash.Sum(nil), held
	c.count()
	return true
}

func (c *custody) heldBy(address handoff.Address) uint64 {
	if i, found := c.find(address); found {
		return c.held[i]
	}
	return 0
}

func (c *custody) find(address handoff.Address) (int, bool) {
	return slices.BinarySearchFunc(c.addresses, address, handoff.Address.Compare)
}

// sync notes how many this node has on its own disk.
func (c *custody) sync(serial uint64) {
	c.synced = serial
	if i, found := c.find(c.self); found {
		c.held[i] = max(c.held[i], serial)
		c.count()
	}
}

// hear reports whether a peer's receipt had any news. It cannot be for more than the peer was told of.
func (c *custody) hear(r *Receipt, marked uint64) (news bool) {
	if r == nil || len(r.Marks) == 0 || !bytes.Equal(r.AddressesHash, c.hash) || len(r.Reached) != len(c.held) {
		return false
	}
	for i, marks := range r.Reached {
		if marks > 0 && int(marks) <= len(r.Marks) && min(r.Marks[marks-1], marked) > c.held[i] {
			c.held[i], news = min(r.Marks[marks-1], marked), true
		}
	}
	if news {
		c.count()
	}
	return news
}

func (c *custody) count() {
	if c.safe = math.MaxUint64; len(c.addresses) == 0 {
		c.safe = 0
	}
	for _, set := range c.sets {
		c.safe = min(c.safe, c.heldByAThird(set))
	}
}

// heldByAThird asks nothing of a set that is empty.
func (c *custody) heldByAThird(set handoff.Set) uint64 {
	type holder struct {
		held  uint64
		power int64
	}
	holders, i := make([]holder, 0, len(set)), 0
	for _, m := range set {
		for c.addresses[i] != m.Address { // both are in order
			i++
		}
		holders = append(holders, holder{c.held[i], m.Power})
	}
	slices.SortFunc(holders, func(a, b holder) int { return cmp.Compare(b.held, a.held) })
	rest, quorum := set.Total(), set.Quorum()
	for _, h := range holders {
		if rest -= h.power; rest < quorum {
			return h.held
		}
	}
	return math.MaxUint64
}
