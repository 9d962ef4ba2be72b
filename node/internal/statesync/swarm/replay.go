package swarm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/changeover/internal/tree"
	"example.org/changeover/internal/wait"
)

const (
	// headersAhead is how many signed headers CometBFT needs above the height at which it starts.
	headersAhead = 2
	// maxReplay is the most blocks that are replayed while a newer checkpoint may be had.
	maxReplay = 5000
	// lastRound is how short a round of replaying must be to leave the rest to consensus.
	lastRound = time.Second
	// turnLimit is how long one peer may take before the next is tried. It doubles for a peer whose whole turn brings nothing.
	turnLimit      = 4 * time.Second
	firstTurnLimit = 500 * time.Millisecond
)

var (
	errLacking    = errors.New("no peer has what follows the node's state")
	errWrongState = errors.New("the node's state is not the chain's")
)

// replay applies changesets until the store is as near to the tip as CometBFT can start.
func (c *Client) replay(ctx context.Context) error {
	// A short replay ends before the next poll, and the peers would never learn which blocks to keep.
	defer c.peers.pollNow(ctx)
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
		if err := c.db.Settle(); err != nil {
			return storeError{err}
		}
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

func (c *Client) applyUpTo(ctx context.Context, last int64, hashes *appHashes) error {
	height := c.db.Latest().Version
	return c.inTurn(ctx, func() int64 { return last - height }, func(ctx context.Context, p peer) error {
		return c.peers.ask(ctx, p.address, PathChangesets, height+1, nil, func(changeset []byte) error {
			if err := c.db.Apply(changeset, hashes.at(height+1)); errors.Is(err, tree.ErrForged) {
				return fmt.Errorf("changeset %d: %w: %w", height+1, errLie, err)
			} else if err != nil {
				return storeError{err}
			}
			height++
			c.progress.replaying(len(changeset), last-height)
			if height == last {
				return errEnough
			}
			return nil
		})
	})
}

// inTurn asks one peer at a time until nothing is left, keeping to one for as long as it serves well.
// Those that were slow or had nothing come last, before them strangers, and before them validators.
func (c *Client) inTurn(ctx context.Context, left func() int64, ask func(context.Context, peer) error) error {
	misses, timeouts := map[string]int{}, map[string]int{}
	patience := orphanLimit
	for advanced := time.Now(); left() > 0; {
		peers := slices.DeleteFunc(c.peers.usable(), func(p peer) bool { return p.Height == 0 })
		slices.SortStableFunc(peers, func(a, b peer) int {
			return cmp.Or(cmp.Compare(misses[a.address], misses[b.address]), byRecord(a, b), compareBools(a.Validator, b.Validator))
		})
		if len(peers) == 0 || misses[peers[0].address] > 0 {
			if time.Since(advanced) > patience {
				return errLacking
			}
			if !wait.Sleep(ctx, pollInterval/2) {
				return ctx.Err()
			}
			if len(peers) == 0 {
				continue
			}
		}
		p, before := peers[0], left()
		limit := min(p.turn()<<min(timeouts[p.address], 10), requestLimit)
		turn, cancel := context.WithTimeout(ctx, limit)
		err := ask(turn, p)
		cancel()
		if errors.As(err, &storeError{}) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		timedOut := errors.Is(err, context.DeadlineExceeded)
		if left() < before {
			advanced = time.Now()
		} else if timedOut && p.proven() {
			timeouts[p.address]++
			patience = max(patience, orphanLimit+min(2*limit, requestLimit)-turnLimit)
		}
		if timedOut && !p.listed {
			c.peers.strike(p.address)
		}
		if err != nil || left() == before {
			misses[p.address]++
		}
	}
	return nil
}

// turn is short for a stranger's first try, since there may be dozens who never answer. It grows with each that has failed.
func (p peer) turn() time.Duration {
	if p.proven() {
		return turnLimit
	}
	return min(turnLimit, firstTurnLimit*time.Duration(1+p.strikes))
}
