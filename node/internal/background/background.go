// Package background keeps the work that no block waits for off the cores that blocks need: queries, searches, state for joining nodes, and scrubs.
//
// Go has no priorities, and shares its threads equally among however many goroutines are ready. So all such work takes brief turns, of which there
// is one fewer than there are cores. While a block is being made or executed, each turn is followed by a rest. See journal/blocks-come-first.md.
package background

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.org/changeover/node/internal/fair"
)

const (
	// slice is how long work runs before [GiveWay] has it wait for another turn.
	slice = 5 * time.Millisecond
	// restsPerTurn leaves a block three-quarters of the cores that turns could take.
	restsPerTurn = 3
	// longestTurn includes its rest. Work that waits for a lock or a disk then runs on without holding up the others.
	longestTurn = 40 * time.Millisecond
)

// cores is one for the process, as Go's queue for them is.
var cores = newShare(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))

type share struct {
	count  int
	turns  *fair.Turns
	blocks atomic.Int64 // how many pieces of work that a block waits for are under way
	used   func() time.Duration
}

func newShare(count int) *share {
	return &share{count: count, turns: fair.NewTurns(max(1, count-1), longestTurn), used: processCPU}
}

// MakeWay comes before work that a block waits for, and done after it.
func MakeWay() (done func()) {
	cores.blocks.Add(1)
	return func() { cores.blocks.Add(-1) }
}

// Each of these stands for many clients, as the zero one does for the RPC's. One address may be a proxy's, and its flood by gRPC must not hold up the rest.
var (
	ABCI    = fair.ClientAt("0.0.0.1:0")
	Joiners = fair.ClientAt("0.0.0.2:0")
	chores  = fair.ClientAt("0.0.0.3:0")
)

// A Turn is one request's, and may be taken again and again. The client who has had the least time goes first. A nil Turn waits for nothing.
type Turn struct {
	Client fair.Client

	mu    sync.Mutex
	began time.Time
	end   func() // nil unless it is taken
}

// Take waits unless the turn is taken, and not used up. It fails only if ctx ends first.
func (t *Turn) Take(ctx context.Context) error {
	if taken, usedUp := t.state(); t == nil || taken && !usedUp {
		return nil
	}
	t.End()
	end, err := cores.turns.Await(ctx, t.Client)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.began, t.end = time.Now(), end
	return err
}

// End does not wait, and may be called again.
func (t *Turn) End() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.end == nil:
	case cores.blocks.Load() > 0:
		time.AfterFunc(min(restsPerTurn*time.Since(t.began), longestTurn), t.end)
	default:
		t.end()
	}
	t.end = nil
}

func (t *Turn) state() (taken, usedUp bool) {
	if t == nil {
		return false, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.end != nil, time.Since(t.began) >= slice
}

type turnKey struct{}

// With has [TurnOf] and [GiveWay] find a turn.
func With(ctx context.Context, turn *Turn) context.Context {
	return context.WithValue(ctx, turnKey{}, turn)
}

// TurnOf returns nil for the node's own work.
func TurnOf(ctx context.Context) *Turn {
	turn, _ := ctx.Value(turnKey{}).(*Turn)
	return turn
}

// GiveWay is ctx.Err for long work to call between its steps, where it holds no lock that a block needs. It waits if the work has used up its turn.
func GiveWay(ctx context.Context) error {
	turn := TurnOf(ctx)
	if taken, usedUp := turn.state(); taken && usedUp {
		_ = turn.Take(ctx) // which fails with ctx's error
	}
	return ctx.Err()
}
