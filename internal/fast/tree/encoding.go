package tree

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// appendChecksum ends what stays long in memory, and goes into a checkpoint without being hashed again.
func appendChecksum(b []byte) []byte { return binary.LittleEndian.AppendUint32(b, checksum(b)) }

func cutChecksum(b []byte) []byte { return b[:max(0, len(b)-crc32.Size)] }

// checkIntact is for what ends in its checksum.
func checkIntact(b []byte) error {
	if body := cutChecksum(b); len(b) > 0 && checksum(body) != binary.LittleEndian.Uint32(b[len(body):]) {
		return errChangedInMemory
	}
	return nil
}

func appendNumber[T int | int8 | int64 | uint32](b []byte, n T) []byte {
	return binary.AppendUvarint(b, uint64(n))
}

func appendField[T string | []byte](b []byte, field T) []byte {
	return append(appendNumber(b, len(field)), field...)
}

var errMalformed = errors.New("malformed")

// A decoder reads untrusted bytes. After its first failure it yields only zeros, so callers check once, at the end.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) require(ok bool) {
	if !ok {
		d.rest, d.failed = nil, true
	}
}

func (d *decoder) more() bool { return len(d.rest) > 0 }

func (d *decoder) upTo(limit int64) int64 {
	if b := d.rest; len(b) > 0 && int64(b[0]) <= min(limit, 0x7f) {
		d.rest = d.rest[1:]
		return int64(b[0])
	}
	n, width := binary.Uvarint(d.rest)
	if d.require(width > 0 && n <= uint64(limit)); d.failed {
		return 0
	}
	d.rest = d.rest[width:]
	return int64(n)
}

func (d *decoder) number() int64  { return d.upTo(math.MaxInt64) }
func (d *decoder) uint32() uint32 { return uint32(d.upTo(math.MaxUint32)) }
func (d *decoder) height() int8   { return int8(d.upTo(maxHeight)) }

func (d *decoder) take(n int64) []byte {
	if d.require(n <= int64(len(d.rest))); d.failed {
		return nil
	}
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) field() []byte { return d.take(d.number()) }

func (d *decoder) hash() (h Hash) {
	copy(h[:], d.take(int64(len(h))))
	return h
}

// end reports whether everything was read, and read well.
func (d *decoder) end() error {
	if d.failed || d.more() {
		return errMalformed
	}
	return nil
}

// appendAll grows b only once.
func appendAll(b []byte, parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	b = slices.Grow(b, length)
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}
