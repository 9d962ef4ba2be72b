package faults

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A fetch is how far a new node has come.
type fetch struct {
	done, total int64 // bytes; the total is zero until it has chosen a snapshot
	complete    bool
	ready       bool
	wasReady    bool
	asked       time.Time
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

// syncsFollowed are the nodes whose progress the host needs: a whole new set, for the first host
// to see a trigger that counts it, and otherwise its own that must be copied when ready.
func (e *Engine) syncsFollowed() []*layout.Process {
	return slices.DeleteFunc(slices.Clone(e.Layout.Chain.Nodes), func(p *layout.Process) bool {
		counted := slices.ContainsFunc(e.Faults, func(f scenario.Fault) bool {
			return p.Serves(f.Leg+1) && (f.At.Event == scenario.Syncing || f.At.Event == scenario.Ready)
		})
		needed := e.First && counted || p.Host.Name == e.Host && p.Joins() && MayStrike(e.Faults, p, scenario.Rollback)
		return !needed
	})
}

// awaitsSync reports whether a plan waits for a node, so that its progress can make something come due.
func (l *lookout) awaitsSync(node *layout.Process) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.legs, func(p *progress) bool {
		return node.Serves(p.leg+1) && p.happened(scenario.Planned) && (!p.happened(scenario.Ready) || !l.syncs[node.Name].wasReady)
	})
}

// followSync polls a node whenever a plan waits for it.
func (l *lookout) followSync(ctx context.Context, node *layout.Process, interval time.Duration) {
	for wait.Sleep(ctx, interval) {
		if !l.awaitsSync(node) {
			continue
		}
		var answer struct {
			Stage   string
			Fetched json.Number `json:"state_bytes_fetched"`
			Total   json.Number `json:"state_bytes_total"`
		}
		answered := ask(ctx, node, "changeover_node", &answer) == nil
		l.update(func() {
			f := l.syncs[node.Name]
			f.ready, f.asked = answered && (answer.Stage == "ready" || answer.Stage == "uncounted"), time.Now()
			f.wasReady = f.wasReady || f.ready
			if answered {
				f.complete = f.complete || answer.Stage != "joining"
				f.done, _ = answer.Fetched.Int64()
				f.total, _ = answer.Total.Int64()
			}
			l.syncs[node.Name] = f
			for _, p := range l.legs {
				if node.Serves(p.leg+1) && p.happened(scenario.Planned) {
					l.sawSyncs(p)
				}
			}
		})
	}
}

func (l *lookout) sawSyncs(p *progress) {
	var joiners []fetch
	var readyPower int64
	newSet := l.sets[p.leg+1]
	for _, node := range l.layout.Crew(p.leg + 1) {
		f := l.syncs[node.Name]
		if node.Joins() && node.Leg == p.leg {
			joiners = append(joiners, f)
		}
		if f.ready && f.asked.After(p.events[scenario.Planned].at) {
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
