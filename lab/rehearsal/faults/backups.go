package faults

import (
	"context"
	"slices"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// MayStrike reports whether a fault with one of the verbs could pick a process.
func MayStrike(faults []scenario.Fault, p *layout.Process, verbs ...scenario.Verb) bool {
	return firstThatMayStrike(faults, p, verbs...) >= 0
}

func firstThatMayStrike(faults []scenario.Fault, p *layout.Process, verbs ...scenario.Verb) int {
	return slices.IndexFunc(faults, func(f scenario.Fault) bool {
		return p.InGroup(f) && slices.Contains(verbs, f.Do)
	})
}

// keepBackups copies every disk that may be rolled back: a joining node's when
// it is first ready, and any other's at the first plan's approval. Those are also
// copied at the start, for a rollback that comes before the plan.
func (e *Engine) keepBackups(ctx context.Context) {
	var waiting, present []string
	for _, p := range layout.On(e.Host, e.Layout.Processes) {
		if p.IsNode() && MayStrike(e.Faults, p, scenario.Rollback) {
			waiting = append(waiting, p.Name)
			if !p.Joins() {
				present = append(present, p.Name)
			}
		}
	}
	e.backUp(present)
	for len(waiting) > 0 && wait.Sleep(ctx, 50*time.Millisecond) {
		var due []string
		waiting = slices.DeleteFunc(waiting, func(name string) bool {
			isDue := e.lookout.due(0, scenario.Trigger{Event: scenario.Planned}) && (!e.targets[name].Joins() || e.lookout.wasReady(name))
			if isDue {
				due = append(due, name)
			}
			return isDue
		})
		e.backUp(due)
	}
}

func (e *Engine) backUp(names []string) {
	if err := e.each(names, (*target).backUp); err != nil {
		e.fail(firstThatMayStrike(e.Faults, e.targets[names[0]].Process, scenario.Rollback), nil, err)
	}
}
