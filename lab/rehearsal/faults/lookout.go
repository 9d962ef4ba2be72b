package faults

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/internal/events"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	changeovertypes "example.org/changeover/x/changeover/types"
)

const retryInterval = 100 * time.Millisecond

// A lookout watches the chain for triggers. Between them the hosts' lookouts listen to
// every node, and not through the wire, so a height is seen wherever it is first committed.
type lookout struct {
	layout *layout.Layout
	byKey  map[string]*layout.Process
	news   chan struct{} // there may be something newly due

	mu       sync.Mutex
	legs     []*progress
	statusAt int64            // the height of the newest status
	leader   *layout.Process  // the node that was first to the newest height
	sets     []set            // of each reign
	syncs    map[string]fetch // of new nodes, by name
}

func newLookout(l *layout.Layout) *lookout {
	look := &lookout{
		layout: l, byKey: nodesByKey(l), news: make(chan struct{}, 1), leader: l.Chain.Gateway,
		sets: firstSets(l), syncs: map[string]fetch{},
	}
	for leg := range len(look.sets) - 1 {
		look.legs = append(look.legs, newProgress(leg))
	}
	return look
}

// begin notes the start of the load, with the height from which its triggers count.
func (l *lookout) begin(height int64) {
	l.update(func() {
		for _, p := range l.legs {
			p.sawHeight(height, time.Now())
			p.saw(scenario.Start, moment{time.Now(), height})
		}
	})
}

// watched are the host's own nodes, and enough others for it to keep up: many for
// the first host, and one of each set for another that faults may strike.
func (e *Engine) watched() []*layout.Process {
	watched, others := layout.On(e.Host, e.Layout.Chain.Nodes), 0
	own := layout.On(e.Host, e.Layout.Processes)
	switch {
	case len(watched) == len(e.Layout.Chain.Nodes):
	case e.First:
		watched, others = append(watched, e.Layout.Chain.Gateway), 8
	case len(watched) == 0 && slices.ContainsFunc(own, func(p *layout.Process) bool { return MayStrike(e.Faults, p, scenario.Verbs...) }):
		others = 1
	}
	for _, nodes := range e.Layout.Chain.Cohorts() {
		for _, i := range e.Layout.Draws("watched/" + e.Host).Perm(len(nodes))[:min(others, len(nodes))] {
			if !slices.Contains(watched, nodes[i]) {
				watched = append(watched, nodes[i])
			}
		}
	}
	return watched
}

func (l *lookout) run(ctx context.Context, watched, syncing []*layout.Process) {
	var watching sync.WaitGroup
	for _, node := range watched {
		watching.Go(func() {
			for ok := true; ok; ok = wait.Sleep(ctx, retryInterval) {
				_ = l.listen(ctx, node) // nodes come and go
			}
		})
	}
	for _, node := range syncing {
		watching.Go(func() {
			l.followSync(ctx, node, max(50*time.Millisecond, time.Duration(len(syncing))*3*time.Millisecond))
		})
	}
	watching.Wait()
}

// listen follows a node's heights. Polling would be too late for blocks of 50 ms.
func (l *lookout) listen(ctx context.Context, node *layout.Process) error {
	return events.Listen(ctx, node.RPC, func(event events.Event) error {
		// The reply to the subscription has no height. Asking then covers what we missed.
		if height := event.Header.Height; l.sawHeight(node, height) || height == 0 {
			_ = l.askStatus(ctx, node) // or else another node will tell
		}
		return nil
	}, cmttypes.EventNewBlockHeader)
}

// sawHeight reports whether the status at that height is still unknown.
func (l *lookout) sawHeight(node *layout.Process, height int64) (wanted bool) {
	l.update(func() {
		if height > l.legs[0].height {
			l.leader = node
		}
		for _, p := range l.legs {
			p.sawHeight(height, time.Now())
		}
		wanted = height > l.statusAt
	})
	return wanted
}

func (l *lookout) askStatus(ctx context.Context, node *layout.Process) error {
	var answer struct{ Response struct{ Value []byte } }
	status := &changeovertypes.QueryStatusResponse{}
	if err := ask(ctx, node, `abci_query?path="/changeover.v1.Query/Status"`, &answer); err != nil {
		return err
	}
	if err := status.Unmarshal(answer.Response.Value); err != nil || status.Height == 0 {
		return errors.Join(err, errors.New("no status"))
	}
	l.update(func() {
		if status.Height > l.statusAt {
			l.statusAt = status.Height
			for _, p := range l.legs {
				p.sawStatus(status, time.Now())
			}
			l.sawSets(status)
		}
	})
	return nil
}

// letFinish gives a node a moment to commit the newest block. A height is seen when the quickest node has
// committed it, and for the slower ones that commit is under way, and not their next.
func (l *lookout) letFinish(ctx context.Context, node *layout.Process) {
	const moment, interval = time.Second, 5 * time.Millisecond
	l.mu.Lock()
	newest := l.legs[0].height
	l.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, moment)
	defer cancel()
	var info struct {
		Response struct {
			Height int64 `json:"last_block_height,string"`
		}
	}
	for ask(ctx, node, "abci_info", &info) == nil && info.Response.Height < newest && wait.Sleep(ctx, interval) {
		continue
	}
}

func (l *lookout) update(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	wait.Ring(l.news)
}

func (l *lookout) due(leg int, t scenario.Trigger) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.legs[leg].due(t, time.Now())
}

func (l *lookout) coming(leg int, t scenario.Trigger) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.legs[leg].coming(t, time.Now())
}
