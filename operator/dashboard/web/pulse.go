package web

import (
	"context"
	"maps"
	"slices"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/overview"
	"example.org/changeover/x/changeover/types"
)

// A pulse is a chain's blocks and its mempool, as anyone can see them.
type pulse struct {
	chain  *ibcclient.Chain
	last   block
	queued map[cmttypes.TxKey]time.Time // when each was first seen
}

type block struct {
	height int64
	time   time.Time
	gap    time.Duration // since the one before; zero if that was not seen
	txs    int
}

// blocksUpTo returns the blocks that are new, as far as they can be had.
func (p *pulse) blocksUpTo(ctx context.Context, tip int64) (blocks []block) {
	const lookBack, page = 100, 20 // CometBFT gives no more than a page at once
	for from := max(p.last.height+1, tip-lookBack); from <= tip; from += page {
		info, err := ibcclient.Call(ctx, p.chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultBlockchainInfo, error) {
			return rpc.BlockchainInfo(ctx, from, min(tip, from+page-1))
		})
		if err != nil {
			continue // they may be pruned
		}
		for _, meta := range slices.Backward(info.BlockMetas) {
			if meta == nil || meta.Header.Height > tip {
				continue
			}
			next := block{height: meta.Header.Height, time: meta.Header.Time, txs: meta.NumTxs}
			if next.height == p.last.height+1 && p.last.height > 1 { // the first block bears the time of genesis
				next.gap = next.time.Sub(p.last.time)
			}
			blocks, p.last = append(blocks, next), next
		}
	}
	return blocks
}

// waits watches the head of the mempool. Whatever was there last time has waited until now, or nearly.
func (p *pulse) waits(ctx context.Context) (typical, slowest time.Duration, paid bool) {
	head, err := ibcclient.Call(ctx, p.chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultUnconfirmedTxs, error) {
		return rpc.UnconfirmedTxs(ctx, new(30))
	})
	if err != nil {
		p.queued = nil
		return 0, 0, false
	}
	now, before := time.Now(), p.queued
	p.queued = map[cmttypes.TxKey]time.Time{}
	for _, tx := range head.Txs {
		if nobodyWaits := types.IsHeartbeatTx(tx) || types.LeaseClaimIn(tx) != nil; nobodyWaits {
			continue
		}
		p.queued[tx.Key()] = now
		if first, seen := before[tx.Key()]; seen {
			p.queued[tx.Key()] = first
		}
	}
	if len(before) == 0 {
		return 0, 0, false
	}
	arrivals := slices.SortedFunc(maps.Values(before), time.Time.Compare)
	return now.Sub(arrivals[len(arrivals)/2]), now.Sub(arrivals[0]), true
}

// record adds what a glance and the blocks since the last one have shown.
func (plots *Plots) record(p *overview.Picture, blocks []block) {
	signing := p.Signing()
	plots.Signing.Add(p.Taken, 100*signing.Share(signing.Present))
	if p.Gate != nil || p.Phase.Swapped() {
		plots.Ready.Add(p.Taken, 100*p.New.Share(p.New.Present))
	}
	if p.Plan != nil {
		plots.mark(Approval(p.Plan.Approved))
	}
	var txs int
	var elapsed time.Duration
	for _, b := range blocks {
		if b.gap > 0 {
			plots.Gap.Add(b.time, b.gap.Seconds())
			txs, elapsed = txs+b.txs, elapsed+b.gap
		}
		if elapsed >= glanceEvery/2 { // very short blocks are taken together
			plots.Rate.Add(b.time, float64(txs)/elapsed.Seconds())
			txs, elapsed = 0, 0
		}
		if slices.Contains(p.Handoffs, b.height) {
			plots.mark(Handoff(b.height, b.time))
		}
	}
}

func (plots *Plots) mark(mark Mark) {
	if !slices.Contains(plots.Marks, mark) {
		plots.Marks = append(plots.Marks, mark)
	}
}
