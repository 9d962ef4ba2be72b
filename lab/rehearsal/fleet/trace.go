package fleet

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/process"
)

const (
	// One node is looked at so often on average, however many the host has. The pauses vary, so as not to keep step with blocks.
	lookEvery = 40 * time.Millisecond
	// eachAtMostEvery spares a node that has a small machine to itself. A minute still has 300 looks at it.
	eachAtMostEvery = 200 * time.Millisecond
	// activityEvery is short beside the time that a node takes to join.
	activityEvery = 2 * time.Second
)

// traceFile is outside the node's home, which a fault may wipe. It is empty for a process that is not traced.
func (f *Fleet) traceFile(p *layout.Process) string {
	if !f.Scenario.Trace || !p.IsNode() || p.Chain != f.Layout.Chain.ID {
		return ""
	}
	return f.Path("logs", p.Name+".trace")
}

// recordTrace moves a node's marks into the record. That waits for the end of the run, so that it costs the run nothing.
func (f *Fleet) recordTrace(p *layout.Process) {
	const marksInAnEntry = 1 << 16
	file, err := os.Open(f.traceFile(p))
	if err != nil {
		return // it is not traced, has never started, or is a program that has no tracer
	}
	defer os.Remove(file.Name())
	defer file.Close()
	for marks := make([]byte, marksInAnEntry*trace.MarkBytes); err == nil; {
		var read int
		if read, err = io.ReadFull(file, marks); read > 0 {
			f.Record.Write(record.Entry{Chain: p.Chain, Node: p.Name, Trace: &record.Trace{Marks: marks[:read]}})
		}
	}
}

// SampleActivity records what the threads of this host's nodes of the chain, and its load clients, are doing, until ctx ends.
func (f *Fleet) SampleActivity(ctx context.Context) error {
	nodes := f.Own(slices.Concat(f.Layout.Chain.Nodes, f.Layout.Role(layout.Load)))
	if !f.Scenario.Trace || len(nodes) == 0 {
		return nil
	}
	stretches, every := make([]stretch, len(nodes)), max(lookEvery, eachAtMostEvery/time.Duration(len(nodes)))
	for i := 0; wait.Sleep(ctx, rand.N(2*every)); i = (i + 1) % len(nodes) {
		stretches[i] = f.look(nodes[i], stretches[i])
	}
	return nil
}

// A stretch is the time since a node's last entry. Its zero value has not begun.
type stretch struct {
	began  time.Time
	usage  process.Usage
	queued time.Duration
	looks  record.Activity
}

// look returns the stretch that goes on from now. The time for which a node is down or paused is in none.
func (f *Fleet) look(p *layout.Process, s stretch) stretch {
	threads, running := f.supervisor.Threads(p.Name)
	if !running || threads.Stopped {
		return stretch{}
	}
	a := &s.looks
	a.Looks++
	a.ThreadsOnDisk += threads.OnDisk
	if threads.Runnable > 0 {
		a.Runnable++
	} else if threads.OnDisk > 0 {
		a.OnlyOnDisk++
	}
	if time.Since(s.began) < activityEvery {
		return s
	}
	next := stretch{began: time.Now(), queued: f.supervisor.Queued(p.Name)}
	if next.usage, running = f.supervisor.Usage(p.Name); !running {
		return stretch{}
	}
	if sameProcess := next.usage.Uptime >= next.began.Sub(s.began); sameProcess {
		a.Over, a.Queued = next.began.Sub(s.began), max(0, next.queued-s.queued)
		a.CPU, a.Kernel = next.usage.CPU-s.usage.CPU, next.usage.Kernel-s.usage.Kernel
		f.Record.Write(record.Entry{Chain: p.Chain, Node: p.Name, Activity: a})
	}
	return next
}
