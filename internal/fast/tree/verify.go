package tree

import (
	"sync"
	"sync/atomic"
)

// A data chunk falls into groups: its highest subtrees of at most groupHeight, which have up to eight leaves. Their hashes are
// kept on disk beside it. They are checked against the chunk's hash, and a group against its own once it is needed. So a write or
// a proof hashes an eighth of a chunk.
const (
	groupHeight      = 3
	groupHashesBytes = maxTips >> groupHeight * len(Hash{}) // at most
)

// hashing is what a body knows of its hashes. They are derived on first need: reads need none.
type hashing struct {
	groupHashes []byte // as the disk has them; without them, all is hashed at once
	top         sync.Once
	hashes      []Hash // of the inner nodes in order

	checking  sync.Mutex
	unchecked atomic.Uint64 // has a bit for the first tip of each group whose insides are not hashed yet
}

// groups yields the slots of a data page's groups, unless it is only one.
func (p *page) groups(yield func(uint16) bool) {
	if p.isIndex() || p.slots[0].height <= groupHeight {
		return
	}
	for i := uint16(0); int(i) < len(p.slots); i++ {
		if s := p.slots[i]; s.height <= groupHeight {
			if s.height > 0 && !yield(i) {
				return
			}
			i += 2*s.tips - 2
		}
	}
}

// appendGroupHashes is for a page whose root has been verified.
func (p *page) appendGroupHashes(b []byte) []byte {
	for i := range p.groups {
		hash := p.hash(i)
		b = append(b, hash[:]...)
	}
	return b
}

// takeGroupHashes is for a page that has just been decoded.
func (p *page) takeGroupHashes(stored []byte) error {
	length := 0
	for range p.groups {
		length += len(Hash{})
	}
	if len(stored) != 0 && len(stored) != length {
		return errMalformed
	}
	p.groupHashes = append(p.groupHashes, stored...)
	return nil
}

// hash is for a slot that has been verified. Leaves' hashes are cheaper to derive again than to keep.
func (p *page) hash(i uint16) Hash {
	switch s, r := p.slots[i], p.revision(i); {
	case r != nil:
		return r.hash
	case s.right != 0:
		return p.hashes[i-s.first]
	case p.isIndex():
		return p.below[s.first].hash
	default:
		return p.deriveHash(i)
	}
}

// deriveHash is for a leaf, or for an inner node whose children's hashes are known.
func (p *page) deriveHash(i uint16) Hash {
	s := p.slots[i]
	if s.right == 0 {
		key, value, version := p.leaf(i)
		return leafHash(version, key, value)
	}
	left, right := p.hash(i+1), p.hash(s.right)
	return innerHash(s.height, p.size(i), p.version(i), &left, &right)
}

// deriveHashes hashes the inner nodes among these slots that are above a height.
func (p *page) deriveHashes(from, to uint16, above int8) {
	for i := to; i > from; {
		if i--; p.slots[i].right != 0 && p.slots[i].height > above {
			p.hashes[i-p.slots[i].first] = p.deriveHash(i)
		}
	}
}

func (p *page) rootHash() Hash {
	p.top.Do(func() {
		p.hashes = append(p.hashes, make([]Hash, len(p.slots)/2)...)
		above := int8(-1)
		if stored := p.groupHashes; len(stored) > 0 {
			var unchecked uint64
			for i := range p.groups {
				p.hashes[i-p.slots[i].first], stored = Hash(stored), stored[len(Hash{}):]
				unchecked |= 1 << p.slots[i].first
			}
			p.unchecked.Store(unchecked)
			p.groupHashes, above = nil, groupHeight
		}
		p.deriveHashes(0, uint16(len(p.slots)), above)
	})
	return p.hash(0)
}

// verify binds to the chunk's name the hashes of a slot, of those above it, and of their siblings. A page that has
// no address was made from one whose root was verified.
func (p *page) verify(slot uint16) error {
	if p.address != nil && p.rootHash() != p.address.hash {
		return damaged("chunk %X has the wrong hash", p.address.hash)
	}
	if p.unchecked.Load() == 0 {
		return nil
	}
	for i := uint16(0); i != slot; i = p.toward(i, slot) {
		if p.slots[i].height <= groupHeight {
			return p.verifyGroup(i)
		}
	}
	return nil
}

// verifyGroup fills in the body, for all pages that share it. None of them has revised a group that is not verified.
func (p *page) verifyGroup(i uint16) error {
	p.checking.Lock()
	defer p.checking.Unlock()
	s := p.slots[i]
	if p.unchecked.Load()&(1<<s.first) == 0 {
		return nil
	}
	if p.deriveHashes(i+1, i+2*s.tips-1, 0); p.deriveHash(i) != p.hash(i) {
		return damaged("a part of chunk %X has the wrong hash", p.hash(0))
	}
	p.unchecked.And(^(1 << s.first))
	return nil
}

func (p *page) verifyAll() error {
	if err := p.verify(0); err != nil {
		return err
	}
	for i := range p.groups {
		if err := p.verifyGroup(i); err != nil {
			return err
		}
	}
	return nil
}
