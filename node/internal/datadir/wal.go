package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"example.org/changeover/internal/durable"
)

// CometBFT's log of consensus is a run of records: a checksum (4 bytes), a length (4), and that many bytes.
const (
	recordHeaderBytes = 8
	maxRecordBytes    = 2 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// mendConsensusLog leaves in the file being written every record that can be read, and nothing else. The log is never
// set aside: it has a validator's votes at the undecided height, and the block that it is locked on, which no peer may have.
//
// Left to itself, CometBFT would write after a record that a crash left unfinished, and so bury it, or cut the file at
// its first bad record, however old. In older files it skips damage as it looks for the height to replay.
func (d *Data) mendConsensusLog() ([]Finding, error) {
	path := d.logFile
	log, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	sound, damage := soundRecords(log)
	if damage != nil {
		return []Finding{{consensusLog, damage, RemedyDrop}}, durable.WriteFile(path, sound)
	}
	// Even a sound log is written again. If a sync has failed, the system still shows those records, and no later sync saves them.
	return nil, durable.Replace(path, sound)
}

// soundRecords returns the records that can be read. An unfinished end is not damage.
func soundRecords(log []byte) (sound []byte, damage error) {
	for offset := 0; len(log)-offset >= recordHeaderBytes; {
		rest := log[offset:]
		if startsWithRecord(rest) {
			sound = append(sound, rest[:recordSize(rest)]...)
			offset += recordSize(rest)
			continue
		}
		record, skipped := withTrueLength(rest), 0
		if record == nil {
			if skipped = nextRecord(rest); skipped == len(rest) {
				break
			}
		}
		damage = fmt.Errorf("a record is %w at byte %d", errDamaged, offset)
		sound = append(sound, record...)
		offset += len(record) + skipped
	}
	return sound, damage
}

func recordSize(record []byte) int {
	return recordHeaderBytes + int(min(binary.BigEndian.Uint32(record[4:]), maxRecordBytes))
}

func startsWithRecord(log []byte) bool {
	if len(log) < recordHeaderBytes {
		return false
	}
	size := recordSize(log)
	return size > recordHeaderBytes && size <= min(len(log), maxRecordBytes) &&
		binary.BigEndian.Uint32(log) == crc32.Checksum(log[recordHeaderBytes:size], castagnoli)
}

// withTrueLength returns the first record if only its length is spoilt, which would otherwise pass for an unfinished end.
func withTrueLength(log []byte) []byte {
	var sum uint32
	for end := recordHeaderBytes + 1; end <= min(len(log), maxRecordBytes); end++ {
		sum = crc32.Update(sum, castagnoli, log[end-1:end])
		if sum == binary.BigEndian.Uint32(log) && (end == len(log) || startsWithRecord(log[end:])) {
			record := bytes.Clone(log[:end])
			binary.BigEndian.PutUint32(record[4:], uint32(end-recordHeaderBytes))
			return record
		}
	}
	return nil
}

// nextRecord returns where the records go on after a bad one, or else the end. It does not look
// within the length that the bad one gives: a block's part has strangers' bytes, which can look like records.
func nextRecord(log []byte) int {
	offset := recordSize(log)
	if offset > maxRecordBytes {
		offset = recordHeaderBytes
	}
	for offset < len(log) && !startsWithRecord(log[offset:]) {
		offset++
	}
	return min(offset, len(log))
}
