package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/events"
)

const (
	// pollInterval matters only while the subscription is down or comes from a slower node.
	pollInterval  = 200 * time.Millisecond
	retryInterval = 20 * time.Millisecond
	// eagerInterval is for a block that has been announced, and that the node does not serve yet.
	eagerInterval = 10 * time.Millisecond
	readWindow    = 32 // blocks
)

// A source is where blocks are read.
type source struct {
	endpoint
	deliver func() error // takes as long as the news of a block does from there to the wallets
}

// follow reads every block from the tip onwards, looking for the client's payments.
//
// One reader serves all the wallets. It stands beside the gateway's primary, as a public endpoint's indexer would, and what
// it finds crosses the network once, as an event does to a subscriber. If that node fails it, it asks through the gateway.
func (c *chain) follow(ctx context.Context) {
	defer c.advance(position{height: -1}) // which wakes every wallet, so that none need watch ctx
	var announced atomic.Int64
	news := make(chan struct{}, 1)
	go c.keepRoads(ctx, news)
	go c.keepScouting(ctx)
	go func() {
		for ok := true; ok; ok = wait.Sleep(ctx, retryInterval) {
			if primary := c.roads.primary(); primary != nil && !errors.Is(c.subscribe(primary, &announced, news), errReplaced) {
				wait.Sleep(primary.term, pollInterval)
			}
		}
	}()
	for ctx.Err() == nil {
		interval, err := pollInterval, errOutOfService
		if primary := c.roads.primary(); primary != nil {
			err = c.readNewBlocks(primary.term, source{primary.blocks, primary.back})
		}
		if err != nil {
			err = c.readNewBlocks(ctx, source{c.endpoint, ctx.Err})
		}
		if err != nil {
			slog.Debug("cannot read blocks", "chain", c.ID, "error", err)
		} else if seen, _ := c.position(); seen.height < announced.Load() {
			interval = eagerInterval
		}
		select {
		case <-news:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

var errReplaced = errors.New("the gateway has another primary")

// subscribe announces the heights of the primary's new blocks, for as long as it is the primary.
func (c *chain) subscribe(primary *road, announced *atomic.Int64, news chan<- struct{}) error {
	return events.Listen(primary.term, c.Nodes[primary.node], func(event events.Event) error {
		announced.Store(event.Header.Height)
		if wait.Ring(news); c.roads.primary() != primary {
			return errReplaced
		}
		return nil
	}, cmttypes.EventNewBlockHeader)
}

func (c *chain) readNewBlocks(ctx context.Context, at source) error {
	tip, err := at.locate(ctx)
	if err != nil {
		return err
	}
	seen, _ := c.position()
	if seen.node == "" {
		c.scout(tip.node) // the busiest wallets start at once, and may never choose again
	}
	if seen.node == "" || seen.height == tip.height { // nothing is sent before the first position
		c.advance(tip)
		return nil
	}
	for from := seen.height + 1; from <= tip.height; from += readWindow {
		upTo := min(from+readWindow-1, tip.height)
		err := c.readBlocks(ctx, at, from, position{tip.node, upTo})
		if askedAround := at.node == ""; err != nil && askedAround && strings.Contains(err.Error(), "lowest height is") {
			slog.Warn("blocks were pruned before they were read", "chain", c.ID, "height", from)
			if err = c.lookUpAwaited(ctx); err == nil {
				c.advance(tip)
			}
			return err
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readBlocks fetches blocks all at once, or a node that takes longer to answer than the chain takes
// to make a block would leave the client ever further behind. It deals with them in order.
func (c *chain) readBlocks(ctx context.Context, at source, from int64, upTo position) error {
	type fetched struct {
		found   []inclusion
		arrived time.Time
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var blocks []chan fetched
	for height := from; height <= upTo.height; height++ {
		block := make(chan fetched, 1)
		blocks = append(blocks, block)
		go func() {
			found, err := c.searchBlock(ctx, at.endpoint, height)
			if err == nil {
				err = at.deliver()
			}
			block <- fetched{found, time.Now(), err}
		}()
	}
	var arrived time.Time // the block, and all before it
	for i, arriving := range blocks {
		block := <-arriving
		if block.err != nil {
			return block.err
		}
		if block.arrived.After(arrived) {
			arrived = block.arrived
		}
		for _, found := range block.found {
			if found.tx.payment.savedAt.Load() == 0 {
				c.included(found.tx, found.in, found.result, arrived)
			}
		}
		c.advance(position{upTo.node, from + int64(i)})
	}
	return nil
}

// inclusion is an awaited transaction in a block.
type inclusion struct {
	tx     *signing
	index  int
	in     position
	result result
}

// searchBlock asks for a block's results only if it holds an awaited payment.
func (c *chain) searchBlock(ctx context.Context, from endpoint, height int64) (found []inclusion, err error) {
	at := params{"height": strconv.FormatInt(height, 10)}
	var block struct {
		Block *struct{ Data struct{ Txs [][]byte } }
	}
	node, err := from.call(ctx, "block", at, &block)
	if err != nil {
		return nil, err
	}
	if block.Block == nil {
		return nil, fmt.Errorf("%s has no block %d", node, height)
	}
	txs := block.Block.Data.Txs
	for i, tx := range txs {
		if s := c.awaiting(record.HashOf(tx)); s != nil {
			found = append(found, inclusion{tx: s, index: i, in: position{node, height}})
		}
	}
	if len(found) == 0 {
		return nil, nil
	}
	var results struct {
		Txs []result `json:"txs_results"`
	}
	_, err = from.borrow(ctx, "block_results", at, &results, func() error {
		if len(results.Txs) != len(txs) {
			return fmt.Errorf("block %d has %d transactions but %d results", height, len(txs), len(results.Txs))
		}
		for i := range found {
			r := results.Txs[found[i].index]
			r.Codespace, r.Log = strings.Clone(r.Codespace), strings.Clone(r.Log)
			found[i].result = r
		}
		return nil
	})
	return found, err
}

// lookUpAwaited finds payments in the index of transactions, which outlives the blocks.
func (c *chain) lookUpAwaited(ctx context.Context) error {
	c.mu.Lock()
	awaited := slices.Collect(maps.Values(c.awaited))
	c.mu.Unlock()
	for _, s := range awaited {
		var found struct {
			Height int64  `json:"height,string"`
			Result result `json:"tx_result"`
		}
		switch node, err := c.endpoint.call(ctx, "tx", params{"hash": s.hash[:]}, &found); {
		case err == nil:
			c.included(s, position{node, found.Height}, found.Result, time.Now())
		case node == "":
			return err
		}
	}
	return nil
}
