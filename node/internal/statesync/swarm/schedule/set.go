package schedule

import "math/bits"

// Set is a set of the pieces of one checkpoint, by their places in it.
type Set []uint64

// NewSet returns an empty set, with room for so many pieces.
func NewSet(pieces int) Set { return make(Set, (pieces+63)/64) }

// Add puts a piece in the set.
func (s Set) Add(piece int) { s[piece/64] |= 1 << (piece % 64) }

// Len counts the pieces in the set.
func (s Set) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s Set) remove(pieces ...int) {
	for _, piece := range pieces {
		s[piece/64] &^= 1 << (piece % 64)
	}
}

func (s Set) removeAll(other Set) {
	for i := range s {
		s[i] &^= other[i]
	}
}

func (s Set) shared(other Set) (count int) {
	for i := range s {
		count += bits.OnesCount64(s[i] & other[i])
	}
	return count
}

// nthShared returns one of the pieces that are in both sets. There must be more than n.
func (s Set) nthShared(other Set, n int) int {
	for i := 0; ; i++ {
		word := s[i] & other[i]
		if count := bits.OnesCount64(word); n >= count {
			n -= count
			continue
		}
		for range n {
			word &= word - 1
		}
		return 64*i + bits.TrailingZeros64(word)
	}
}
