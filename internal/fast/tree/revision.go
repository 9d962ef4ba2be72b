package tree

import (
	"encoding/binary"
	"math/bits"
)

// revisions list the slots in which a page differs from its body: by a patch, or by an [amendment].
type revisions struct {
	revised slotSet
	list    []revision // in the order of their slots
	data    []byte     // the leaves' values
}

type revision struct {
	version    int64
	hash       Hash
	start, end uint32
}

const revisionBytes = 48

// A slotSet has a bit for each slot of a page.
type slotSet [2 * maxTips / 64]uint64

func (s *slotSet) add(i uint16)      { s[i/64] |= 1 << (i % 64) }
func (s *slotSet) remove(i uint16)   { s[i/64] &^= 1 << (i % 64) }
func (s *slotSet) has(i uint16) bool { return s[i/64]&(1<<(i%64)) != 0 }

func (s *slotSet) with(other slotSet) slotSet { return slotSet{s[0] | other[0], s[1] | other[1]} }

func (s *slotSet) appendTo(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, s[0]), s[1])
}

func (d *decoder) slots() (s slotSet) {
	if b := d.take(16); b != nil {
		s = slotSet{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
	}
	return s
}

// before counts the members that are less than i.
func (s *slotSet) before(i uint16) (count int) {
	for _, word := range s[:i/64] {
		count += bits.OnesCount64(word)
	}
	return count + bits.OnesCount64(s[i/64]&(1<<(i%64)-1))
}

func (s *slotSet) all(yield func(uint16) bool) {
	for w, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(uint16(64*w + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// revision returns nil if the slot is as the body has it.
func (r *revisions) revision(i uint16) *revision {
	if !r.revised.has(i) {
		return nil
	}
	return &r.list[r.revised.before(i)]
}

// merge moves the revisions into a body that nothing shares, and gives that a copy of its values.
func (p *page) merge() {
	size := len(p.values.data)
	for i := range p.revised.all {
		if p.slots[i].version = p.version(i); p.slots[i].height == 0 {
			size += len(p.value(i)) - len(p.values.at(p.slots[i].first))
		}
	}
	values := column{make([]byte, 0, size), make([]uint32, 0, len(p.values.ends))}
	for i := range p.revised.all {
		if s := p.slots[i]; s.height == 0 {
			values.extend(&p.values, s.first)
			values.add(p.value(i))
		}
	}
	values.extend(&p.values, p.slots[0].tips)
	p.values, p.revisions = values, revisions{}
}
