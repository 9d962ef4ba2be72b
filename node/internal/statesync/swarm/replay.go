package swarm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"example.org/changeover/internal/fast/tree"
)

const (
	// headersAhead is how many signed headers CometBFT needs above the height at which it starts.
	headersAhead = 2
	// maxReplay is the most blocks that are replayed while a newer checkpoint may be had.
	maxReplay = 5000
	// lastRound is how short a round of replaying must be to leave the rest to consensus.
	lastRound = time.Second
)

var (
	errLacking    = errors.New("no peer has what follows the node's state")
	errWrongState = errors.New("the node's state is not the chain's")
)

// replay applies changesets until the store is as near to the tip as CometBFT can start.
func (c *Client) replay(ctx context.Context) error {
	// A short replay ends before the next poll, and the peers would never learn which blocks to keep.
	defer c.peers.pollNow(ctx)
	defer func(began time.Time, first int64) {
		c.config.Log.Info("Replayed changesets", "blocks", c.db.Latest().Version-first, "took", time.Since(began).String())
	}(time.Now(), c.db.Latest().Version)
	for before := int64(math.MaxInt64); ; {
		began := time.Now()
		tip, err := c.config.Tip(ctx)
		if err != nil {
			return fmt.Errorf("the light client: %w", err)
		}
		from, to := c.db.Latest().Version, tip.Height-headersAhead
		c.peers.wantBlocks(to + 1)
		if from > to {
			return c.stepBack(from, to)
		}
		hashes, err := c.hashesSince(ctx, from, tip)
		if err != nil {
			return err
		}
		if !bytes.Equal(c.db.Latest().AppHash(), hashes.at(from)) {
			return errWrongState
		}
		if err := c.applyUpTo(ctx, to, hashes); err != nil {
			return err
		}
		c.db.Settle()
		if time.Since(began) < lastRound || to-from <= headersAhead || to-from >= before {
			return nil
		}
		before = to - from
	}
}

// stepBack is for a store that is at the very tip of a stalled chain. If it is beyond, the light client's servers are behind.
func (c *Client) stepBack(from, to int64) error {
	if from-to > headersAhead {
		return fmt.Errorf("the light client's servers have not reached height %d", from)
	}
	c.config.Server.Offer(nil)
	defer c.config.Server.Offer(c.db)
	if err := c.db.Rollback(to); err != nil {
		return fmt.Errorf("%w: %w", errWrongState, err)
	}
	return nil
}

// applyUpTo takes a long answer as it comes, so the next changesets are on their way while one is applied.
func (c *Client) applyUpTo(ctx context.Context, last int64, hashes *appHashes) error {
	height, failed := c.db.Latest().Version, map[string]bool{}
	apply := func(t *turn, changeset []byte) error {
		defer t.earn(time.Now())
		if err := c.db.Apply(changeset, hashes.at(height+1)); errors.Is(err, tree.ErrForged) {
			return fmt.Errorf("changeset %d: %w: %w", height+1, errLie, err)
		} else if err != nil {
			return storeError{err}
		}
		height++
		c.progress.Replaying(len(changeset), last-height)
		return nil
	}
	goesAbreast := func(t *turn) bool { return c.waited >= slowAfter && c.peers.isListed(t.address) && !failed[t.address] }
	return c.inTurn(ctx, errand{
		left:   func() int64 { return last - height },
		claims: func(p peer) int64 { return p.changesetsAfter(height) },
		// In a set that joins together, a node may have no neighbour but those that are waiting for the same changesets.
		expects: func(p peer) bool { return p.listed && p.Height <= height && p.Fetching <= height },
		ask: func(t *turn) error {
			if goesAbreast(t) {
				culprit, err := c.askAbreast(t, c.listedAbove(height, failed), height, last, func(changeset []byte) error { return apply(t, changeset) })
				failed[culprit] = true
				return err
			}
			var applied time.Time
			defer func() {
				if !applied.IsZero() && t.ctx.Err() != nil { // the slowest bring no second changeset within a turn
					c.waited += slowAfter
				}
			}()
			return c.peers.ask(t.ctx, t.address, PathChangesets, height+1, encodeCount(last-height), func(changeset []byte) error {
				if !applied.IsZero() {
					c.waited += time.Since(applied)
				}
				if !c.peers.isListed(t.address) && tree.CountEdits(changeset) > maxStrangersEdits {
					return errTooLarge
				}
				err := apply(t, changeset)
				if applied = time.Now(); err == nil && (height == last || goesAbreast(t)) {
					return errEnough
				}
				return err
			})
		},
	})
}
