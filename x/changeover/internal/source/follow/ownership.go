package follow

import (
	"bytes"
	"time"

	"example.org/changeover/x/changeover/follow/types"
)

// ownership says whether an entry's key on the provider was its operator's when a set was made. Staking gives a key to whoever
// names it first, and frees it once its validator has unbonded. That takes longer than the client's trusting period,
// so a key that was bonded at two moments within one such period had the same operator at both.
type ownership struct {
	trusted time.Duration
	// set is the one that counts, and current the operator's entry that does, which is known to hold for it.
	set     *types.ProvenSet
	current types.Entry
}

// holds also asks that the entry has a proven stake. It is true of any opt-out.
func (o ownership) holds(entry types.Entry, set *types.ProvenSet) bool {
	near := func(bonded time.Time) bool { return set.Time.Sub(bonded).Abs() <= o.trusted }
	if entry.Tag == "" || set == nil {
		return true
	}
	owned := near(entry.Time) || bytes.Equal(entry.KeyHash, o.current.KeyHash) && o.set.PowerOf(entry.KeyHash) > 0 && near(o.set.Time)
	return owned && entry.Stake > 0
}

// outdated reports whether an entry is too old for a set, and so for every later one. One of 0.2.0, which has no stake, is for any.
func (o ownership) outdated(entry types.Entry, set *types.ProvenSet) bool {
	return entry.Tag != "" && entry.Stake == 0 || !o.holds(entry, set) && entry.Time.Before(set.Time)
}

// renewable reports whether an entry should be proven again for a set. One that its key has outgrown is
// not outdated, and keeps the weight of its stake, or anyone could unseat it by delegating for a moment.
func (o ownership) renewable(entry types.Entry, set *types.ProvenSet) bool {
	power := set.PowerOf(entry.KeyHash)
	return o.outdated(entry, set) || entry.Weight(power) < power && entry.Time.Before(set.Time)
}

func (p *proofs) ownership(operator string) ownership {
	return ownership{p.trusted, p.Set, p.entries[operator]}
}
