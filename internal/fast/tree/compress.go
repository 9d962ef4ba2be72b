package tree

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Values have no greatest size, so chunks have none. What is bounded is how far a chunk may expand: a peer can make us
// allocate no more than maxExpansion times what it sent, or freeExpansion. A chunk that would shrink further is left as it is.
const (
	maxExpansion  = 32
	freeExpansion = 1 << 20
)

var errBomb = errors.New("expands too far")

func mayExpand(from int, to int64) bool { return to <= max(freeExpansion, int64(from)*maxExpansion) }

// smallBodyBytes holds a chunk of accounts, balances or an index. Huffman tables would take four fifths of the time to compress
// one, and would save nothing of balances and an eighth of accounts. See journal/after-the-proposal.md.
const smallBodyBytes = 8 << 10

func newCompressors(entropy zstd.EOption) *sync.Pool {
	return &sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), entropy,
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17)))
	}}
}

var (
	smallCompressors = newCompressors(zstd.WithNoEntropyCompression(true))
	largeCompressors = newCompressors(zstd.WithAllLitEntropyCompression(true))
	decompressors    = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
	}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// appendCompressed adds the body's length and a zstd frame, or 0 and the body itself.
func appendCompressed(b, body []byte) []byte {
	compressors := largeCompressors
	if len(body) <= smallBodyBytes {
		compressors = smallCompressors
	}
	compressor := compressors.Get().(*zstd.Encoder)
	defer compressors.Put(compressor)
	header := appendNumber(slices.Grow(b, len(body)+32), len(body))
	packed := compressor.EncodeAll(body, header)
	if frame := len(packed) - len(header); frame < len(body) && mayExpand(frame, int64(len(body))) {
		return packed
	}
	return append(append(packed[:len(b)], 0), body...)
}

// tighten compresses again what seems to have been compressed badly, as a peer might do to fill our disk.
func tighten(b []byte) []byte {
	d := decoder{rest: b}
	if length := d.number(); length > 0 && 3*int64(len(d.rest)) < 2*length {
		return b
	}
	body, err := decompress(b)
	if err != nil {
		return b
	}
	if again := appendCompressed(nil, body); len(again) < len(b) {
		return again
	}
	return b
}

func decompress(b []byte) ([]byte, error) { return decompressInto(nil, b) }

// decompressInto uses room for the body, if it fits.
func decompressInto(room, b []byte) ([]byte, error) {
	d := decoder{rest: b}
	length := d.upTo(math.MaxUint32)
	switch {
	case d.failed || int64(len(d.rest)) > math.MaxUint32:
		return nil, errMalformed
	case length == 0:
		return d.rest, nil
	case int64(len(d.rest)) >= length: // Padding, meant to fill our disk.
		return nil, errMalformed
	case !mayExpand(len(d.rest), length):
		return nil, errBomb
	}
	decompressor := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(decompressor)
	const slack = 16 // lets zstd copy in whole words
	if int64(cap(room)) < length+slack {
		room = make([]byte, length+slack)
	}
	body, err := decompressor.DecodeAll(d.rest, room[:0:length+slack])
	if err == nil && int64(len(body)) != length {
		err = errMalformed
	}
	return body, err
}
