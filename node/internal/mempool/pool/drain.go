package pool

import "slices"

// Drain holds an old validator back until the transactions that it had
// when the chain released it have left its pool, committed or found invalid.
type Drain struct {
	released bool
	owed     []*entry
}

// Update is to be called after each block, with whether the chain has released the validator.
func (d *Drain) Update(released bool, p *Pool) (mayLeave bool) {
	switch {
	case !released:
		d.owed = nil
	case !d.released:
		d.owed = p.entries()
	default:
		d.owed = slices.DeleteFunc(d.owed, func(e *entry) bool { return p.get(e.id) == nil })
	}
	d.released = released
	return released && len(d.owed) == 0
}
