package rehearsal

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize/english"

	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/x/changeover/types"
)

// narrator prints lines with the time since the rehearsal began.
type narrator struct {
	mu    sync.Mutex
	to    io.Writer
	log   io.Writer
	began time.Time
}

func newNarrator(to io.Writer) *narrator {
	if to == nil {
		to = io.Discard
	}
	return &narrator{to: to, log: io.Discard, began: time.Now()}
}

func (n *narrator) say(format string, args ...any) {
	n.write(io.MultiWriter(n.log, n.to), format, args...)
}

// note is for the log alone.
func (n *narrator) note(format string, args ...any) { n.write(n.log, format, args...) }

func (n *narrator) write(to io.Writer, format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	seconds := int(time.Since(n.began).Seconds())
	fmt.Fprintf(to, "%2d:%02d  %s\n", seconds/60, seconds%60, fmt.Sprintf(format, args...))
}

// tip is what the run last heard from the chain.
type tip struct {
	status   *types.QueryStatusResponse
	advanced time.Time // when the height last rose
}

// follow keeps the network's tip fresh, and prints a line at each new phase
// and every few seconds, until ctx ends.
func (n *Network) follow(ctx context.Context) error {
	const every = 5 * time.Second
	var printed time.Time
	return poll(ctx, 200*time.Millisecond, func() (bool, error) {
		before := n.lastTip()
		now := before
		brief, cancel := context.WithTimeout(ctx, every)
		defer cancel()
		if status, err := n.Status(brief); err == nil && status.Height > before.status.Height {
			now = tip{status: status, advanced: time.Now()}
			n.tip.Store(&now)
		}
		if now.status.Changeover.Phase != before.status.Changeover.Phase || time.Since(printed) >= every {
			printed = time.Now()
			n.narrator.say("%s%s", describe(now, n.loadProgress()), n.strained())
		}
		return false, nil
	})
}

// followSteps says now and then what the set-up is waiting for, and how far the two large chains have come.
func (n *Network) followSteps(ctx context.Context) error {
	const every = 20 * time.Second
	for wait.Sleep(ctx, every) {
		var steps []string
		for what := range n.steps.Range {
			steps = append(steps, fmt.Sprint(what))
		}
		if len(steps) == 0 {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		chain, _ := n.Chain.Height(brief) // zero says as much as the error would
		cancel()
		brief, cancel = context.WithTimeout(ctx, time.Second)
		hub, _ := n.Hub.Height(brief)
		cancel()
		n.narrator.say("  chain at %d, hub at %d; %s under way: %s%s", chain, hub, english.Plural(len(steps), "step", ""), slices.Min(steps), n.strained())
	}
	return nil
}

func (n *Network) lastTip() tip {
	if t := n.tip.Load(); t != nil {
		return *t
	}
	return tip{status: &types.QueryStatusResponse{}, advanced: time.Now()}
}

func (n *Network) loadProgress() (total load.Progress) {
	for _, said := range n.loadNotes() {
		total.Add(said.Payments)
	}
	return total
}

// strained names the machines that are running out of cores or memory.
func (n *Network) strained() string {
	const busy, littleMemory = 0.9, 300e6
	var worst []string
	for _, host := range n.hosts {
		strain := n.noteOf(host.Name).Strain
		if len(n.hosts) > 1 && (strain.Busy > busy || strain.FreeMemory > 0 && strain.FreeMemory < littleMemory) {
			worst = append(worst, fmt.Sprintf("%s(%.0f%%, %.1f GB free)", host.Name, 100*strain.Busy, strain.FreeMemory/1e9))
		}
	}
	if len(worst) == 0 {
		return ""
	}
	return fmt.Sprintf("; %d strained: %s", len(worst), strings.Join(worst[:min(3, len(worst))], " "))
}

func describe(t tip, payments load.Progress) string {
	s := t.status
	phase := overview.PhaseOf(s.Changeover.Phase)
	line := fmt.Sprintf("  height %-5d %-9s  saved %d of %d, slowest %.1fs", s.Height, phase, payments.Saved, payments.Offered, payments.SlowestWait.Seconds())
	if payments.Refused > 0 {
		line += fmt.Sprintf("; %d REFUSED", payments.Refused)
	}
	if l := s.Changeover.HandoffHeight; l > 0 {
		line += fmt.Sprintf("; L = %d", l)
	} else if gate := s.Gate; gate != nil && gate.TotalPower > 0 {
		line += fmt.Sprintf("; %.0f%% ready: %s", 100*float64(gate.ReadyPower)/float64(gate.TotalPower), gate.Reason)
	}
	if silence := time.Since(t.advanced); silence > 10*time.Second {
		line += fmt.Sprintf("; no block for %.0fs", silence.Seconds())
	}
	return line
}
