package txindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"example.org/changeover/internal/results"
)

// A term is a fingerprint of what a page may be sought for: a transaction's hash, the tag of an attribute, or a tag with
// a value. Two that collide cost only the reading of a page. Its low 16 bits are zero.
type term uint64

const termMask = ^term(0xffff)

func hashTerm(hash []byte) term { return term(binary.BigEndian.Uint64(hash)) & termMask }

// tagTerm keeps the events of blocks apart from those of transactions.
func tagTerm(tag []byte, ofBlock bool) term {
	if ofBlock {
		return ^term(xxhash.Sum64(tag)) & termMask
	}
	return term(xxhash.Sum64(tag)) & termMask
}

// omittedTerm marks a page with an attribute that the application was told not to index.
func omittedTerm(tag term) term { return valueTerm(tag, []byte("\xffomitted")) }

func valueTerm(tag term, value []byte) term {
	return (tag ^ term(bits.RotateLeft64(xxhash.Sum64(value), 1))) & termMask
}

// deepest is how many of a value's parts have terms. To CometBFT a transaction's value "a/b" also equals "a".
const deepest = 4

// nextPart returns where the part of a value ends that follows a slash, or the first if that is -1.
func nextPart(value []byte, slash int) int {
	if length := bytes.IndexByte(value[slash+1:], '/'); length >= 0 {
		return slash + 1 + length
	}
	return len(value)
}

// soughtTerm is one that every value has which equals this one.
func soughtTerm(tag term, value []byte) term {
	end := -1
	for depth := 0; depth < deepest && end < len(value); depth++ {
		end = nextPart(value, end)
	}
	return valueTerm(tag, value[:end])
}

// postings say which pages have which terms, in no order. Each is a term with its page in the low bits, and the low half of a height.
type postings []byte

const postingBytes = 12

func (p postings) term() term { return term(binary.BigEndian.Uint64(p)) & termMask }

// find appends the places of a term. near is a height within two thousand million of theirs.
func (p postings) find(places []place, sought term, near int64) []place {
	for ; len(p) >= postingBytes; p = p[postingBytes:] {
		if p.term() == sought {
			places = append(places, place{near + int64(int32(binary.BigEndian.Uint32(p[8:])-uint32(near))), binary.BigEndian.Uint16(p[6:])})
		}
	}
	return places
}

// A poster lists the postings of pages.
type poster struct {
	list postings
	at   place
	tag  []byte
	seen [1024]term // in this page. One that is pushed out is only listed twice.
}

func (p *poster) post(at place, pg page) {
	p.at = at
	clear(p.seen[:])
	for r := range pg.records() {
		if at.page > 0 {
			hash := sha256.Sum256(r.tx)
			p.note(hashTerm(hash[:]))
		}
		for event := range results.Events(r.result) {
			p.postEvent(event)
		}
	}
}

func (p *poster) postEvent(event results.Event) {
	p.tag = append(append(p.tag[:0], event.Type()...), '.')
	stem := len(p.tag)
	for a := range event.Attributes() {
		p.tag = append(p.tag[:stem], a.Key...)
		tag := tagTerm(p.tag, p.at.page == 0)
		if !a.Index {
			p.note(omittedTerm(tag))
			continue
		}
		p.note(tag)
		for depth, end := 0, -1; depth < deepest && end < len(a.Value); depth++ {
			end = nextPart(a.Value, end)
			p.note(valueTerm(tag, a.Value[:end]))
		}
	}
}

func (p *poster) note(t term) {
	if seen := &p.seen[t>>16%term(len(p.seen))]; *seen != t+1 {
		*seen = t + 1
		p.list = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(p.list, uint64(t)|uint64(p.at.page)), uint32(p.at.height))
	}
}
