package api

import (
	"encoding/binary"
	"sync/atomic"
)

// These are HTTP/2's. A frame's head starts with three bytes of length and one of type.
const (
	clientPreface             = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeadBytes, dataFrame = 9, 0
)

// frames follows what a client sends, to count the bytes that are part of no message. gRPC does not report those.
type frames struct {
	overhead atomic.Int64

	head   [frameHeadBytes]byte
	filled int // of the head
	left   int // until the next head
	isData bool
}

func (f *frames) weigh(read []byte) int {
	for rest := read; len(rest) > 0; {
		n := min(f.left, len(rest))
		isMessage := n > 0 && f.isData
		if f.left -= n; n == 0 {
			n = copy(f.head[f.filled:], rest)
			if f.filled += n; f.filled == frameHeadBytes {
				f.filled, f.left, f.isData = 0, int(binary.BigEndian.Uint32(f.head[:])>>8), f.head[3] == dataFrame
			}
		}
		if rest = rest[n:]; !isMessage {
			f.overhead.Add(int64(n))
		}
	}
	return len(read)
}
