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
		checksum, length := binary.BigEndian.Uint32(log[offset:]), int64(binary.BigEndian.Uint32(log[offset+4:]))
		body := log[offset+recordHeaderBytes:]
		if length > int64(len(body)) && length <= maxRecordBytes {
			break
		}
		if length > maxRecordBytes || crc32.Checksum(body[:length], castagnoli) != checksum {
			return 0, fmt.Errorf("%w at byte %d", errDamaged, offset)
		}
		offset += recordHeaderBytes + int(length)
	}
	return offset, nil
}
