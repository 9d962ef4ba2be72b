package node

import (
	"context"
	"slices"
	"sync"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/internal/wait"
)

const (
	// The peers' transactions get as long a turn as they waited for it, within these bounds. Any
	// longer would starve a busy account, whose transactions come one at a time. Any shorter, and
	// a crowd of clients would keep out of this node's proposals what all the others hold.
	shortestTurn, longestTurn = 4 * time.Millisecond, 200 * time.Millisecond

	gossipPause = 50 * time.Millisecond
	// maxTellers bounds the peers remembered as having sent one transaction, and so not sent it back.
	maxTellers = 64
	// spareBlocks is how many blocks may save a transaction before a node that is sparing itself checks it.
	spareBlocks = 2
)

// gossip is CometBFT's mempool reactor, with a queue between receiving and checking.
//
// A peer's messages are read one after another. If each transaction were checked as it is read,
// the proposal and the votes behind a backlog would come too late, rounds would fail, and the
// backlog would grow. And one that a block saves while it waits here is never checked at all.
type gossip struct {
	*mempool.Reactor
	in     *intake
	limits *cmtconfig.MempoolConfig // bound the queue too
	height func() int64
	rung   chan struct{} // holds a token if something has come since it was last read

	mu     sync.Mutex
	queue  []*rumour
	queued map[cmttypes.TxKey]*rumour
	bytes  int64
}

// rumour is a transaction that has yet to be checked.
type rumour struct {
	tx     cmttypes.Tx
	key    cmttypes.TxKey
	from   []p2p.Peer
	height int64 // the node's, when it came
}

func newGossip(stock *mempool.Reactor, in *intake, limits *cmtconfig.MempoolConfig, height func() int64) *gossip {
	return &gossip{
		Reactor: stock, in: in, limits: limits, height: height,
		rung: make(chan struct{}, 1), queued: map[cmttypes.TxKey]*rumour{},
	}
}

// Receive never waits for the application.
func (g *gossip) Receive(e p2p.Envelope) {
	if message, ok := e.Message.(*mempoolproto.Txs); ok {
		g.hear(message.Txs, e.Src)
	} else {
		g.Reactor.Receive(e)
	}
}

// hear drops what it has no room for, as a full mempool would. Peers offer that again.
func (g *gossip) hear(txs [][]byte, from p2p.Peer) {
	height := g.height()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, tx := range cmttypes.ToTxs(txs) {
		key := tx.Key()
		if known := g.queued[key]; known != nil {
			if len(known.from) < maxTellers && !slices.Contains(known.from, from) {
				known.from = append(known.from, from)
			}
		} else if len(g.queue) < g.limits.Size && g.bytes+int64(len(tx)) <= g.limits.MaxTxsBytes {
			g.queued[key] = &rumour{tx, key, []p2p.Peer{from}, height}
			g.queue, g.bytes = append(g.queue, g.queued[key]), g.bytes+int64(len(tx))
		}
	}
	select {
	case g.rung <- struct{}{}:
	default:
	}
}

// run checks, in order, whatever came at or below the height that due gives.
func (g *gossip) run(ctx context.Context, due func() int64) {
	for ctx.Err() == nil {
		if oldest, some := g.oldest(); !some {
			select {
			case <-g.rung:
			case <-ctx.Done():
			}
		} else if height := due(); oldest > height {
			wait.Sleep(ctx, gossipPause)
		} else {
			g.checkSome(height)
		}
	}
}

// oldest is the height at which the first in the queue came.
func (g *gossip) oldest() (height int64, some bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.queue) == 0 {
		return 0, false
	}
	return g.queue[0].height, true
}

// checkSome takes one turn at the intake.
func (g *gossip) checkSome(due int64) {
	asked := time.Now()
	g.in.turn.Lock()
	defer g.in.turn.Unlock()
	end := time.Now().Add(min(max(time.Since(asked), shortestTurn), longestTurn))
	for r := g.next(due); r != nil; r = g.next(due) {
		if g.check(r); time.Now().After(end) {
			return
		}
	}
}

// check has the stock reactor receive a transaction from each peer that sent it. Once it is in the
// mempool, that only notes who has it. A refused one would be checked again each time.
func (g *gossip) check(r *rumour) {
	message, before := &mempoolproto.Txs{Txs: [][]byte{r.tx}}, g.in.Size()
	for _, peer := range r.from {
		g.Reactor.Receive(p2p.Envelope{Src: peer, ChannelID: mempool.MempoolChannel, Message: message})
		if g.in.Size() <= before {
			return
		}
	}
}

func (g *gossip) next(due int64) *rumour {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.queue) == 0 || g.queue[0].height > due {
		return nil
	}
	r := g.queue[0]
	g.queue[0], g.queue, g.bytes = nil, g.queue[1:], g.bytes-int64(len(r.tx))
	delete(g.queued, r.key)
	return r
}

// gossipDue says which of the peers' transactions are worth checking now: those that came at or
// below the height returned. A check costs about half of what executing the transaction does.
func (f *follower) gossipDue() int64 {
	view := f.view()
	switch {
	case view.Behind(): // the blocks that it lacks hold many of them, and the predecessors of others
		return -1
	case view.Slow() && !f.mayPropose():
		return view.Height - spareBlocks
	default:
		return view.Height
	}
}

// mayPropose reports whether the node validates the next block, or the one after.
func (f *follower) mayPropose() bool {
	state, address := f.env.ConsensusState.GetState(), f.env.PubKey.Address()
	return state.Validators.HasAddress(address) || state.NextValidators.HasAddress(address)
}
