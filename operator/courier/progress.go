package courier

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/pace"
	"example.org/changeover/internal/wait"
)

const (
	probeEvery = 5 * time.Second
	// An endpoint stands still once it has shown no new block for stillAfter. If none has shown one for haltedAfter, that is a risk.
	stillAfter, haltedAfter = 30 * time.Second, 45 * time.Second
	// outdatedAfter allows for a header's date, which is up to two blocks old.
	outdatedAfter = 2 * haltedAfter
)

// progress judges a chain's endpoints by whether their blocks advance. A node that has lost its peers goes on answering, with no error.
type progress struct {
	chain *ibcclient.Chain
	tips  []shownTip // by endpoint
}

// shownTip is the highest block that an endpoint has shown.
type shownTip struct {
	height       int64
	dated, shown time.Time
}

func newProgress(chain *ibcclient.Chain, now time.Time) *progress {
	return &progress{chain: chain, tips: slices.Repeat([]shownTip{{dated: now, shown: now}}, chain.Endpoints())}
}

func (p *progress) watch(ctx context.Context, line *line) {
	behind := newLaggards(p.chain)
	for next := time.Now(); wait.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(probeEvery)
		if headers := p.probe(ctx); ctx.Err() == nil {
			p.note(headers, time.Now())
			line.report(p.risk(time.Now()))
			proving, cancel := context.WithTimeout(pace.As(ctx, pace.Vital), probeEvery)
			behind.judge(proving, headers, time.Now())
			cancel()
		}
	}
}

// probe has a nil for each endpoint that gave no header.
func (p *progress) probe(ctx context.Context) []*cmttypes.Header {
	ctx, cancel := context.WithTimeout(pace.As(ctx, pace.Vital), 2*probeEvery)
	defer cancel()
	headers := make([]*cmttypes.Header, len(p.tips))
	var asking sync.WaitGroup
	for i := range headers {
		asking.Go(func() { headers[i], _ = p.chain.Latest(p.chain.Only(ctx, i)) })
	}
	asking.Wait()
	return headers
}

func (p *progress) note(headers []*cmttypes.Header, now time.Time) {
	for i, header := range headers {
		if header != nil && header.Height > p.tips[i].height {
			p.tips[i] = shownTip{header.Height, header.Time, now}
		}
	}
}

func (p *progress) risk(now time.Time) Risk {
	var highest shownTip
	for _, tip := range p.tips {
		if now.Sub(tip.shown) < haltedAfter && now.Sub(tip.dated) < outdatedAfter {
			return Risk{}
		}
		if tip.height > highest.height {
			highest = tip
		}
	}
	if highest.height == 0 {
		return Risk{Unreachable, "no endpoint has shown a block"}
	}
	return Risk{Halted, fmt.Sprintf("no endpoint has shown a block after %d, of %s: the chain has halted, or they are all stuck, behind or down",
		highest.height, highest.dated.UTC().Format(time.RFC3339))}
}
