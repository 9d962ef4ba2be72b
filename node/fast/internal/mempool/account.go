package mempool

import (
	"bytes"
	"slices"
)

// mostMarks is some seconds of a peer's marks. One byte must be able to count them.
const mostMarks = 32

// account is a peer's announcements, and how they map on to this node's own numbering. It has no lock, clock or network.
type account struct {
	open    []batch // not yet all taken in or doubted
	openIDs int
	needs   uint64 // the highest serial here of anything before those

	settled []milestone // the latest, in order
	told    *Receipt
	closed  bool // told shows that all it covers is safe
}

// batch is what one message announced, and its mark if it had one.
type batch struct {
	ids  []ID
	mark uint64
}

// milestone says that whoever holds this node's first so many transactions holds all up to the peer's mark.
type milestone struct{ mark, needs uint64 }

// add returns what there is no more room to keep track of.
func (a *account) add(b batch, most int) (dropped []ID) {
	if len(b.ids) > 0 || b.mark > 0 {
		a.open, a.openIDs = append(a.open, b), a.openIDs+len(b.ids)
	}
	for a.openIDs+len(a.open) > most {
		oldest := a.open[0].ids
		a.open, a.openIDs, dropped = a.open[1:], a.openIDs-len(oldest), append(dropped, oldest...)
	}
	return dropped
}

// settle goes through the announcements in order, as far as the first whose fate is not yet known.
func (a *account) settle(fate func(ID) (serial uint64, known bool)) {
	for ; len(a.open) > 0; a.open = a.open[1:] {
		b := &a.open[0]
		for ; len(b.ids) > 0; b.ids, a.openIDs = b.ids[1:], a.openIDs-1 {
			serial, known := fate(b.ids[0])
			if !known {
				return
			}
			a.needs = max(a.needs, serial)
		}
		if b.mark > 0 {
			a.settled = append(a.settled[max(0, len(a.settled)+1-mostMarks):], milestone{b.mark, a.needs})
			a.closed = false
		}
	}
}

// receipt returns nil if the peer would learn nothing from one.
func (a *account) receipt(c *custody) *Receipt {
	sameAddresses := a.told != nil && bytes.Equal(a.told.AddressesHash, c.hash)
	if len(a.settled) == 0 || sameAddresses && a.closed {
		return nil
	}
	for len(a.settled) > 1 && a.settled[1].needs <= c.safe {
		a.settled = a.settled[1:]
	}
	r := &Receipt{AddressesHash: c.hash, Reached: make([]byte, len(c.held))}
	for _, m := range a.settled {
		r.Marks = append(r.Marks, m.mark)
		for i, held := range c.held {
			if held >= m.needs {
				r.Reached[i]++
			}
		}
	}
	a.closed = a.settled[len(a.settled)-1].needs <= c.safe
	if sameAddresses && slices.Equal(r.Marks, a.told.Marks) && bytes.Equal(r.Reached, a.told.Reached) {
		return nil
	}
	a.told = r
	return r
}
