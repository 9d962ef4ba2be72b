package swarm

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// turnLimit is how long one peer may take before the next is tried. It doubles for a peer whose whole turn brings nothing.
	turnLimit      = 4 * time.Second
	firstTurnLimit = 500 * time.Millisecond
	// fullTurn is how many items are worth a round trip, and how many earn a peer as much time again.
	fullTurn = 16
	// relayPatience takes the place of orphanLimit while a peer is expected to get what the node needs.
	relayPatience = 30 * time.Second
)

// An errand is for a run of changesets or headers. Each can be checked only after the last, so peers are asked one at a time.
type errand struct {
	left    func() int64
	claims  func(peer) int64 // how many of the next it says that it has
	ask     func(*turn) error
	expects func(peer) bool       // to have them soon; may be nil
	resort  func(context.Context) // when every peer has failed; may be nil
}

// inTurn goes on until nothing is left, keeping to one peer for as long as it serves well.
func (c *Client) inTurn(ctx context.Context, e errand) error {
	misses, timeouts := map[string]int{}, map[string]int{}
	patience := orphanLimit
	for advanced := time.Now(); e.left() > 0; {
		peers, before := e.rank(c.peers.usable(), misses), e.left()
		if len(peers) == 0 || misses[peers[0].address] > 0 {
			if e.resort != nil {
				e.resort(ctx)
			}
			if e.left() < before {
				advanced = time.Now()
				continue
			}
			if waited := time.Since(advanced); waited > patience && (waited > relayPatience || !e.expectsAny(c.peers.usable())) {
				return errLacking
			}
			if !wait.Sleep(ctx, pollInterval/4) {
				return ctx.Err()
			}
			if len(peers) == 0 {
				continue
			}
		}
		p := peers[0]
		limit := min(p.turn()<<min(timeouts[p.address], 10), requestLimit)
		timedOut, err := takeTurn(ctx, p.address, limit, e.ask)
		if errors.As(err, &storeError{}) || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if e.left() < before {
			advanced = time.Now()
		} else if timedOut && p.proven() {
			timeouts[p.address]++
			patience = max(patience, orphanLimit+min(2*limit, requestLimit)-turnLimit)
		}
		if timedOut && !p.listed {
			c.peers.strike(p.address)
		}
		if err != nil || e.left() == before {
			misses[p.address]++
		}
	}
	return nil
}

// rank leaves out the peers that claim to have nothing. Those that were slow or had nothing come last, before them
// strangers, before them those that have only a few, and before them validators.
func (e errand) rank(peers []peer, misses map[string]int) []peer {
	peers = slices.DeleteFunc(peers, func(p peer) bool { return e.claims(p) <= 0 })
	useful := func(p peer) int64 { return min(e.claims(p), e.left(), fullTurn) }
	slices.SortStableFunc(peers, func(a, b peer) int {
		return cmp.Or(cmp.Compare(misses[a.address], misses[b.address]), byRecord(a, b), cmp.Compare(useful(b), useful(a)), compareBools(a.Validator, b.Validator))
	})
	return peers
}

func (e errand) expectsAny(peers []peer) bool {
	return e.expects != nil && slices.ContainsFunc(peers, e.expects)
}

// turn is short for a stranger's first try, since there may be dozens who never answer. It grows with each that has failed.
func (p peer) turn() time.Duration {
	if p.proven() {
		return turnLimit
	}
	return min(turnLimit, firstTurnLimit*time.Duration(1+p.strikes))
}

// A turn is one peer's time to answer.
type turn struct {
	ctx     context.Context
	address string
	limit   time.Duration
	ends    time.Time
	timer   *time.Timer
}

func takeTurn(ctx context.Context, address string, limit time.Duration, ask func(*turn) error) (timedOut bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t := &turn{ctx, address, limit, time.Now().Add(limit), time.AfterFunc(limit, cancel)}
	defer t.timer.Stop()
	err = ask(t)
	return err != nil && ctx.Err() != nil, err
}

// earn rewards the peer for an item, and gives back the time that the node has spent on it. No more than a whole turn can be saved up.
func (t *turn) earn(arrived time.Time) {
	t.leave(min(t.limit, t.ends.Sub(arrived)+t.limit/fullTurn))
}

func (t *turn) leave(left time.Duration) {
	t.ends = time.Now().Add(left)
	t.timer.Reset(left)
}
