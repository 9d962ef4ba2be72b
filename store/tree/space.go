package tree

import (
	"cmp"
	"math/bits"
	"slices"
)

// An extent is where a chunk lies in the chunk file, and the checksum of those bytes.
type extent struct {
	offset           int64
	length, checksum uint32
}

func (e extent) end() int64 { return e.offset + int64(e.length) }

func byOffset(a, b extent) int { return cmp.Compare(a.offset, b.offset) }

// space hands out room in the chunk file. A chunk never moves, and the room of a dead one is used again, so garbage is
// reclaimed without copying anything. Nothing of this is saved: the gaps follow from the chunks that are alive.
type space struct {
	end       int64
	freeBytes int64
	gaps      [gapClasses][]gap // by class
}

type gap struct{ offset, length int64 }

// Each doubling of length is divided into 2^classBits classes.
const (
	classBits   = 7
	gapClasses  = (33 - classBits + 1) << classBits
	smallestGap = 32
)

// gapClass grows with the length.
func gapClass(length int64) int {
	shift := max(0, bits.Len64(uint64(length))-classBits-1)
	return min(shift<<classBits+int(length>>shift), gapClasses-1)
}

// take returns the offset of room for length bytes: in about the smallest gap that fits, or else at the end.
func (s *space) take(length int64) int64 {
	for class := gapClass(length); class < gapClasses && s.freeBytes >= length; class++ {
		last := len(s.gaps[class]) - 1
		if last < 0 || s.gaps[class][last].length < length {
			continue
		}
		g := s.gaps[class][last]
		s.gaps[class] = s.gaps[class][:last]
		s.freeBytes -= g.length
		s.give(gap{g.offset + length, g.length - length})
		return g.offset
	}
	s.end += length
	return s.end - length
}

func (s *space) give(g gap) {
	if g.length >= smallestGap {
		class := gapClass(g.length)
		s.gaps[class] = append(s.gaps[class], g)
		s.freeBytes += g.length
	}
}

// spaceAround returns the room that these extents leave. It sorts them, and they may repeat.
func spaceAround(alive []extent) *space {
	slices.SortFunc(alive, byOffset)
	s := &space{}
	for _, e := range alive {
		s.give(gap{s.end, e.offset - s.end})
		s.end = max(s.end, e.end())
	}
	for _, class := range s.gaps {
		slices.Reverse(class) // Early gaps are taken first, which lets the file shrink.
	}
	return s
}
