package swarm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/priority"
	"example.org/changeover/node/internal/statesync/swarm/schedule"
)

const (
	// indexPiece names every other piece's chunks, so it comes first.
	indexPiece = 0
	// Only a peer that has the whole index gives any of it, and at first that may be a single validator, far away.
	indexBatch = maxChunksAsked
	// A checkpoint is given up if no peer has claimed any of what is missing for orphanLimit, or if nothing has come for stuckLimit.
	orphanLimit = 5 * time.Second
	stuckLimit  = 20 * time.Second
)

var (
	errOrphaned = errors.New("no peer has the rest of it")
	errStuck    = errors.New("its peers have stopped sending")
	errOutvoted = errors.New("the other joining nodes are fetching a newer one")
)

// storeError is the node's own failure, which no other peer would cure.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

// job is a list of batches of chunks to fetch.
type job struct {
	batches int
	missing func(batch int) []tree.Hash
	holds   func(p peer, batch int) bool
}

// download fills the importer with the checkpoint that it is set to.
func (c *Client) download(ctx context.Context, checkpoint int64) error {
	began := time.Now()
	for ids := c.importer.Missing(indexPiece); len(ids) > 0; ids = c.importer.Missing(indexPiece) {
		batches := slices.Collect(slices.Chunk(ids, indexBatch))
		if err := c.work(ctx, checkpoint, job{
			batches: len(batches),
			missing: func(batch int) []tree.Hash { return batches[batch] },
			holds:   func(p peer, _ int) bool { return p.hasPiece(checkpoint, indexPiece) },
		}); err != nil {
			return err
		}
	}
	c.config.Log.Info("Fetched the checkpoint's index", "pieces", c.importer.Pieces(), "took", time.Since(began).String())
	return c.work(ctx, checkpoint, job{
		batches: c.importer.Pieces(),
		missing: c.importer.Missing,
		holds:   func(p peer, piece int) bool { return p.hasPiece(checkpoint, piece) },
	})
}

type outcome struct {
	schedule.Request
	bytes int64
	err   error
}

// work is the edge between the schedule and the network.
func (c *Client) work(ctx context.Context, checkpoint int64, j job) error {
	missing := schedule.NewSet(j.batches)
	for batch := range j.batches {
		if len(j.missing(batch)) > 0 {
			missing.Add(batch)
		}
	}
	plan := schedule.New(missing, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), time.Now())
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	outcomes := make(chan outcome)
	tick := time.NewTicker(pollInterval / 2)
	defer tick.Stop()

	plan.Hear(c.sources(j))
	arrived := c.progress.Read().Received
	for claimed, advanced := time.Now(), time.Now(); plan.Missing() > 0; {
		for request, ok := plan.Next(time.Now()); ok; request, ok = plan.Next(time.Now()) {
			requests.Go(func() {
				priority.Lower()
				var ids []tree.Hash
				for _, batch := range request.Pieces {
					ids = append(ids, j.missing(batch)...)
				}
				bytes, err := c.fetchChunks(ctx, request.Peer, checkpoint, ids)
				select {
				case outcomes <- outcome{request, bytes, err}:
				case <-ctx.Done():
				}
			})
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case o := <-outcomes:
			switch {
			case o.err == nil:
				plan.Received(o.Request, o.bytes, time.Now())
			case errors.As(o.err, &storeError{}):
				return o.err
			default:
				plan.Failed(o.Request, time.Now())
			}
		case now := <-tick.C:
			if plan.Hear(c.sources(j)); plan.Obtainable() {
				claimed = now
			}
			if received := c.progress.Read().Received; received > arrived {
				arrived, advanced = received, now
			}
			if err := c.reconsider(checkpoint, now.Sub(claimed), now.Sub(advanced)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Client) sources(j job) (sources []schedule.Source) {
	for _, p := range c.peers.usable() {
		holds := schedule.NewSet(j.batches)
		for batch := range j.batches {
			if j.holds(p, batch) {
				holds.Add(batch)
			}
		}
		sources = append(sources, schedule.Source{Name: p.address, Holds: holds, Validator: p.Validator, OnTrial: !p.proven()})
	}
	return sources
}

// reconsider returns why the node should turn to another checkpoint, if it should.
func (c *Client) reconsider(checkpoint int64, unclaimed, idle time.Duration) error {
	peers, held := c.peers.council(), c.importer.Progress()
	c.reportFetching(held, claimedSize(peers, checkpoint), len(c.peers.usable()))
	switch {
	case unclaimed > orphanLimit:
		return errOrphaned
	case idle > stuckLimit:
		for _, p := range peers {
			if p.whole(checkpoint) {
				c.peers.strike(p.address)
			}
		}
		return errStuck
	}
	// Turning costs the chunks that changed in between, so it pays only early on.
	if better := choose(peers, checkpoint, 0, c.config.Interval); better > max(checkpoint, c.followed) && 2*held.Chunks < held.TotalChunks &&
		slices.ContainsFunc(peers, func(p peer) bool { return p.Fetching == better }) {
		c.followed = better
		return errOutvoted
	}
	return nil
}

func claimedSize(peers []peer, checkpoint int64) int64 {
	return median(peers, func(p peer) int64 {
		if p.askedAbout != checkpoint {
			return 0
		}
		return p.Bytes
	})
}

// fetchChunks succeeds only if the peer gives every one.
func (c *Client) fetchChunks(ctx context.Context, address string, checkpoint int64, ids []tree.Hash) (bytes int64, failure error) {
	delivery := c.importer.Deliver()
	defer func() {
		if err := delivery.Flush(); err != nil {
			failure = storeError{err}
		}
	}()
	for ids := range slices.Chunk(ids, maxChunksAsked) {
		err := c.peers.ask(ctx, address, PathChunks, checkpoint, joinHashes(ids), func(chunk []byte) error {
			if err := delivery.Add(ids[0], chunk); errors.Is(err, tree.ErrForged) {
				return fmt.Errorf("a chunk: %w: %w", errLie, err)
			} else if err != nil {
				return storeError{err}
			}
			c.progress.Receive(len(chunk))
			bytes += int64(len(chunk))
			if ids = ids[1:]; len(ids) == 0 {
				return errEnough
			}
			return nil
		})
		if err != nil {
			return bytes, err
		}
		if len(ids) > 0 {
			return bytes, errNotHeld
		}
	}
	return bytes, nil
}
