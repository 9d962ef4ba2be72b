package observer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
)

// fetchWindow is how many heights are fetched at once while the observer is behind.
const fetchWindow = 64

// fullBlock is all that one node has to say about one height.
type fullBlock struct {
	from    *node
	signed  *cmttypes.SignedHeader
	block   *cmttypes.Block
	results outcome
}

// recordBlocks records every height from the first, in order. Once stop is closed it goes no
// further than the tip of that moment.
func (c *chain) recordBlocks(ctx context.Context, stop <-chan struct{}) {
	var previous *cmttypes.Header
	height := c.FirstHeight - 1
	for arriving := range c.prefetch(ctx, stop) {
		height++
		b := <-arriving
		for at := c.firstHeard(height); b != nil && !c.keep(ctx, b, previous, at); at = time.Now() {
			wait.Sleep(ctx, retryInterval)
			b = c.fetchBlock(ctx, height)
		}
		if b == nil {
			slog.Error("stopped with a block missing", "chain", c.ID, "height", height)
			return
		}
		previous = b.signed.Header
	}
}

// prefetch starts fetching each height as soon as it is announced.
func (c *chain) prefetch(ctx context.Context, stop <-chan struct{}) <-chan chan *fullBlock {
	window := make(chan chan *fullBlock, fetchWindow)
	go func() {
		defer close(window)
		for height := c.FirstHeight; c.await(height, stop); height++ {
			arriving := make(chan *fullBlock, 1)
			select {
			case window <- arriving:
				go func() {
					c.giveWay(ctx)
					arriving <- c.fetchBlock(ctx, height)
				}()
			case <-ctx.Done():
				return
			}
		}
	}()
	return window
}

// giveWay lets a stock chain's wallets read a new block first. Its node has one thread, and writing a block's events is the most that
// it does, so a second reader at that moment doubles their wait. The record still has when the block was announced.
func (c *chain) giveWay(ctx context.Context) {
	if !c.ChangesHands {
		wait.Sleep(ctx, c.BlockTime/2)
	}
}

// await waits for a height to be announced. It reports false if stop is closed before that.
func (c *chain) await(height int64, stop <-chan struct{}) bool {
	for {
		tip, grown := c.announced()
		if tip >= height {
			return true
		}
		select {
		case <-grown:
		case <-stop:
			return false
		}
	}
}

// fetchBlock returns nil if ctx ends first.
func (c *chain) fetchBlock(ctx context.Context, height int64) *fullBlock {
	b, _, _ := fetch(ctx, c, height, func(ctx context.Context, n *node) (*fullBlock, error) {
		commit, err := n.rpc.Commit(ctx, &height)
		if err != nil {
			return nil, err
		}
		block, err := n.block(ctx, height)
		if err != nil {
			return nil, err
		}
		if commit.Header == nil || commit.Commit == nil {
			return nil, errors.New("empty answer")
		}
		results, err := n.results(ctx, height)
		return &fullBlock{n, &commit.SignedHeader, block, results}, err
	})
	return b
}

// keep records a block, true or not, and reports whether it was the one that follows previous.
func (c *chain) keep(ctx context.Context, b *fullBlock, previous *cmttypes.Header, firstHeard time.Time) bool {
	err := errors.Join(c.writeBlock(b, firstHeard), c.verify(ctx, b, previous))
	if err != nil {
		slog.Warn("a block does not verify", "chain", c.ID, "node", b.from.Name, "error", err)
		c.distrust(b.from)
		return false
	}
	// The next set is needed now, as its first block may never come.
	header := b.signed.Header
	c.validatorSet(ctx, header.NextValidatorsHash, header.Height+1)
	if c.ChangesHands && !bytes.Equal(header.NextValidatorsHash, header.ValidatorsHash) {
		c.recordStaking(ctx, header.Height-1)
	}
	// A plan's set must be known even if it is never seated, or is seated already.
	if c.ChangesHands && b.results.newPhase {
		c.recordStaking(ctx, header.Height)
	}
	c.recordQueues(ctx, header.Height, b.results.consumers)
	return true
}

func (c *chain) writeBlock(b *fullBlock, firstHeard time.Time) error {
	header, err := record.NewHeader(b.signed)
	if err != nil {
		return err
	}
	c.write(b.from, record.Entry{At: firstHeard, Header: header})
	block, err := record.NewBlockWith(b.block, b.results.encoded)
	if err != nil {
		return err
	}
	c.write(b.from, record.Entry{Block: block})
	return nil
}

func (c *chain) verify(ctx context.Context, b *fullBlock, previous *cmttypes.Header) error {
	if err := errors.Join(b.signed.ValidateBasic(c.ID), b.block.ValidateBasic()); err != nil {
		return err
	}
	header := b.signed.Header
	if !b.block.HashesTo(header.Hash()) {
		return fmt.Errorf("block %d is not that of its commit", header.Height)
	}
	if previous != nil && (!bytes.Equal(header.LastBlockID.Hash, previous.Hash()) ||
		!bytes.Equal(header.ValidatorsHash, previous.NextValidatorsHash)) {
		return fmt.Errorf("block %d does not follow block %d", header.Height, previous.Height)
	}
	set := c.validatorSet(ctx, header.ValidatorsHash, header.Height)
	if set == nil {
		return ctx.Err()
	}
	return set.VerifyCommitLight(c.ID, b.signed.Commit.BlockID, header.Height, b.signed.Commit)
}
