package mempool

import (
	"bytes"
	"encoding/binary"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// History is the blocks that the node holds.
type History interface {
	Txs(height int64) (txs cmttypes.Txs, held bool)
	// Results returns nil if it lacks them.
	Results(height int64) []*abci.ExecTxResult
}

// leftovers is what an earlier process left in the log.
type leftovers struct {
	txs     [][]byte
	waiting map[ID]bool // those of txs that neither a tombstone nor a block has struck out
	height  int64       // the last block that is taken into account; 0 if the log names none
	history History
}

func leftoversIn(records [][]byte, history History) *leftovers {
	l, dropped := &leftovers{waiting: map[ID]bool{}, history: history}, map[ID]bool{}
	for _, record := range slices.Backward(records) {
		if id, is := bytes.CutPrefix(record, []byte(tombstone)); is && len(id) == len(ID{}) {
			dropped[ID(id)] = true
		} else if number, is := bytes.CutPrefix(record, []byte(upTo)); is {
			height, _ := binary.Varint(number)
			l.height = max(l.height, height)
		} else if id := IDOf(record); !dropped[id] {
			l.txs, l.waiting[id] = append(l.txs, record), true
		}
	}
	slices.Reverse(l.txs)
	return l
}

func (p *Pool) restore() {
	for _, tx := range p.log.earlier.txs {
		if p.strikeOut(); p.log.earlier.waiting[IDOf(tx)] {
			_ = p.hear(tx, inFull) // it may have gone bad meanwhile
		}
	}
	p.log.earlier = nil
	p.log.restored.Store(true)
}

// strikeOut reads the blocks that have come since the log was written. A payment that one of them failed may be valid
// again by now, but its wallet has been told, and may have paid another way. The state does not show such a failure,
// so a block that the node lacks strikes out everything. None of that has had a yes.
func (p *Pool) strikeOut() {
	l, last := p.log.earlier, p.Height()
	if l.height == 0 { // an older version wrote the log
		l.height = last
	}
	for l.height < last && len(l.waiting) > 0 {
		l.height++
		if txs, held := l.history.Txs(l.height); !held {
			clear(l.waiting)
		} else if slices.ContainsFunc(txs, func(tx cmttypes.Tx) bool { return l.waiting[IDOf(tx)] }) {
			p.strikeOutOf(txs, l.history.Results(l.height))
		}
	}
}

// strikeOutOf spares what failed only for its place in a block, as far as the results show that.
func (p *Pool) strikeOutOf(txs cmttypes.Txs, results []*abci.ExecTxResult) {
	waiting, stopped := p.log.earlier.waiting, map[string]bool{} // the accounts with a failure of their own
	for i, tx := range txs {
		id := IDOf(tx)
		if waiting[id] && i < len(results) && results[i].IsErr() {
			claims := p.ledger.claimsIn(tx)
			followsAFailure := slices.ContainsFunc(claims, func(c claim) bool { return stopped[c.account] })
			if hadNoGasLeft(results[i]) || hadWrongSequence(results[i]) && !followsAFailure {
				continue
			}
			for _, c := range claims {
				stopped[c.account] = true
			}
		}
		delete(waiting, id)
	}
}
