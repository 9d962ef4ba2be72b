package tree

import (
	"cmp"
	"math/bits"
	"slices"
)

// An extent is where a chunk lies in the chunk file, and the checksum of those bytes. Most chunks lie in one stretch.
// Some have their last tailLength bytes elsewhere.
type extent struct {
	offset, tailOffset int64
	length, tailLength uint32
	checksum           uint32
}

// A stretch is a range of the chunk file.
type stretch struct{ offset, length int64 }

func (e extent) head() stretch { return stretch{e.offset, int64(e.length - e.tailLength)} }
func (e extent) tail() stretch { return stretch{e.tailOffset, int64(e.tailLength)} }
func (e extent) end() int64    { return max(e.head().end(), e.tail().end()) }
func (s stretch) end() int64   { return s.offset + s.length }

func (e extent) appendTo(stretches []stretch) []stretch {
	if e.tailLength > 0 {
		stretches = append(stretches, e.tail())
	}
	return append(stretches, e.head())
}

func byOffset(a, b stretch) int { return cmp.Compare(a.offset, b.offset) }

// space hands out room in the chunk file. A chunk never moves, and the room of a dead one is used again, so garbage is
// reclaimed without copying anything. Nothing of this is saved: the gaps follow from the chunks that are alive.
type space struct {
	end       int64
	freeBytes int64
	gaps      [gapClasses][]stretch // by class
	top       int                   // no class above it has any
}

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

// take finds room for a chunk: about the smallest gap that fits. Chunks tend to grow a little each time they are written, so
// often none does. Then it fills the largest gap, and puts the rest elsewhere. Without that, a third of the file ends up in gaps.
func (s *space) take(length int64) extent {
	if offset, ok := s.takeGap(length); ok {
		return extent{offset: offset, length: uint32(length)}
	}
	for class := min(gapClass(length), s.top); class > gapClass(length/4); class-- {
		if len(s.gaps[class]) == 0 {
			continue
		}
		head := s.pop(class)
		rest := length - head.length
		offset, ok := s.takeGap(rest)
		if !ok {
			offset = s.extend(rest)
		}
		return extent{offset: head.offset, length: uint32(length), tailOffset: offset, tailLength: uint32(rest)}
	}
	return extent{offset: s.extend(length), length: uint32(length)}
}

// takeForSome finds one stretch for the first few of some pieces, which begin at start and have these ends.
//
// Many at once need few writes, but cut up the large gaps and leave the small ones, which no chunk can use. So while over
// a fifth of the file is gaps, it takes one at a time.
func (s *space) takeForSome(start uint32, ends []uint32) (offset int64, count int) {
	if s.freeBytes > s.end/5 {
		ends = ends[:1]
	}
	for count = len(ends); count > 0; count /= 2 {
		if offset, ok := s.takeGap(int64(ends[count-1] - start)); ok {
			return offset, count
		}
	}
	return s.extend(int64(ends[len(ends)-1] - start)), len(ends)
}

func (s *space) takeGap(length int64) (offset int64, ok bool) {
	for class := gapClass(length); class <= s.top; class++ {
		if gaps := s.gaps[class]; len(gaps) > 0 && gaps[len(gaps)-1].length >= length {
			g := s.pop(class)
			s.give(stretch{g.offset + length, g.length - length})
			return g.offset, true
		}
	}
	return 0, false
}

func (s *space) pop(class int) stretch {
	last := len(s.gaps[class]) - 1
	g := s.gaps[class][last]
	s.gaps[class], s.freeBytes = s.gaps[class][:last], s.freeBytes-g.length
	for s.top > 0 && len(s.gaps[s.top]) == 0 {
		s.top--
	}
	return g
}

func (s *space) extend(length int64) int64 {
	s.end += length
	return s.end - length
}

func (s *space) give(g stretch) {
	if g.length >= smallestGap {
		class := gapClass(g.length)
		s.gaps[class] = append(s.gaps[class], g)
		s.freeBytes, s.top = s.freeBytes+g.length, max(s.top, class)
	}
}

// spaceAround returns the room that these stretches leave. It sorts them, and they may repeat.
func spaceAround(alive []stretch) *space {
	sortByOffset(alive)
	s := &space{}
	for _, e := range alive {
		s.give(stretch{s.end, e.offset - s.end})
		s.end = max(s.end, e.end())
	}
	for _, class := range s.gaps {
		slices.Reverse(class) // Early gaps are taken first, which lets the file shrink.
	}
	return s
}

// sortByOffset is a radix sort. A large store has millions of stretches, and to compare them took a third of a sweep.
func sortByOffset(all []stretch) {
	const digitBits = 11
	var used int64
	for _, s := range all {
		used |= s.offset
	}
	from, to := all, make([]stretch, len(all))
	for shift := 0; used>>shift > 0; shift, from, to = shift+digitBits, to, from {
		var next [1<<digitBits + 1]int
		for _, s := range from {
			next[s.offset>>shift&(1<<digitBits-1)+1]++
		}
		for digit := 1; digit < len(next); digit++ {
			next[digit] += next[digit-1]
		}
		for _, s := range from {
			place := &next[s.offset>>shift&(1<<digitBits-1)]
			to[*place] = s
			*place++
		}
	}
	copy(all, from)
}
