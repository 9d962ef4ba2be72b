package ready

import (
	"bytes"
	"context"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/x/changeover/types"
)

// Lane holds heartbeats beside CometBFT's mempool, which is first come, first served: a heartbeat would
// be turned away while that is full, and expire behind its backlog.
//
// It wraps the application, whose own CheckTx decides what enters. That admits one heartbeat for each
// validator that the chain is waiting to hear from, so the lane needs no bound of its own.
type Lane struct {
	abci.Application
	// Shared is set if the mempool holds the heartbeats too. Its own recheck then brings them back after a commit, and a second would refuse them.
	Shared bool

	// Whether the last block had heartbeats, and whether this node's last proposal left them out. Only consensus touches these.
	inLastBlock, satOut bool

	mu      sync.Mutex
	waiting []Entry // in the order of their serials
	serial  uint64
	news    chan struct{} // closed when the serial rises
}

// An Entry is a heartbeat, and its place among all that have entered a [Lane].
type Entry struct {
	Tx     cmttypes.Tx
	Serial uint64
}

// NewLane wraps an application that takes one call at a time, as under CometBFT's lock.
func NewLane(app abci.Application) *Lane { return &Lane{Application: app, news: make(chan struct{})} }

// CheckTx keeps a heartbeat that the application accepts.
func (l *Lane) CheckTx(ctx context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	res, err := l.Application.CheckTx(ctx, req)
	if err == nil && res.IsOK() && types.IsHeartbeatTx(req.Tx) {
		l.add(req.Tx)
	}
	return res, err
}

// Commit checks every heartbeat against the new state. Those that are still wanted count as new,
// and so go to every peer again: one that was full, or a block behind, has dropped them.
func (l *Lane) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	res, err := l.Application.Commit(ctx, req)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	waited := l.waiting
	l.waiting = nil
	l.mu.Unlock()
	if l.Shared {
		return res, nil
	}
	for _, e := range waited {
		if _, err := l.CheckTx(ctx, &abci.RequestCheckTx{Tx: e.Tx, Type: abci.CheckTxType_Recheck}); err != nil {
			return nil, err
		}
	}
	return res, nil
}

func (l *Lane) add(tx cmttypes.Tx) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.serial++
	l.waiting = append(l.waiting, Entry{tx, l.serial})
	close(l.news)
	l.news = make(chan struct{})
}

// Holds reports whether a heartbeat is waiting.
func (l *Lane) Holds(tx cmttypes.Tx) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.waiting, func(e Entry) bool { return bytes.Equal(e.Tx, tx) })
}

// Since returns what was added after a serial, and a channel that is closed when there is more.
func (l *Lane) Since(serial uint64) ([]Entry, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.waiting), func(e Entry) bool { return e.Serial <= serial }), l.news
}
