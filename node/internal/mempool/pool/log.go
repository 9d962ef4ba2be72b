package pool

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/wait"
)

const (
	// syncRest is the time between two syncs. No yes waits for one.
	syncRest = time.Second
	// staleBytes is how much of what no longer waits is never worth a rewrite.
	staleBytes = 1 << 20
)

// These begin the records that are no transactions. No protobuf message begins so.
const (
	// tombstone is followed by the ID of a transaction that was dropped.
	tombstone = "\x00"
	// upTo is followed by a height. All that blocks up to there had dropped has its tombstone.
	upTo = "\x01"
)

// txLog is a copy of the pool on disk, in order of arrival, since all who hold a transaction may be
// killed at the same moment. It needs no checksums: each transaction is signed, and is checked again.
type txLog struct {
	path     string
	restored atomic.Bool

	unwritten []*entry // under the pool's lock

	// Only the log's keeper uses these.
	earlier *leftovers // until they are restored
	file    *os.File   // nil until it is rewritten, since nothing after a torn record can be read
	size    int
	height  int64 // the last in the file
}

// OpenLog makes the pool, which must not be in use yet, keep its transactions in a file.
func (p *Pool) OpenLog(path string, history History) {
	var left mempoolproto.Txs
	if content, err := os.ReadFile(path); err == nil {
		_ = left.Unmarshal(content) // what came before any damage is still of use
	}
	p.log = &txLog{path: path, earlier: leftoversIn(left.Txs, history)}
}

// Restored reports whether the pool has taken back what it held before the node was started.
func (p *Pool) Restored() bool { return p.log == nil || p.log.restored.Load() }

func (l *txLog) note(e *entry) {
	if l != nil && e.class != heartbeats {
		l.unwritten = append(l.unwritten, e)
	}
}

// KeepLog restores the pool from its log once the node is at the tip, and then writes the log until ctx ends.
func (r *Reactor) KeepLog(ctx context.Context, failed func(error)) {
	for !r.gossip.Ready() {
		r.pool.strikeOut() // before those blocks are pruned
		if !wait.Sleep(ctx, idlePoll) {
			return
		}
	}
	if !r.pool.restore(ctx) {
		return
	}
	defer r.pool.log.close()
	for failing := false; ; {
		stopping := ctx.Err() != nil
		err := r.pool.writeLog()
		if err != nil && !failing {
			failed(err)
		}
		if failing = err != nil; stopping {
			return
		}
		wait.Sleep(ctx, syncRest)
	}
}

// writeLog puts all that waits on the disk, after a tombstone for each that was dropped: a start must not revive it, or give
// it the sequence of one that was sent since. It leaves out all that has gone once that is half of the file.
func (p *Pool) writeLog() error {
	l := p.log
	p.mu.Lock()
	entries, dropped := slices.DeleteFunc(l.unwritten, func(e *entry) bool { return e.gone }), p.queue.dropped
	l.unwritten, p.queue.dropped = nil, nil
	height := p.Height()
	p.mu.Unlock()
	if _, held := p.Size(); l.file == nil || l.size > 2*held+staleBytes {
		return l.rewrite(height, p.entries())
	}
	return l.append(dropped, height, entries)
}

func (l *txLog) rewrite(height int64, entries []*entry) (err error) {
	l.close()
	if l.file, err = os.OpenFile(l.path+".new", os.O_CREATE|os.O_WRONLY|os.O_TRUNC, 0o600); err != nil {
		return err
	}
	if err := l.append(nil, height, entries); err != nil {
		return err
	}
	if err = errors.Join(os.Rename(l.file.Name(), l.path), durable.Sync(filepath.Dir(l.path))); err != nil {
		l.close()
	}
	return err
}

func (l *txLog) append(dropped []ID, height int64, entries []*entry) error {
	if len(dropped)+len(entries) == 0 && (height == l.height || l.size == 0) {
		return nil
	}
	var records mempoolproto.Txs // several of which, end to end, read as one
	for _, id := range dropped {
		records.Txs, l.size = append(records.Txs, append([]byte(tombstone), id[:]...)), l.size+len(id)
	}
	if height != l.height {
		record := binary.AppendVarint([]byte(upTo), height)
		records.Txs, l.size, l.height = append(records.Txs, record), l.size+len(record), height
	}
	for _, e := range entries {
		records.Txs, l.size = append(records.Txs, e.tx), l.size+len(e.tx)
	}
	content, err := records.Marshal()
	if err == nil {
		_, err = l.file.Write(content)
	}
	if err = errors.Join(err, l.file.Sync()); err != nil {
		l.close()
	}
	return err
}

func (l *txLog) close() {
	if l.file != nil {
		_ = l.file.Close() // it has been synced, or has failed already
	}
	l.file, l.size, l.height = nil, 0, 0
}
