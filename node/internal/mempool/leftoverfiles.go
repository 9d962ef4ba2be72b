package mempool

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/datadir"
)

// leftoverFiles are those in which earlier versions kept the transactions that they had accepted.
var leftoverFiles = []struct {
	name string
	read func([]byte) cmttypes.Txs
}{{datadir.AcceptedTxs, readAccepted}, {datadir.CarriedTxs, readCarried}, {datadir.PendingTxs, readPending}}

// readLeftovers returns the transactions oldest first, and the paths of the files that it found.
func readLeftovers(dir string) (txs cmttypes.Txs, paths []string, _ error) {
	for _, file := range leftoverFiles {
		path := filepath.Join(dir, file.name)
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		txs, paths = append(txs, file.read(text)...), append(paths, path)
	}
	return txs, paths, nil
}

const (
	// recordMark begins each record of accepted-txs. A stage, a length, a checksum and the transaction follow.
	recordMark = "\xffTX"
	headBytes  = len(recordMark) + 9
	// A stage's place in stageMarks seeds the checksum. Version 0.2.0 wrote only the first.
	stageMarks = "1HKUSD"
	// replacedMark undoes the transaction's earlier records.
	replacedMark = 'D'
)

// readAccepted reads the log of versions 0.2.0 and 0.3.0, and passes over the records that are damaged or torn.
func readAccepted(text []byte) (txs cmttypes.Txs) {
	places := map[cmttypes.TxKey]int{}
	for {
		at := bytes.Index(text, []byte(recordMark))
		if at < 0 || len(text) < at+headBytes {
			return slices.DeleteFunc(txs, func(tx cmttypes.Tx) bool { return tx == nil })
		}
		head, rest := text[at+len(recordMark):], text[at+headBytes:]
		stage, size := strings.IndexByte(stageMarks, head[0]), int(binary.BigEndian.Uint32(head[1:]))
		if stage < 0 || size > len(rest) || crc32.Update(uint32(stage), crc32.IEEETable, rest[:size]) != binary.BigEndian.Uint32(head[5:]) {
			text = head
			continue
		}
		tx := cmttypes.Tx(bytes.Clone(rest[:size]))
		text = rest[size:]
		switch place, listed := places[tx.Key()]; {
		case listed && head[0] == replacedMark:
			txs[place] = nil
			delete(places, tx.Key())
		case !listed && head[0] != replacedMark:
			places[tx.Key()], txs = len(txs), append(txs, tx)
		}
	}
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
