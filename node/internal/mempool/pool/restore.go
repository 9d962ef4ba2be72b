package pool

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/txindex"
)

// History is the blocks that the node holds.
type History interface {
	Txs(height int64) (txs cmttypes.Txs, held bool)
	// Results returns nil if it lacks them.
	Results(height int64) []*abci.ExecTxResult
	// Ask says what others know of blocks that it lacks.
	Ask(ctx context.Context, txs cmttypes.Txs, skipped txindex.Span) map[cmttypes.TxKey]failures.Fate
}

// leftovers is what an earlier process left in the log.
type leftovers struct {
	txs     [][]byte
	waiting map[ID]bool  // those of txs that neither a tombstone nor a block has struck out
	height  int64        // the last block that is taken into account; 0 if the log names none
	skipped txindex.Span // the blocks up to there that the node lacks, and has yet to ask about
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

// restore returns false if ctx ends first. The file must then stay as it is.
func (p *Pool) restore(ctx context.Context) bool {
	for _, tx := range p.log.earlier.txs {
		p.strikeOut()
		for ; p.log.earlier.skipped.First > 0; p.strikeOut() {
			if p.askAboutSkipped(ctx); ctx.Err() != nil {
				return false
			}
		}
		if p.log.earlier.waiting[IDOf(tx)] {
			_ = p.hear(tx, inFull) // it may have gone bad meanwhile
		}
	}
	p.log.earlier = nil
	p.log.restored.Store(true)
	return true
}

// askAboutSkipped strikes out all that is not known to have been left waiting. None of that has had a yes.
func (p *Pool) askAboutSkipped(ctx context.Context) {
	l := p.log.earlier
	var unsure cmttypes.Txs
	for _, tx := range l.txs {
		if id := IDOf(tx); l.waiting[id] {
			if delete(l.waiting, id); !p.hasUsedSequence(tx) { // which spares the servers most of a busy node's log
				unsure = append(unsure, tx)
			}
		}
	}
	for key, fate := range l.history.Ask(ctx, unsure, l.skipped) {
		if fate == failures.LeftWaiting {
			l.waiting[ID(key)] = true
		}
	}
	l.skipped = txindex.Span{}
}

func (p *Pool) hasUsedSequence(tx []byte) bool {
	v := p.view.Load()
	return slices.ContainsFunc(p.ledger.claimsIn(tx), func(c claim) bool { return c.sequence < v.sequence(c.account) })
}

// strikeOut reads the blocks that have come since the log was written. A payment that one of them failed may be valid
// again by now, but its wallet has been told, and may have paid another way. The state does not show such a failure.
func (p *Pool) strikeOut() {
	l, last := p.log.earlier, p.Height()
	if l.height == 0 { // an older version wrote the log
		l.height = last
	}
	for l.height < last && len(l.waiting) > 0 {
		l.height++
		if txs, held := l.history.Txs(l.height); !held {
			l.skipped = txindex.Span{First: cmp.Or(l.skipped.First, l.height), Last: l.height}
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
