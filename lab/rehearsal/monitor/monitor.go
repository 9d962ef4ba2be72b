// Package monitor watches a rehearsal from its first machine, and tells people how it is going.
// What the audit goes by is recorded apart from this, by package observer.
package monitor

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/cluster"
	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/internal/steps"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/x/changeover/types"
)

// Monitor knows what the chain last said of itself.
type Monitor struct {
	*site.Site
	chains  *chains.Chains
	cluster *cluster.Cluster
	steps   *steps.Steps
	tip     atomic.Pointer[Tip]
}

// New does no I/O.
func New(at *site.Site, chains *chains.Chains, cluster *cluster.Cluster, steps *steps.Steps) *Monitor {
	return &Monitor{Site: at, chains: chains, cluster: cluster, steps: steps}
}

// Tip is what the run last heard from the chain.
type Tip struct {
	Status   *types.QueryStatusResponse
	Advanced time.Time // when the height last rose
}

// Follow keeps the tip fresh, and prints a line at each new phase
// and every few seconds, until ctx ends.
func (m *Monitor) Follow(ctx context.Context) error {
	const every = 5 * time.Second
	var printed time.Time
	return waiting.Poll(ctx, 200*time.Millisecond, func() (bool, error) {
		before := m.LastTip()
		now := before
		brief, cancel := context.WithTimeout(ctx, every)
		defer cancel()
		if status, err := m.chains.Status(brief); err == nil && status.Height > before.Status.Height {
			now = Tip{Status: status, Advanced: time.Now()}
			m.tip.Store(&now)
		}
		if now.Status.Changeover.Phase != before.Status.Changeover.Phase || time.Since(printed) >= every {
			printed = time.Now()
			m.Narrator.Say("%s%s", describe(now, m.cluster.LoadProgress()), m.cluster.Strained())
		}
		return false, nil
	})
}

// FollowSteps says now and then what the set-up is waiting for, and how far the two large chains have come.
func (m *Monitor) FollowSteps(ctx context.Context) error {
	const every = 20 * time.Second
	for wait.Sleep(ctx, every) {
		steps := m.steps.UnderWay()
		if len(steps) == 0 {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		chain, _ := m.chains.Chain.Height(brief) // zero says as much as the error would
		cancel()
		brief, cancel = context.WithTimeout(ctx, time.Second)
		hub, _ := m.chains.Hub.Height(brief)
		cancel()
		m.Narrator.Say("  chain at %d, hub at %d; %s under way: %s%s", chain, hub, english.Plural(len(steps), "step", ""), slices.Min(steps), m.cluster.Strained())
	}
	return nil
}

// LastTip is as of the last time that Follow asked.
func (m *Monitor) LastTip() Tip {
	if t := m.tip.Load(); t != nil {
		return *t
	}
	return Tip{Status: &types.QueryStatusResponse{}, Advanced: time.Now()}
}

func describe(t Tip, payments load.Progress) string {
	s := t.Status
	phase := handoff.Phase(s.Changeover.Phase)
	line := fmt.Sprintf("  height %-5d %-9s  saved %d of %d, slowest %.1fs", s.Height, phase, payments.Saved, payments.Offered, payments.SlowestWait.Seconds())
	if payments.Refused > 0 {
		line += fmt.Sprintf("; %d REFUSED", payments.Refused)
	}
	if l := s.Changeover.HandoffHeight; l > 0 {
		line += fmt.Sprintf("; L = %d", l)
	} else if gate := s.Gate; gate != nil && gate.TotalPower > 0 {
		line += fmt.Sprintf("; %.0f%% ready: %s", 100*float64(gate.ReadyPower)/float64(gate.TotalPower), gate.Reason)
	}
	if silence := time.Since(t.Advanced); silence > 10*time.Second {
		line += fmt.Sprintf("; no block for %.0fs", silence.Seconds())
	}
	return line
}
