package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/txindex"
)

// luggage is what a standard node's mempool held when its process ended. Its clients have had their yes, and it cannot
// always be handed on: a node that is cut off has no peer, and peers doubt one that has halted.
type luggage struct {
	// Height is a block after which all of Txs still waited.
	Height int64
	Txs    cmttypes.Txs
	// Stopped is set unless the node restarted itself. Its clients have then been told to send again, and another node may since
	// have refused one for good. A stop may lose a yes, so such luggage is good only while the chain has taken nothing else,
	// and of each account's only the first: the others are refused by any node that lacks it.
	Stopped bool
}

// A carrier takes luggage from one process to the next.
type carrier struct {
	path     string
	block    func(height int64) *cmttypes.Block // nil if the node lacks it
	ask      func(context.Context, cmttypes.Txs, txindex.Span) map[cmttypes.TxKey]failures.Fate
	claimsOf func(tx []byte) (claims []claim, signed bool)
	log      log.Logger

	mu       sync.Mutex
	unpacked bool // the file has nothing more for the mempool
}

func newCarrier(h *home.Home, host seam.Host) carrier {
	return carrier{path: h.Data.Path(datadir.CarriedTxs), block: host.Env.BlockStore.LoadBlock, ask: host.AskServers, claimsOf: func(tx []byte) ([]claim, bool) { return claimsOf(h, tx) }, log: h.Log}
}

// takeCarried is [seam.Host.TakeCarried].
func (f *follower) takeCarried(ctx context.Context, offer func(cmttypes.Tx) error) {
	host := f.host()
	c := newCarrier(f.Home, host)
	c.unpack(ctx, host, offer)
}

func (c *carrier) isUnpacked() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unpacked
}

// carryMempool comes as a stop begins, and just before the process ends or replaces itself. A fast node has a log of its own.
func (n *node) carryMempool(stopped bool) {
	if f := n.following.Load(); f != nil {
		if m, standard := f.mempool.(*stockMempool); standard {
			m.pack(stopped)
		}
	}
}

// pack waits for no lock of CometBFT's or the application's: whoever met damaged data holds theirs for good.
func (m *stockMempool) pack(stopped bool) {
	m.leaving.Store(true)
	c := &m.carrier
	c.mu.Lock()
	defer c.mu.Unlock()
	// The mempool may have yet to let go of the last block's.
	held := luggage{m.host.LastBlock().Height - 1, slices.Collect(m.held), stopped}
	if !c.unpacked { // until then no client has had a yes of this process, and the file stands
		return
	}
	if len(held.Txs) == 0 {
		_ = os.Remove(c.path) // what was packed as the stop began has been handed on
		return
	}
	text, err := json.Marshal(held)
	if err == nil {
		err = durable.WriteFile(c.path, text)
	}
	if err != nil {
		c.log.Error("Cannot carry the mempool over the restart", "txs", len(held.Txs), "err", err)
	}
}

func (m *stockMempool) unpack(ctx context.Context) { m.carrier.unpack(ctx, m.host, m.offerCarried) }

// unpack waits until the node has caught up, and gives the mempool what the last process left, if anything.
func (c *carrier) unpack(ctx context.Context, host seam.Host, offer func(cmttypes.Tx) error) {
	var left luggage
	text, err := os.ReadFile(c.path)
	if err == nil {
		err = json.Unmarshal(text, &left)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Error("Cannot read the mempool that was carried over a restart", "err", err)
	}
	if len(left.Txs) > 0 && !c.takeBack(ctx, host, left, offer) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unpacked, _ = true, os.Remove(c.path) // to read it again would do no harm
}

// takeBack leaves out what any block has had since, as the mempool would have: one that failed there may be valid again. It returns false if ctx ends.
func (c *carrier) takeBack(ctx context.Context, host seam.Host, left luggage, offer func(cmttypes.Tx) error) bool {
	waiting, read, skipped := map[cmttypes.TxKey]bool{}, left.Height, txindex.Span{}
	for _, tx := range left.Txs {
		waiting[tx.Key()] = true
	}
	packed := maps.Clone(waiting)
	if left.Stopped {
		for _, tx := range c.successors(left.Txs) {
			delete(waiting, tx.Key())
		}
	}
	isNews := func(tx cmttypes.Tx) bool { return !packed[tx.Key()] }
	strikeOut := func() {
		for ; read < host.LastBlock().Height && len(waiting) > 0 && ctx.Err() == nil; read++ {
			block := c.block(read + 1)
			if left.Stopped && read > left.Height && (block == nil || slices.ContainsFunc(block.Txs, isNews)) {
				clear(waiting)
				return
			}
			if block == nil {
				skipped = txindex.Span{First: cmp.Or(skipped.First, read+1), Last: read + 1}
				continue
			}
			for _, tx := range block.Txs {
				delete(waiting, tx.Key())
			}
		}
	}
	for strikeOut(); host.AdmitTx() != nil; strikeOut() { // all the while, since blocks may be pruned
		if !wait.Sleep(ctx, lookEvery) {
			return false
		}
	}
	if skipped.First > 0 && len(waiting) > 0 {
		unsure := slices.DeleteFunc(slices.Clone(left.Txs), func(tx cmttypes.Tx) bool { return !waiting[tx.Key()] })
		fates := c.ask(ctx, unsure, skipped)
		maps.DeleteFunc(waiting, func(key cmttypes.TxKey, _ bool) bool {
			return fates[key] == failures.Included || fates[key] == failures.Unknown && left.Stopped
		})
	}
	for _, tx := range left.Txs {
		for strikeOut(); ctx.Err() == nil && waiting[tx.Key()] && lacksRoom(offer(tx)); strikeOut() {
			wait.Sleep(ctx, 5*time.Millisecond)
		}
	}
	return ctx.Err() == nil
}

// successors returns those that come after another of one of their signers.
func (c *carrier) successors(txs cmttypes.Txs) (later cmttypes.Txs) {
	met := map[string]bool{}
	for _, tx := range txs {
		claims, _ := c.claimsOf(tx)
		if slices.ContainsFunc(claims, func(made claim) bool { return met[string(made.account)] }) {
			later = append(later, tx)
		}
		for _, made := range claims {
			met[string(made.account)] = true
		}
	}
	return later
}

func (m *stockMempool) offerCarried(tx cmttypes.Tx) error {
	if m.admitted.has(tx.Key()) {
		return nil
	}
	defer m.admissionQueue.peer()()
	defer func() { _ = recover() }() // CometBFT panics if CheckTx returns an error, as an upgraded application's may, and every start would
	return m.Mempool.CheckTx(tx, nil, mempool.TxInfo{})
}

func lacksRoom(err error) bool {
	var full mempool.ErrMempoolIsFull
	return errors.As(err, &full) && full.NumTxs > 0 || errors.Is(err, mempool.ErrRecheckFull)
}
