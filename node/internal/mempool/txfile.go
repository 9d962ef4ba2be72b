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

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/datadir"
)

const (
	// recordMark begins each record, so that a reader finds the next after damage. A length, a checksum and the transaction follow.
	recordMark = "\xffTX1"
	headBytes  = len(recordMark) + 8
	// staleBytes is how much of what is no longer in custody is never worth a rewrite.
	staleBytes = 1 << 20
)

// txFile is a log of transactions. It says nothing of their fate, which the state shows.
type txFile struct {
	dir  string
	file *os.File // nil until it is rewritten
	size int
}

// openTxFile also reads the files of version 0.1.0, which the first rewrite removes.
func openTxFile(dir string) (_ *txFile, left cmttypes.Txs, _ error) {
	for _, source := range []struct {
		name string
		read func([]byte) cmttypes.Txs
	}{
		{datadir.AcceptedTxs, func(text []byte) cmttypes.Txs { return readRecords(text, math.MaxInt) }},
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

func appendRecord(text []byte, tx cmttypes.Tx) []byte {
	text = binary.BigEndian.AppendUint32(append(text, recordMark...), uint32(len(tx)))
	return append(binary.BigEndian.AppendUint32(text, crc32.ChecksumIEEE(tx)), tx...)
}

// readRecords tries so many at most, and passes over those that are damaged or torn.
func readRecords(text []byte, most int) (txs cmttypes.Txs) {
	for range most {
		at := bytes.Index(text, []byte(recordMark))
		if at < 0 || len(text) < at+headBytes {
			break
		}
		head, rest := text[at+len(recordMark):], text[at+headBytes:]
		if size := int(binary.BigEndian.Uint32(head)); size <= len(rest) && crc32.ChecksumIEEE(rest[:size]) == binary.BigEndian.Uint32(head[4:]) {
			txs, text = append(txs, rest[:size:size]), rest[size:]
		} else {
			text = head
		}
	}
	return txs
}

// readCarried reads what a standard node of version 0.1.0 held when it ended.
func readCarried(text []byte) cmttypes.Txs {
	var carried struct{ Txs cmttypes.Txs }
	_ = json.Unmarshal(text, &carried) // it was written whole, or not at all
	return carried.Txs
}

// readPending reads the log of a fast node of version 0.1.0. A record that begins with 0 names a transaction that was dropped, and one with 1 a height.
func readPending(text []byte) (txs cmttypes.Txs) {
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
	return txs
}

func (f *txFile) needsRewrite(heldBytes int) bool {
	return f.file == nil || f.size > 2*heldBytes+staleBytes
}

func (f *txFile) rewrite(txs cmttypes.Txs) (err error) {
	f.close()
	path := filepath.Join(f.dir, datadir.AcceptedTxs)
	if f.file, err = os.OpenFile(path+".new", os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	if err := f.append(txs); err != nil {
		return err
	}
	if err = errors.Join(os.Rename(path+".new", path), durable.Sync(f.dir)); err != nil {
		f.close()
		return err
	}
	_, _ = os.Remove(filepath.Join(f.dir, datadir.CarriedTxs)), os.Remove(filepath.Join(f.dir, datadir.PendingTxs)) // to read one again would do no harm
	return nil
}

func (f *txFile) append(txs cmttypes.Txs) error {
	if len(txs) == 0 {
		return nil
	}
	var text []byte
	for _, tx := range txs {
		text, f.size = appendRecord(text, tx), f.size+len(tx)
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
