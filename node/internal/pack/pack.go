// Package pack compresses batches of transactions for a configured peer. They shrink to under half, and so do relayers' proofs.
// See journal/compact-blocks.md.
package pack

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxBytes is the most that can be unpacked.
const MaxBytes = 4 << 20

// Only a wrong option fails to make either.
var (
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17))
		return encoder
	}}
	decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBytes))
)

// A Message is one of gogoproto's.
type Message interface {
	Size() int
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// Pack returns nil if the message is over [MaxBytes].
func Pack(message Message) []byte {
	if message.Size() > MaxBytes {
		return nil
	}
	encoded, err := message.Marshal()
	if err != nil {
		return nil
	}
	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	return encoder.EncodeAll(encoded, nil)
}

// Unpack can take dozens of times as much memory as [MaxBytes] for a list of empty items, so it is not for a stranger's bytes.
func Unpack(packed []byte, into Message) error {
	encoded, err := decoder.DecodeAll(packed, nil)
	if err != nil {
		return err
	}
	return into.Unmarshal(encoded)
}
