package fair

import (
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// A probe sleeps for probeEvery, and then lets all else run that is ready to. If that takes strained longer, the process lacks cores.
	probeEvery, strained = 10 * time.Millisecond, 2 * time.Millisecond
	// The estimate falls while probes are late for over a quarter of the time, and otherwise rises.
	rise, fall = 1.1, 0.75
	// leastSpare is what the public gets however busy the node is.
	leastSpare = 0.02
	// unaskedProbes lets a node sleep that has no public.
	unaskedProbes = 500
)

// A gauge estimates how many cores are left over for the public. It goes by how long a goroutine waits for one,
// and so sees other processes and a container's limit as well as the node's own work. See journal/bug-K16-strangers-on-few-cores.md.
type gauge struct {
	probe func() (late time.Duration)

	mu     sync.Mutex
	cores  float64
	probes int // that are still to be made
}

// spareCores is one for the process, as Go's queue for cores is.
var spareCores = (&gauge{probe: probe}).read

// Strained reports whether the process has less than a core to spare.
func Strained() bool { return spareCores() < 1 }

func probe() (late time.Duration) {
	began := time.Now()
	time.Sleep(probeEvery)
	runtime.Gosched()
	return time.Since(began) - probeEvery
}

func allCores() float64 { return float64(max(2, runtime.GOMAXPROCS(0))) }

func (g *gauge) read() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.probes == 0 {
		g.cores = allCores()
		go func() {
			for g.note(g.probe()) {
				continue
			}
		}()
	}
	g.probes = unaskedProbes
	return g.cores
}

// note reports whether to probe again.
func (g *gauge) note(late time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if late < strained {
		g.cores = min(g.cores*rise, allCores())
	} else {
		g.cores = max(g.cores*math.Pow(fall, float64(1+late/probeEvery)), leastSpare)
	}
	g.probes--
	return g.probes > 0
}
