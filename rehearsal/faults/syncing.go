package faults

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"changeover/internal/wait"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/scenario"
)

// A fetch is how far a new node has come.
type fetch struct {
	done, total int64 // bytes; the total is zero until it has chosen a snapshot
	complete    bool
	ready       bool
	wasReady    bool
}

// syncedPercent is how much the joining nodes hold of the bytes that they need.
// They all fetch the same state, so each counts alike.
func syncedPercent(joiners []fetch) float64 {
	if len(joiners) == 0 {
		return 100
	}
	var sum float64
	for _, f := range joiners {
		switch {
		case f.complete:
			sum++
		case f.total > 0:
			sum += min(1, float64(f.done)/float64(f.total))
		}
	}
	return 100 * sum / float64(len(joiners))
}

// syncsFollowed are the new nodes whose progress the host needs: all, for the first host to
// see a trigger that counts them, and otherwise its own that must be copied when ready.
func (e *Engine) syncsFollowed() []*layout.Process {
	counts := func(f scenario.Fault) bool { return f.At.Event == scenario.Syncing || f.At.Event == scenario.Ready }
	return slices.DeleteFunc(e.Layout.Role(layout.NewNode), func(p *layout.Process) bool {
		needed := e.First && slices.ContainsFunc(e.Faults, counts) || p.Host.Name == e.Host && MayStrike(e.Faults, p, scenario.Rollback)
		return !needed
	})
}

// followSync polls a new node, until it can no longer make anything come due.
func (l *lookout) followSync(ctx context.Context, node *layout.Process, interval time.Duration) {
	for wait.Sleep(ctx, interval) {
		if l.wasReady(node.Name) && l.due(scenario.Trigger{Event: scenario.Ready}) {
			return
		}
		if !l.due(scenario.Trigger{Event: scenario.Planned}) {
			continue
		}
		var answer struct {
			Stage   string
			Fetched json.Number `json:"state_bytes_fetched"`
			Total   json.Number `json:"state_bytes_total"`
		}
		answered := ask(ctx, node, "changeover_node", &answer) == nil
		l.update(func(p *progress) {
			f := l.syncs[node.Name]
			f.ready = answered && answer.Stage == "ready"
			f.wasReady = f.wasReady || f.ready
			if answered {
				f.complete = f.complete || answer.Stage != "joining"
				f.done, _ = answer.Fetched.Int64()
				f.total, _ = answer.Total.Int64()
			}
			l.syncs[node.Name] = f
			l.sawSyncs(p)
		})
	}
}

func (l *lookout) sawSyncs(p *progress) {
	var joiners []fetch
	var readyPower int64
	newSet := l.sets[layout.NewNode]
	for _, node := range l.layout.Role(layout.NewNode) {
		if node.Joins() {
			joiners = append(joiners, l.syncs[node.Name])
		}
		if l.syncs[node.Name].ready {
			readyPower += newSet.powers[node.Name]
		}
	}
	p.sawSynced(syncedPercent(joiners), time.Now())
	if 3*readyPower > 2*newSet.total {
		p.saw(scenario.Ready, moment{time.Now(), p.height})
	}
}

func (l *lookout) wasReady(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.syncs[name].wasReady
}
