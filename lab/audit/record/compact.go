package record

import (
	"encoding/binary"
	"fmt"
	"time"
)

// Every payment leaves a Tx, an Attempt and a Saved. Gob takes longer over those than the
// network does over the payment, so they are lists of varints and counted bytes.
// They begin with a zero, as no message of gob's does, and then one of these.
const (
	compactTx = iota
	compactAttempt
	compactSaved
)

// A coder appends fields to its bytes or, if it is reading, takes them from there.
type coder struct {
	bytes           []byte
	reading, failed bool
}

// entry lists the fields once, for both directions.
func (c *coder) entry(e *Entry) {
	c.time(&e.At)
	text(c, &e.Chain)
	text(c, &e.Node)
	switch {
	case e.Tx != nil:
		text(c, &e.Tx.Bytes)
		number(c, &e.Tx.Kind)
		c.time(&e.Tx.Due)
		c.hash(&e.Tx.Replaces)
		c.flag(&e.Tx.Fixed)
	case e.Attempt != nil:
		c.hash(&e.Attempt.Tx)
		c.time(&e.Attempt.Sent)
		number(c, &e.Attempt.Reply)
		c.flag(&e.Attempt.Deferred)
		number(c, &e.Attempt.Code)
		text(c, &e.Attempt.Codespace)
		text(c, &e.Attempt.Log)
	case e.Saved != nil:
		c.hash(&e.Saved.Tx)
		number(c, &e.Saved.Height)
		number(c, &e.Saved.Code)
		number(c, &e.Saved.Late)
		c.flag(&e.Saved.Queued)
	default:
		c.failed = true
	}
}

// appendCompact reports false for an entry that is left to gob.
func appendCompact(payload []byte, e *Entry) ([]byte, bool) {
	var kind byte
	switch {
	case e.Tx != nil:
		kind = compactTx
	case e.Attempt != nil:
		kind = compactAttempt
	case e.Saved != nil:
		kind = compactSaved
	default:
		return payload, false
	}
	c := coder{bytes: append(payload, 0, kind)}
	c.entry(e)
	return c.bytes, true
}

func isCompact(payload []byte) bool { return len(payload) >= 2 && payload[0] == 0 }

func readCompact(payload []byte) (e Entry, err error) {
	switch payload[1] {
	case compactTx:
		e.Tx = new(Tx)
	case compactAttempt:
		e.Attempt = new(Attempt)
	case compactSaved:
		e.Saved = new(Saved)
	}
	c := coder{bytes: payload[2:], reading: true}
	if c.entry(&e); c.failed || len(c.bytes) > 0 {
		return Entry{}, fmt.Errorf("%w: a payment's entry does not decode", ErrDamaged)
	}
	return e, nil
}

func number[N ~uint8 | ~uint32 | ~int64](c *coder, n *N) {
	if !c.reading {
		c.bytes = binary.AppendVarint(c.bytes, int64(*n))
	} else if value, size := binary.Varint(c.bytes); size > 0 {
		*n, c.bytes = N(value), c.bytes[size:]
	} else {
		c.failed = true
	}
}

func text[T string | []byte](c *coder, t *T) {
	size := int64(len(*t))
	if number(c, &size); c.reading {
		*t = T(c.take(size))
	} else {
		c.bytes = append(c.bytes, *t...)
	}
}

func (c *coder) hash(h *Hash) {
	if c.reading {
		copy(h[:], c.take(int64(len(h))))
	} else {
		c.bytes = append(c.bytes, h[:]...)
	}
}

func (c *coder) flag(f *bool) {
	var n uint8
	if *f {
		n = 1
	}
	if number(c, &n); c.reading {
		*f = n != 0
	}
}

func (c *coder) time(t *time.Time) {
	seconds, nanoseconds := t.Unix(), int64(t.Nanosecond())
	number(c, &seconds)
	number(c, &nanoseconds)
	if read := time.Unix(seconds, nanoseconds); c.reading && !read.IsZero() {
		*t = read
	}
}

func (c *coder) take(size int64) (taken []byte) {
	if size < 0 || size > int64(len(c.bytes)) {
		c.failed = true
	} else if size > 0 {
		taken, c.bytes = c.bytes[:size:size], c.bytes[size:]
	}
	return taken
}
