package rpc

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"weak"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/flate"
)

const (
	// worthCompressing is for a block's results, which shrink tenfold for less than it would cost to send them whole.
	worthCompressing = 1 << 20
	compressedKept   = 8

	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff" // with no name and no time
)

// acceptsGzip takes any weight for a refusal, which is never wrong.
func acceptsGzip(r *http.Request) bool {
	return slices.Contains(strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ","), "gzip")
}

// compressor compresses a result once, however many clients are given it. It knows one by where it is in memory.
type compressor struct {
	results *lru.Cache[place, *compressed]
}

type place struct {
	start  weak.Pointer[byte]
	length int
}

type compressed struct {
	once sync.Once
	text []byte
}

func newCompressor() compressor {
	results, _ := lru.New[place, *compressed](compressedKept) // fails only for a size of 0
	return compressor{results}
}

// gzip puts a result, which must never change, between a head and a tail that are the client's own.
// Pieces that were deflated apart make one stream when they are put end to end.
func (c compressor) gzip(head, result, tail []byte) net.Buffers {
	middle := &compressed{}
	if earlier, found, _ := c.results.PeekOrAdd(place{weak.Make(&result[0]), len(result)}, middle); found {
		middle = earlier
	}
	middle.once.Do(func() { middle.text = deflate(result, (*flate.Writer).Flush) })

	var sum, length uint32
	for _, piece := range [][]byte{head, result, tail} {
		sum, length = crc32.Update(sum, crc32.IEEETable, piece), length+uint32(len(piece))
	}
	trailer := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, sum), length)
	return net.Buffers{[]byte(gzipHeader), deflate(head, (*flate.Writer).Flush), middle.text, deflate(tail, (*flate.Writer).Close), trailer}
}

// deflate cannot fail, since it writes to memory.
func deflate(text []byte, end func(*flate.Writer) error) []byte {
	deflated := bytes.NewBuffer(make([]byte, 0, len(text)/8))
	w, _ := flate.NewWriter(deflated, flate.BestSpeed)
	_, _ = w.Write(text)
	_ = end(w)
	return deflated.Bytes()
}
