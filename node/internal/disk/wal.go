package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
)

// CometBFT's log of consensus is a run of records: a checksum (4 bytes), a length (4), and that many bytes.
const (
	recordHeaderBytes = 8
	maxRecordBytes    = 2 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checkConsensusLog checks the file being written. It also cuts off a record that
// a crash left unfinished, which CometBFT would write after, and so bury.
// In older files, CometBFT skips damage as it looks for the height to replay.
func checkConsensusLog(dir string) error {
	path := filepath.Join(dir, "wal")
	log, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	sound, err := soundRecords(log)
	if err != nil || sound == len(log) {
		return err
	}
	return os.Truncate(path, int64(sound))
}

// soundRecords returns the length of the log without its unfinished end.
func soundRecords(log []byte) (int, error) {
	offset := 0
	for len(log)-offset >= recordHeaderBytes && !allZero(log[offset:]) {
		rest := log[offset:]
		size := recordSize(rest)
		switch {
		case startsWithRecord(rest):
			offset += int(size)
		case size <= maxRecordBytes && size > int64(len(rest)) && !holdsRecord(rest):
			return offset, nil
		default:
			return 0, fmt.Errorf("%w at byte %d", errDamaged, offset)
		}
	}
	return offset, nil
}

func recordSize(record []byte) int64 {
	return recordHeaderBytes + int64(binary.BigEndian.Uint32(record[4:]))
}

func startsWithRecord(bytes []byte) bool {
	size := recordSize(bytes)
	return size <= int64(len(bytes)) && isRecord(bytes[:size])
}

func isRecord(bytes []byte) bool {
	body := bytes[recordHeaderBytes:]
	return len(body) > 0 && binary.BigEndian.Uint32(bytes) == crc32.Checksum(body, castagnoli)
}

// holdsRecord is to this log what holdsChunk is to a journal.
func holdsRecord(tail []byte) bool {
	for offset := recordHeaderBytes; len(tail)-offset >= recordHeaderBytes; offset++ {
		if startsWithRecord(tail[offset:]) {
			return true
		}
	}
	return isRecord(tail)
}
