package courier

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

const (
	remotePoll = 2 * time.Second // of the provider and the linked chains
	idlePoll   = 250 * time.Millisecond
	urgentPoll = 20 * time.Millisecond // from arming until L
	// An endpoint is given up once its tip has not moved for stuckAfter, or is laggingAfter old.
	stuckAfter   = 5 * time.Second
	laggingAfter = time.Minute

	// A history can be made up. So a poll seeks no more of its headers after slowPoll, and only so many are sought in vain.
	slowPoll    = 2 * time.Second
	mostMissing = 32
)

// feed follows one chain on behalf of all who keep its clients, so that forty links cost the
// chain's endpoints no more than one. It believes nothing for long: each view replaces the last.
type feed struct {
	chain        *ibcclient.Chain
	changesHands bool // if not, it has no handoffs to watch for
	line         *line

	doubted        atomic.Bool
	moved, rotated time.Time
	missing        map[int64]time.Time // handoff heights, and when each was sought in vain
	unfinished     bool                // the last poll left some of the history unread

	mu      sync.Mutex
	current view
	changed chan struct{} // closed when current is replaced
}

// feedOf makes its own choice among the endpoints, which no trouble with the provider can disturb. It passes over those that are behind.
func feedOf(chain *ibcclient.Chain, statusBoard *statusBoard) *feed {
	return &feed{chain: chain.Apart(), line: statusBoard.line(chain.ID(), "headers"), moved: time.Now(), missing: map[int64]time.Time{}, changed: make(chan struct{})}
}

// latest returns the newest view, whose tip is nil at first, and a signal of the next.
func (f *feed) latest() (view, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.current, f.changed
}

// each calls visit for every view that it is free to take, and at least once a second, until ctx ends.
func (f *feed) each(ctx context.Context, visit func(view)) {
	for ctx.Err() == nil {
		v, changed := f.latest()
		if v.tip != nil {
			visit(v)
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(time.Second):
		}
	}
}

// doubt says that a client could not be led to a view's blocks, which may therefore be forged.
func (f *feed) doubt(v view) {
	f.chain.Leave(v.endpoint)
	f.doubted.Store(true)
}

func (f *feed) run(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		if err := f.poll(pace.As(ctx, pace.Polling)); ctx.Err() == nil {
			f.line.report(riskOf(err))
		}
		switch v, _ := f.latest(); {
		case v.imminent:
			pause = urgentPoll
		case f.changesHands:
			pause = idlePoll
		default:
			pause = remotePoll
		}
	}
}

func (f *feed) poll(ctx context.Context) error {
	last, _ := f.latest()
	began, asked := time.Now(), f.chain.Preferred()
	defer func() {
		if time.Since(began) > slowPoll && f.chain.Preferred() == asked {
			f.chain.Leave(asked)
		}
	}()
	if f.doubted.Swap(false) {
		last, ctx = view{}, ibcclient.InTurn(ctx)
	} else if last.tip != nil {
		f.leaveStaleEndpoint(last.tip)
		if height, err := f.chain.Height(ctx); err != nil || height == last.tip.Height && !f.unfinished {
			return err
		}
	}
	tip, err := f.chain.Tip(ctx)
	if err != nil {
		return err
	}
	next := view{tip: tip, handoffs: last.handoffs, pruned: last.pruned, endpoint: f.chain.Preferred()}
	// Without the history a handoff is still found, by bisection and a block later.
	err = f.findHandoffs(ctx, &next)
	if last.tip == nil || tip.Height != last.tip.Height {
		f.moved = time.Now()
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	f.current = next
	close(f.changed)
	f.changed = make(chan struct{})
	return err
}

func (f *feed) leaveStaleEndpoint(tip *cmttypes.LightBlock) {
	stale := time.Since(f.moved) > stuckAfter || time.Since(tip.Time) > laggingAfter
	if stale && time.Since(f.rotated) > stuckAfter {
		f.rotated = time.Now()
		f.chain.Rotate()
	}
}

// findHandoffs adds the handoff headers that v lacks. One that no endpoint gives is no risk: it may be pruned, or of the chain's
// former id. A client that does need it cannot skip to the tip, and its updater says so.
func (f *feed) findHandoffs(ctx context.Context, v *view) error {
	if !f.changesHands {
		return nil
	}
	changeovers, err := readHistory(ctx, f.chain)
	if err != nil {
		return err
	}
	maps.DeleteFunc(f.missing, func(_ int64, sought time.Time) bool { return time.Since(sought) > surveyEvery })
	f.unfinished = false
	began := time.Now()
	for _, changeover := range changeovers {
		height := changeover.HandoffHeight
		v.imminent = height > v.tip.Height
		known := len(v.handoffs) > 0 && height <= v.handoffs[len(v.handoffs)-1].Height
		if height <= 0 || v.imminent || known {
			continue
		}
		block := v.tip
		if height != block.Height {
			if _, sought := f.missing[height]; sought || len(f.missing) >= mostMissing {
				continue
			}
			if f.unfinished = time.Since(began) > slowPoll; f.unfinished {
				break
			}
			if block, err = f.chain.LightBlock(pace.As(ctx, pace.Vital), height); err != nil {
				if f.missing[height] = time.Now(); ibcclient.LacksHeight(err) {
					v.pruned = max(v.pruned, height)
				}
				continue
			}
		}
		// The header has the last word: a published height may be called off, or made up.
		if !bytes.Equal(block.ValidatorsHash, block.NextValidatorsHash) {
			v.handoffs = append(v.handoffs, block)
		} else if block != v.tip {
			f.missing[height] = time.Now()
		}
	}
	return nil
}

// readHistory lists a chain's changeovers: none, if it lacks the module.
func readHistory(ctx context.Context, chain *ibcclient.Chain) ([]types.Changeover, error) {
	response, err := types.NewQueryClient(chain).History(ctx, &types.QueryHistoryRequest{})
	if lacksModule(err) {
		return nil, nil
	}
	return response.GetChangeovers(), err
}
