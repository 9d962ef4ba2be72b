package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/cosmos/evm/rpc/stream"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
)

// This file is for changeover. cosmos/evm keeps the latest logs, heads and pending hashes in three rings.
// It moves a reader that has fallen out of one to the oldest part, and tells nobody.

var errFallenBehind = errors.New("fallen behind: the node no longer has the next events, so start again, and look up those in between")

// rings makes cosmos/evm's rings at their first use, which its own methods cannot do for two callers at once.
type rings struct {
	mu     sync.Mutex
	events *stream.RPCStream
}

func (r *rings) logs() *stream.Stream[*ethtypes.Log] {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.events.LogStream()
}

func (r *rings) heads() *stream.Stream[stream.RPCHeader] {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.events.HeaderStream()
}

func (r *rings) hashes() *stream.Stream[common.Hash] { return r.events.PendingTxStream() }

// endOf is the offset of what comes next.
func endOf[V any](ring *stream.Stream[V]) int {
	_, end := ring.ReadNonBlocking(-1)
	return end
}

// skips reports whether a read from one offset, which has ended at another, began too late.
func skips[V any](from int, items []V, to int) bool { return len(items) > 0 && to-len(items) != from }

// A bookmark is no later than where cosmos/evm reads a filter next.
type bookmark interface {
	// atEnd returns one for all that comes from now on.
	atEnd() bookmark
	isLost() bool
}

type place[V any] struct {
	ring   *stream.Stream[V]
	offset int
}

func placeAtEnd[V any](ring *stream.Stream[V]) bookmark { return place[V]{ring, endOf(ring)} }

func (p place[V]) atEnd() bookmark { return placeAtEnd(p.ring) }

func (p place[V]) isLost() bool {
	items, to := p.ring.ReadNonBlocking(p.offset)
	return skips(p.offset, items, to)
}

// filters is a service of the JSON-RPC server. It ends a filter that would skip something.
type filters struct {
	stock *ethrpc.Client
	rings *rings
	marks *lru.Cache[ethrpc.ID, bookmark]
}

func newFilters(stock *ethrpc.Client, rings *rings) filters {
	const mostFilters = 1 << 16
	return filters{stock, rings, lru.NewCache[ethrpc.ID, bookmark](mostFilters)}
}

func (f filters) NewFilter(ctx context.Context, criteria json.RawMessage) (ethrpc.ID, error) {
	return f.install(ctx, placeAtEnd(f.rings.logs()), "eth_newFilter", criteria)
}

func (f filters) NewBlockFilter(ctx context.Context) (ethrpc.ID, error) {
	return f.install(ctx, placeAtEnd(f.rings.heads()), "eth_newBlockFilter")
}

func (f filters) NewPendingTransactionFilter(ctx context.Context) (ethrpc.ID, error) {
	return f.install(ctx, placeAtEnd(f.rings.hashes()), "eth_newPendingTransactionFilter")
}

func (f filters) install(ctx context.Context, mark bookmark, method string, args ...any) (id ethrpc.ID, err error) {
	if err = f.stock.CallContext(ctx, &id, method, args...); err == nil {
		f.marks.Add(id, mark)
	}
	return id, err
}

// GetFilterChanges looks at the ring after cosmos/evm has, since that may turn during the call.
func (f filters) GetFilterChanges(ctx context.Context, id ethrpc.ID) (changes json.RawMessage, _ error) {
	mark, known := f.marks.Get(id)
	if !known {
		return nil, fmt.Errorf("filter %s not found", id)
	}
	next := mark.atEnd()
	if err := f.stock.CallContext(ctx, &changes, "eth_getFilterChanges", id); err != nil {
		return nil, err
	}
	if mark.isLost() {
		f.marks.Remove(id)
		_ = f.stock.CallContext(ctx, nil, "eth_uninstallFilter", id) // or else it expires
		return nil, errFallenBehind
	}
	f.marks.Add(id, next)
	return changes, nil
}
