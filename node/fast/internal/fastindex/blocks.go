package fastindex

import (
	"sync"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	// The latest blocks are kept in memory up to these bounds. They are what wallets and relayers
	// ask about, and a fast chain may prune a block before a wallet has looked.
	recentBytes  = 128 << 20
	recentBlocks = 4096
	// loadedBlocks lets several relayers work through a backlog, each at its own height.
	loadedBlocks = 8
)

// Chain is a node's stored blocks.
type Chain interface {
	// Executed is the last block that the node has executed. It is read once, at the start.
	Executed() int64
	// Base is the oldest that it holds, or 0.
	Base() int64
	// Load returns nil results if either is missing, or cannot be read.
	Load(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock)
}

// block is a block's transactions, and what came of them.
type block struct {
	height int64
	txs    [][]byte
	// whole is replaced by packed, which is a quarter of the size and has nothing for the collector to follow.
	whole  atomic.Pointer[abci.ResponseFinalizeBlock]
	packed [][]byte // each result, and then the block's own events as one more
	size   int      // under the lock of blocks
}

// result returns the block's own events as the one after its last transaction's.
func (b *block) result(i int) *abci.ExecTxResult {
	switch whole := b.whole.Load(); {
	case whole == nil:
		result := &abci.ExecTxResult{}
		_ = result.Unmarshal(b.packed[i]) // it has never left this process
		return result
	case i < len(b.txs):
		return whole.TxResults[i]
	default:
		return &abci.ExecTxResult{Events: whole.Events}
	}
}

// pack returns the block's size.
func (b *block) pack() (size int) {
	for i := range len(b.txs) + 1 {
		packed, _ := b.result(i).Marshal() // cannot fail
		b.packed, size = append(b.packed, packed), size+len(packed)
	}
	for _, tx := range b.txs {
		size += len(tx)
	}
	b.whole.Store(nil)
	return size
}

// blocks are the chain's, with the latest at hand.
type blocks struct {
	chain Chain

	mu       sync.Mutex
	executed int64
	recent   []*block // consecutive
	size     int
	loaded   *lru.Cache[int64, func() *block] // from the disk, each by the first to ask
}

func newBlocks(chain Chain) *blocks {
	loaded, _ := lru.New[int64, func() *block](loadedBlocks) // fails only for a size of 0
	return &blocks{chain: chain, executed: chain.Executed(), loaded: loaded}
}

func (s *blocks) add(height int64, txs [][]byte, results *abci.ResponseFinalizeBlock) {
	const perResult = 1500 // roughly, once it is packed: or one full block would push out all the others
	b := &block{height: height, txs: txs}
	b.whole.Store(results)
	for _, tx := range txs {
		b.size += len(tx) + perResult
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if height != s.executed+1 {
		s.recent, s.size = nil, 0
	}
	s.executed, s.recent, s.size = height, append(s.recent, b), s.size+b.size
	for len(s.recent) > recentBlocks || s.size > recentBytes && len(s.recent) > 1 {
		s.size -= s.recent[0].size
		s.recent[0], s.recent = nil, s.recent[1:]
	}
}

// pack shrinks a block, if it is among the recent. Only one goroutine may call it.
func (s *blocks) pack(b *block) {
	if b.whole.Load() == nil {
		return
	}
	size := b.pack()
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.height >= s.recent[0].height {
		s.size, b.size = s.size+size-b.size, size
	}
}

func (s *blocks) held(height int64) *block {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.recent) > 0 && height >= s.recent[0].height && height <= s.executed {
		return s.recent[height-s.recent[0].height]
	}
	return nil
}

// get returns nil if the block is gone, or cannot be read.
func (s *blocks) get(height int64) *block {
	if b := s.held(height); b != nil {
		return b
	}
	load := sync.OnceValue(func() *block { return s.load(height) })
	if earlier, found, _ := s.loaded.PeekOrAdd(height, load); found {
		load = earlier
	}
	if load() == nil {
		s.loaded.Remove(height)
	}
	return load()
}

func (s *blocks) load(height int64) *block {
	txs, results := s.chain.Load(height)
	if results == nil || len(results.TxResults) != len(txs) {
		return nil
	}
	b := &block{height: height, txs: txs.ToSliceOfBytes()}
	b.whole.Store(results)
	b.pack()
	return b
}

func (s *blocks) last() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.executed
}

func (s *blocks) first() int64 {
	first := s.chain.Base()
	s.mu.Lock()
	defer s.mu.Unlock()
	if first == 0 {
		first = s.executed + 1
	}
	if len(s.recent) > 0 {
		first = min(first, s.recent[0].height)
	}
	return first
}
