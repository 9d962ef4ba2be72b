package mempool

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/mempool/custody"
)

const (
	// recordMark begins each record, so that a reader finds the next after damage. A stage, a length, a checksum and the transaction follow.
	recordMark = "\xffTX"
	headBytes  = len(recordMark) + 9
	// stageMarks stand for markedStages. Version 0.2.0 wrote only the first.
	stageMarks = "1HKUSD"
	// staleBytes is how much of what is no longer in custody is never worth a rewrite.
	staleBytes = 1 << 20
)

var markedStages = []custody.Stage{custody.Owed, custody.Held, custody.Kept, custody.Unchecked, custody.Spilled, custody.Dropped}

type record struct {
	tx    cmttypes.Tx
	stage custody.Stage
}

// txFile is a log of transactions, with a record for each stage that they reach. The state shows their fate, unless they are replaced.
type txFile struct {
	dir  string
	file *os.File // nil until it is rewritten
	size int
}

// openTxFile also reads the files of version 0.1.0, which the first rewrite removes.
func openTxFile(dir string) (_ *txFile, left []record, _ error) {
	for _, source := range []struct {
		name string
		read func([]byte) []record
	}{
		{datadir.AcceptedTxs, func(text []byte) []record { return readRecords(text, math.MaxInt) }},
		{datadir.CarriedTxs, readCarried}, {datadir.PendingTxs, readPending},
	} {
		text, err := os.ReadFile(filepath.Join(dir, source.name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		left = append(left, source.read(text)...)
	}
	return &txFile{dir: dir}, left, nil
}

// checksum covers a record's stage too, by its place in stageMarks.
func checksum(mark int, tx []byte) uint32 { return crc32.Update(uint32(mark), crc32.IEEETable, tx) }

func appendRecord(text []byte, r record) []byte {
	mark := slices.Index(markedStages, r.stage)
	text = binary.BigEndian.AppendUint32(append(append(text, recordMark...), stageMarks[mark]), uint32(len(r.tx)))
	return append(binary.BigEndian.AppendUint32(text, checksum(mark, r.tx)), r.tx...)
}

// readRecords tries so many at most, and passes over those that are damaged or torn.
func readRecords(text []byte, most int) (records []record) {
	for range most {
		at := bytes.Index(text, []byte(recordMark))
		if at < 0 || len(text) < at+headBytes {
			break
		}
		head, rest := text[at+len(recordMark):], text[at+headBytes:]
		mark, size := strings.IndexByte(stageMarks, head[0]), int(binary.BigEndian.Uint32(head[1:]))
		if mark >= 0 && size <= len(rest) && checksum(mark, rest[:size]) == binary.BigEndian.Uint32(head[5:]) {
			records, text = append(records, record{rest[:size:size], markedStages[mark]}), rest[size:]
		} else {
			text = head
		}
	}
	return records
}

func owedRecords(txs cmttypes.Txs) []record { return recordsOf(txs, custody.Owed) }

func recordsOf(txs cmttypes.Txs, stage custody.Stage) (records []record) {
	for _, tx := range txs {
		records = append(records, record{tx, stage})
	}
	return records
}

func txsOf(records []record) (txs cmttypes.Txs) {
	for _, r := range records {
		txs = append(txs, r.tx)
	}
	return txs
}

// readCarried reads what a standard node of version 0.1.0 held when it ended.
func readCarried(text []byte) []record {
	var carried struct{ Txs cmttypes.Txs }
	_ = json.Unmarshal(text, &carried) // it was written whole, or not at all
	return owedRecords(carried.Txs)
}

// readPending reads the log of a fast node of version 0.1.0. A record that begins with 0 names a transaction that was dropped, and one with 1 a height.
func readPending(text []byte) []record {
	var txs cmttypes.Txs
	var log mempoolproto.Txs
	_ = log.Unmarshal(text) // what came before any damage is still of use
	dropped := map[cmttypes.TxKey]bool{}
	for _, record := range slices.Backward(log.Txs) {
		if len(record) == 1+cmttypes.TxKeySize && record[0] == 0 {
			dropped[cmttypes.TxKey(record[1:])] = true
		} else if len(record) > 0 && record[0] > 1 && !dropped[cmttypes.Tx(record).Key()] {
			txs = append(txs, record)
		}
	}
	slices.Reverse(txs)
	return owedRecords(txs)
}

func (f *txFile) needsRewrite(heldBytes int) bool {
	return f.file == nil || f.size > 2*heldBytes+staleBytes
}

func (f *txFile) rewrite(records []record) (err error) {
	f.close()
	path := filepath.Join(f.dir, datadir.AcceptedTxs)
	if f.file, err = os.OpenFile(path+".new", os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	if err := f.append(records); err != nil {
		return err
	}
	if err = errors.Join(os.Rename(path+".new", path), durable.Sync(f.dir)); err != nil {
		f.close()
		return err
	}
	_, _ = os.Remove(filepath.Join(f.dir, datadir.CarriedTxs)), os.Remove(filepath.Join(f.dir, datadir.PendingTxs)) // to read one again would do no harm
	return nil
}

func (f *txFile) append(records []record) error {
	if len(records) == 0 {
		return nil
	}
	var text []byte
	for _, r := range records {
		text, f.size = appendRecord(text, r), f.size+len(r.tx)
	}
	_, err := f.file.Write(text)
	if err = errors.Join(err, f.file.Sync()); err != nil {
		f.close()
	}
	return err
}

func (f *txFile) close() {
	if f.file != nil {
		_ = f.file.Close() // it has been synced, or has failed already
	}
	f.file, f.size = nil, 0
}
