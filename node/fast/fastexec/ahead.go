package fastexec

import (
	"runtime"
	"sync"
	"sync/atomic"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// readAhead decodes a block's transactions and checks their signatures, ahead of their execution.
//
// What it decodes serves one execution of one block and nothing else, since a handler may change
// the message that it is given.
type readAhead struct {
	decode     sdk.TxDecoder
	signatures *signatures
	block      atomic.Pointer[map[*byte]*slot] // by the address of each transaction's bytes
}

// slot is filled by a worker, or by the executing thread if that comes first.
type slot struct {
	bytes []byte
	once  sync.Once
	tx    sdk.Tx // nil if it could not be decoded
}

func (r *readAhead) start(ctx sdk.Context, store storetypes.CommitMultiStore, txs [][]byte) {
	slots, block := make([]slot, len(txs)), make(map[*byte]*slot, len(txs))
	for i, tx := range txs {
		if slots[i].bytes = tx; len(tx) > 0 {
			block[&tx[0]] = &slots[i]
		}
	}
	r.block.Store(&block)

	committed := store.LastCommitID().Version
	if committed == 0 {
		return
	}
	var taken atomic.Int64
	for range min(runtime.GOMAXPROCS(0)-1, maxWorkers, len(txs)/txsPerWorker) {
		view, err := store.CacheMultiStoreWithVersion(committed)
		if err != nil {
			return
		}
		go func(ctx sdk.Context) {
			for i := taken.Add(1) - 1; i < int64(len(slots)); i = taken.Add(1) - 1 {
				slots[i].once.Do(func() { r.prepare(ctx, &slots[i]) })
			}
		}(ctx.WithMultiStore(view))
	}
}

const (
	maxWorkers   = 3 // keep ahead of the executing thread even if no signature is known
	txsPerWorker = 4
)

func (r *readAhead) prepare(ctx sdk.Context, s *slot) {
	defer func() { _ = recover() }() // the executing thread will decode it again, and meet the same
	if tx, err := r.decode(s.bytes); err == nil {
		r.signatures.vouch(ctx.WithTxBytes(s.bytes), tx)
		s.tx = tx
	}
}

// take is the application's decoder.
func (r *readAhead) take(bytes []byte) (sdk.Tx, error) {
	if block := r.block.Load(); block != nil && len(bytes) > 0 {
		if s := (*block)[&bytes[0]]; s != nil && len(s.bytes) == len(bytes) {
			s.once.Do(func() { s.tx, _ = r.decode(bytes) })
			if s.tx != nil {
				return s.tx, nil
			}
		}
	}
	return r.decode(bytes)
}
