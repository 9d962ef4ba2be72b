package datadir

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/syndtr/goleveldb/leveldb/util"

	"example.org/changeover/internal/durable"
)

// A LevelDB journal is a run of blocks. Each holds chunks: a checksum of what
// follows the length (4 bytes), a length (2), a type (1), and that many bytes.
const (
	journalBlockBytes = 32 << 10
	chunkHeaderBytes  = 7
	// sectorBytes is the least that a disk writes or leaves unwritten.
	sectorBytes = 512
)

// mendJournals checks a database's journals, and its manifest, which has the same format. If none is damaged, it cuts off
// what a crash left unfinished. LevelDB would skip that, and then apply any later write that happened to reach the disk.
func mendJournals(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	sounds, ends, tornJournal := map[string][]byte{}, map[string]int{}, ""
	for _, file := range files { // journals come in the order in which they were written
		name, path := file.Name(), filepath.Join(dir, file.Name())
		isJournal := strings.HasSuffix(name, ".log")
		if !levelDBFile.MatchString(name) || !isJournal && !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if isJournal && tornJournal != "" && len(content) > 0 { // a journal is synced before the next is written
			return fmt.Errorf("%s: %w at its end", tornJournal, errDamaged)
		}
		sound := soundChunks(content)
		if sounds[name] = content[:sound]; sound == len(content) {
			continue
		}
		if synced, noted := syncedLength(path); !noted || synced > len(content) {
			err = checkJournal(content)
		} else if sound < synced {
			err = fmt.Errorf("%w at byte %d, which was synced", errDamaged, sound)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if ends[path] = sound; isJournal {
			tornJournal = name
		}
	}
	if err := checkSequence(dir, sounds); err != nil {
		return err
	}
	for path, end := range ends {
		if err := errors.Join(os.Truncate(path, int64(end)), durable.Sync(path)); err != nil { // a torn end that came back beside a later journal would be damage
			return err
		}
	}
	return nil
}

// soundChunks returns the length of a journal up to its first broken chunk.
func soundChunks(journal []byte) (offset int) {
	for offset < len(journal) {
		rest, room := journal[offset:], journalBlockBytes-offset%journalBlockBytes
		switch {
		case room < chunkHeaderBytes:
			offset += room
		case len(rest) >= chunkHeaderBytes && chunkSize(rest) <= min(room, len(rest)) && checksumHolds(rest[:chunkSize(rest)]):
			offset += chunkSize(rest)
		default:
			return offset
		}
	}
	return len(journal)
}

// checkJournal is for a journal of which it is not known how much was synced. It accepts one that is sound, or whose first broken
// chunk looks as a crash leaves one. It does not search that chunk for others: the bytes in it are strangers' transactions.
func checkJournal(journal []byte) error {
	offset := soundChunks(journal)
	rest := journal[offset:]
	if len(rest) < chunkHeaderBytes {
		return nil
	}
	size := chunkSize(rest)
	cutShort := size > len(rest) && size <= journalBlockBytes-offset%journalBlockBytes
	if lengthIsSpoilt(rest) || !cutShort && !hasUnwrittenSector(journal, offset, offset+size) {
		return fmt.Errorf("%w at byte %d", errDamaged, offset)
	}
	return nil
}

func chunkSize(chunk []byte) int {
	return chunkHeaderBytes + int(binary.LittleEndian.Uint16(chunk[4:]))
}

func checksumHolds(chunk []byte) bool {
	const firstType, lastType = 1, 4
	return chunk[6] >= firstType && chunk[6] <= lastType && binary.LittleEndian.Uint32(chunk) == util.NewCRC(chunk[6:]).Value()
}

// lengthIsSpoilt reports whether a chunk is whole after all, at another length than it gives.
func lengthIsSpoilt(chunk []byte) bool {
	var sum util.CRC
	for end := chunkHeaderBytes; end <= min(len(chunk), journalBlockBytes); end++ {
		if sum = sum.Update(chunk[end-1 : end]); sum.Value() == binary.LittleEndian.Uint32(chunk) {
			return true
		}
	}
	return false
}

// hasUnwrittenSector recognises a stretch of a file that had grown, but not all been written, when the power went.
func hasUnwrittenSector(file []byte, from, to int) bool {
	for from < min(to, len(file)) {
		next := min(from-from%sectorBytes+sectorBytes, len(file))
		if !slices.ContainsFunc(file[from:next], func(b byte) bool { return b != 0 }) {
			return true
		}
		from = next
	}
	return false
}
