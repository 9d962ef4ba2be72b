package load

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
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
	readWindow    = 32 // blocks
)

// follow reads every block from the tip onwards, looking for the client's payments.
func (c *chain) follow(ctx context.Context) {
	go c.keepScouting(ctx)
	announced := make(chan int64, 1)
	go func() {
		for ok := true; ok; ok = wait.Sleep(ctx, pollInterval) {
			_ = c.subscribe(ctx, announced) // it ends whenever its node does
		}
	}()
	for expected := int64(0); ctx.Err() == nil; {
		interval := pollInterval
		if err := c.readNewBlocks(ctx); err != nil {
			slog.Debug("cannot read blocks", "chain", c.ID, "error", err)
		} else if seen, _ := c.position(); seen.height < expected {
			interval = retryInterval
		}
		select {
		case expected = <-announced:
		case <-time.After(interval):
		case <-ctx.Done():
		}
	}
}

// subscribe announces the heights of new blocks, but never waits for a listener.
func (c *chain) subscribe(ctx context.Context, announced chan<- int64) error {
	return events.Listen(ctx, c.RPC, func(event events.Event) error {
		select {
		case announced <- event.Header.Height:
		default:
		}
		return nil
	}, cmttypes.EventNewBlockHeader)
}

func (c *chain) readNewBlocks(ctx context.Context) error {
	tip, err := c.endpoint.locate(ctx, route{})
	if err != nil {
		return err
	}
	seen, _ := c.position()
	if seen.node == "" {
		c.scout(ctx, tip.node) // the busiest wallets start at once, and may never choose again
	}
	if seen.node == "" || seen.height == tip.height { // nothing is sent before the first position
		c.advance(tip)
		return nil
	}
	for from := seen.height + 1; from <= tip.height; from += readWindow {
		upTo := min(from+readWindow-1, tip.height)
		err := c.readBlocks(ctx, from, position{tip.node, upTo})
		if err != nil && strings.Contains(err.Error(), "lowest height is") {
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
func (c *chain) readBlocks(ctx context.Context, from int64, upTo position) error {
	type fetched struct {
		found []inclusion
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var blocks []chan fetched
	for height := from; height <= upTo.height; height++ {
		block := make(chan fetched, 1)
		blocks = append(blocks, block)
		go func() {
			found, err := c.searchBlock(ctx, height)
			block <- fetched{found, err}
		}()
	}
	for i, arriving := range blocks {
		block := <-arriving
		if block.err != nil {
			return block.err
		}
		for _, found := range block.found {
			if found.tx.payment.savedAt.Load() == 0 {
				c.included(found.tx, found.in, found.result)
			}
		}
		c.advance(position{upTo.node, from + int64(i)})
	}
	return nil
}

// inclusion is an awaited transaction in a block.
type inclusion struct {
	tx     *signing
	in     position
	result result
}

// searchBlock asks for a block's results only if it holds an awaited payment.
func (c *chain) searchBlock(ctx context.Context, height int64) (found []inclusion, err error) {
	at := params{"height": strconv.FormatInt(height, 10)}
	var block struct {
		Block *struct{ Data struct{ Txs [][]byte } }
	}
	node, err := c.endpoint.call(ctx, route{}, "block", at, &block)
	if err != nil {
		return nil, err
	}
	if block.Block == nil {
		return nil, fmt.Errorf("%s has no block %d", node, height)
	}
	var results struct {
		Txs []result `json:"txs_results"`
	}
	txs := block.Block.Data.Txs
	for i, tx := range txs {
		s := c.awaiting(record.HashOf(tx))
		if s == nil {
			continue
		}
		if results.Txs == nil {
			if _, err := c.endpoint.call(ctx, route{}, "block_results", at, &results); err != nil {
				return nil, err
			}
		}
		if len(results.Txs) != len(txs) {
			return nil, fmt.Errorf("block %d has %d transactions but %d results", height, len(txs), len(results.Txs))
		}
		found = append(found, inclusion{s, position{node, height}, results.Txs[i]})
	}
	return found, nil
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
		switch node, err := c.endpoint.call(ctx, route{}, "tx", params{"hash": s.hash[:]}, &found); {
		case err == nil:
			c.included(s, position{node, found.Height}, found.Result)
		case node == "":
			return err
		}
	}
	return nil
}
