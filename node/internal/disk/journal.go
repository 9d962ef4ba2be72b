package disk

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/syndtr/goleveldb/leveldb/util"
)

// A LevelDB journal is a run of blocks. Each holds chunks: a checksum of what
// follows the length (4 bytes), a length (2), a type (1), and that many bytes.
const (
	journalBlockBytes = 32 << 10
	chunkHeaderBytes  = 7
)

// checkJournal accepts a journal that is sound, or that a crash cut short.
// LevelDB's own modes either accept any damage or refuse both.
func checkJournal(journal []byte) error {
	for offset := 0; len(journal)-offset >= chunkHeaderBytes; {
		room := journalBlockBytes - offset%journalBlockBytes
		if room < chunkHeaderBytes {
			offset += room
			continue
		}
		rest := journal[offset:]
		size := chunkSize(rest)
		switch {
		case size <= room && startsWithChunk(rest):
			offset += size
		case allZero(rest), size <= room && size > len(rest) && !holdsChunk(rest):
			return nil
		default:
			return fmt.Errorf("%w at byte %d", errDamaged, offset)
		}
	}
	return nil
}

func chunkSize(chunk []byte) int {
	return chunkHeaderBytes + int(binary.LittleEndian.Uint16(chunk[4:]))
}

func startsWithChunk(bytes []byte) bool {
	size := chunkSize(bytes)
	return size <= len(bytes) && checksumHolds(bytes[:size])
}

func checksumHolds(chunk []byte) bool {
	const firstType, lastType = 1, 4
	return chunk[6] >= firstType && chunk[6] <= lastType && binary.LittleEndian.Uint32(chunk) == util.NewCRC(chunk[6:]).Value()
}

// holdsChunk tells a damaged length from a write that was cut short: either the
// chunk is whole after all, or a whole one follows it.
func holdsChunk(tail []byte) bool {
	for offset := chunkHeaderBytes; len(tail)-offset >= chunkHeaderBytes; offset++ {
		if startsWithChunk(tail[offset:]) {
			return true
		}
	}
	return checksumHolds(tail)
}

// allZero recognises the end of a file that had grown, but not been written, when the power went.
func allZero(bytes []byte) bool {
	return !slices.ContainsFunc(bytes, func(b byte) bool { return b != 0 })
}
