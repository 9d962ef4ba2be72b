package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A file has a frame for each entry. Those that are not compact make up one gob stream.
//
//	length (4 bytes) | checksum of the length (4) | checksum of the body (4) | body, S2-compressed
//
// The length has a checksum of its own so that damage to it cannot pass for a torn last entry,
// which would hide all that follows.
const (
	frameHeaderBytes = 12
	maxEntryBytes    = 1 << 30
	extension        = ".rec"
)

// ErrDamaged means that a file's bytes are not the ones written.
var ErrDamaged = errors.New("the record is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(frames, payload []byte) []byte {
	start := len(frames)
	frames = slices.Grow(frames, frameHeaderBytes+s2.MaxEncodedLen(len(payload)))
	body := s2.Encode(frames[start+frameHeaderBytes:cap(frames)], payload)
	frames = binary.LittleEndian.AppendUint32(frames, uint32(len(body)))
	frames = binary.LittleEndian.AppendUint32(frames, crc32.Checksum(frames[start:], castagnoli))
	frames = binary.LittleEndian.AppendUint32(frames, crc32.Checksum(body, castagnoli))
	return append(frames, body...)
}

// readFrame returns the next payload. It returns io.EOF at the end, and also at a frame that the
// end of the file cuts short: its writer was killed, or is still writing.
func readFrame(r io.Reader) ([]byte, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, tornAsEnd(err)
	}
	length := binary.LittleEndian.Uint32(header[:])
	if crc32.Checksum(header[:4], castagnoli) != binary.LittleEndian.Uint32(header[4:]) || length > maxEntryBytes {
		return nil, fmt.Errorf("%w: an entry has a bad length", ErrDamaged)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, tornAsEnd(err)
	}
	if crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(header[8:]) {
		return nil, fmt.Errorf("%w: an entry fails its checksum", ErrDamaged)
	}
	if size, err := s2.DecodedLen(body); err != nil || size > maxEntryBytes {
		return nil, fmt.Errorf("%w: an entry has a bad size", ErrDamaged)
	}
	payload, err := s2.Decode(nil, body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return payload, nil
}

func tornAsEnd(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return io.EOF
	}
	return err
}
