package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"cosmossdk.io/log"
	"github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/wait"
)

// The rpc_servers are asked about blocks that the node has skipped for so long, and so many questions at a time.
const askServersFor, askedAtOnce = 20 * time.Second, 16

// luggage is what a standard node's mempool held when the node restarted itself. Its clients have had their yes,
// and nobody stopped the node. It cannot be handed on instead, since a node that is cut off has no peer.
type luggage struct {
	// Height is a block after which all of Txs still waited.
	Height int64
	Txs    cmttypes.Txs
}

// A carrier takes luggage from one process to the next.
type carrier struct {
	path    string
	block   func(height int64) *cmttypes.Block // nil if the node lacks it
	servers []string
	log     log.Logger

	mu       sync.Mutex
	unpacked bool // the file has nothing more for the mempool
}

func (c *carrier) isUnpacked() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unpacked
}

// carryMempool comes just before the process replaces itself. A fast node has a log of its own.
func (n *node) carryMempool() {
	if f := n.following.Load(); f != nil {
		if m, standard := f.mempool.(*stockMempool); standard {
			m.pack()
		}
	}
}

// pack waits for no lock of CometBFT's or the application's: whoever met damaged data holds theirs for good.
func (m *stockMempool) pack() {
	m.leaving.Store(true)
	c := &m.carrier
	c.mu.Lock()
	defer c.mu.Unlock()
	// The mempool may have yet to let go of the last block's.
	held := luggage{m.host.LastBlock().Height - 1, slices.Collect(m.held)}
	if !c.unpacked || len(held.Txs) == 0 { // until then no client has had a yes of this process, and the file stands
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

// unpack waits until the node has caught up, and gives the mempool what the last process left, if anything.
func (m *stockMempool) unpack(ctx context.Context) {
	c := &m.carrier
	var left luggage
	text, err := os.ReadFile(c.path)
	if err == nil {
		err = json.Unmarshal(text, &left)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.log.Error("Cannot read the mempool that was carried over a restart", "err", err)
	}
	if len(left.Txs) > 0 && !m.takeBack(ctx, left) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unpacked, _ = true, os.Remove(c.path) // to read it again would do no harm
}

// takeBack leaves out what any block has had since, as the mempool would have: one that failed there may be valid again. It returns false if ctx ends.
func (m *stockMempool) takeBack(ctx context.Context, left luggage) bool {
	waiting, read, skipped := map[cmttypes.TxKey]bool{}, left.Height, false
	for _, tx := range left.Txs {
		waiting[tx.Key()] = true
	}
	strikeOut := func() {
		for ; read < m.host.LastBlock().Height && ctx.Err() == nil; read++ {
			block := m.carrier.block(read + 1)
			if block == nil {
				skipped = true
				continue
			}
			for _, tx := range block.Txs {
				delete(waiting, tx.Key())
			}
		}
	}
	for strikeOut(); m.host.AdmitTx() != nil; strikeOut() { // all the while, since blocks may be pruned
		if !wait.Sleep(ctx, lookEvery) {
			return false
		}
	}
	if skipped {
		for _, key := range m.carrier.seenInBlocks(ctx, left) {
			delete(waiting, key)
		}
	}
	for _, tx := range left.Txs {
		for strikeOut(); ctx.Err() == nil && waiting[tx.Key()] && m.findsNoRoom(tx); strikeOut() {
			wait.Sleep(ctx, 5*time.Millisecond)
		}
	}
	return ctx.Err() == nil
}

func (m *stockMempool) findsNoRoom(tx cmttypes.Tx) bool {
	defer m.admissionQueue.peer()()
	err := m.Mempool.CheckTx(tx, nil, mempool.TxInfo{})
	var full mempool.ErrMempoolIsFull
	return errors.As(err, &full) && full.NumTxs > 0 || errors.Is(err, mempool.ErrRecheckFull)
}

// seenInBlocks returns what any of the servers finds in a block since. No hash covers a server's index, but nobody else can say.
func (c *carrier) seenInBlocks(ctx context.Context, left luggage) (seen []cmttypes.TxKey) {
	ctx, cancel := context.WithTimeout(ctx, askServersFor)
	defer cancel()
	var mu sync.Mutex
	var servers sync.WaitGroup
	for _, address := range c.servers {
		server, err := admit.Dial(address)
		if err != nil {
			continue
		}
		servers.Go(func() {
			var questions errgroup.Group
			questions.SetLimit(askedAtOnce)
			for _, tx := range left.Txs {
				questions.Go(func() error {
					if found, err := server.Tx(ctx, tx.Hash(), false); err == nil && found.Height > left.Height || err != nil && heightOfRepeat(err) > left.Height {
						mu.Lock()
						defer mu.Unlock()
						seen = append(seen, tx.Key())
					}
					return nil
				})
			}
			_ = questions.Wait()
		})
	}
	servers.Wait()
	return seen
}
