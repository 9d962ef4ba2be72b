package swarm

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// One connection over a distant link that loses packets carries less than a busy chain writes. See journal/bug-B188-a-replay-that-never-ended.md.
const (
	// slowAfter is how long a node waits between changesets, in all, before it fetches several runs of them abreast.
	slowAfter   = 2 * time.Second
	runsAbreast = 12
	runLength   = 4
	// farFaster is by how many times runs that share a link do not differ in speed.
	farFaster = 4
)

// A run is a few changesets that are on their way from one peer.
type run struct {
	address    string
	count      int
	changesets chan []byte
	due        chan struct{} // closed once those before it have been applied
	began      time.Time
	idleAt     atomic.Pointer[time.Time] // when it ended, or began to wait until it is due
	received   atomic.Int64              // bytes
	err        error                     // set before changesets is closed
}

// listedAbove leaves out strangers, since what they send would hold memory before it could be checked.
func (c *Client) listedAbove(after int64, failed map[string]bool) []peer {
	return slices.DeleteFunc(c.peers.usable(), func(p peer) bool { return !p.listed || failed[p.address] || p.changesetsAfter(after) == 0 })
}

// askAbreast hands take the changesets above a height in their order, for as long as any source has them. An error comes with the peer that caused it.
func (c *Client) askAbreast(t *turn, sources []peer, after, last int64, take func([]byte) error) (culprit string, _ error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	var runs []*run
	for asked := 0; ; runs = runs[1:] {
		for ; len(runs) < runsAbreast && after < last; asked++ {
			if sources = slices.DeleteFunc(sources, func(p peer) bool { return p.Height <= after }); len(sources) == 0 {
				break
			}
			p, first := sources[asked%len(sources)], after+1
			after = min(after+runLength, last, p.Height)
			r := &run{address: p.address, began: time.Now(), count: int(after - first + 1), changesets: make(chan []byte, runLength), due: make(chan struct{})}
			asking.Go(func() { r.fetch(ctx, c.peers, first) })
			runs = append(runs, r)
		}
		if len(runs) == 0 {
			return "", nil
		}
		if err := runs[0].apply(t, runs[1:], take); err != nil {
			if errors.Is(err, errLie) {
				c.peers.shun(runs[0].address, err)
			}
			return runs[0].address, err
		}
	}
}

func (r *run) fetch(ctx context.Context, peers *peers, first int64) {
	defer close(r.changesets)
	defer r.rest()
	left := r.count
	r.err = peers.askCounting(ctx, r.address, PathChangesets, first, encodeCount(int64(left)), &r.received, func(changeset []byte) error {
		r.changesets <- changeset
		if left--; left == 0 {
			return errEnough
		}
		if len(changeset) > maxSmallBytes { // so a run that is not due holds one large changeset at most
			r.rest()
			select {
			case <-r.due:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	})
}

func (r *run) rest() { r.idleAt.CompareAndSwap(nil, new(time.Now())) }

// speed is in bytes a second, over one second at least, since a burst says little.
func (r *run) speed() float64 {
	return float64(r.received.Load()) / max(1, cmp.Or(r.idleAt.Load(), new(time.Now())).Sub(r.began).Seconds())
}

// apply does not count the wait against the turn while most of the later runs are on their way too, and no other peer is far faster:
// it is then the link that is slow, not the peer.
func (r *run) apply(t *turn, later []*run, take func([]byte) error) error {
	close(r.due)
	for left := r.count; left > 0; {
		select {
		case changeset, came := <-r.changesets:
			if !came {
				return cmp.Or(r.err, io.ErrUnexpectedEOF)
			}
			if err := take(changeset); err != nil {
				return err
			}
			left--
		case <-time.After(turnLimit / fullTurn):
			busy := slices.DeleteFunc(slices.Clone(later), func(other *run) bool { return other.idleAt.Load() != nil })
			outruns := func(other *run) bool { return other.address != r.address && other.speed() > farFaster*r.speed() }
			if 2*len(busy) > len(later) && !slices.ContainsFunc(later, outruns) {
				t.leave(t.limit)
			}
		}
	}
	return nil
}
