package machine

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// Strain is how hard a machine has lately been working. It is zero where the system does not say.
type Strain struct {
	Busy       float64 // the share of its cores
	FreeMemory float64 // bytes
}

// Gauge measures strain over a few seconds at a time. The zero value is ready for use.
type Gauge struct {
	mu          sync.Mutex
	at          time.Time
	idle, total float64
	last        Strain
}

// Read gives the latest measure.
func (g *Gauge) Read() Strain {
	const period = 5 * time.Second
	g.mu.Lock()
	defer g.mu.Unlock()
	if time.Since(g.at) < period {
		return g.last
	}
	g.at = time.Now()
	g.last.FreeMemory, _ = FreeMemory()
	if idle, total := cpuSeconds(); total > g.total {
		g.last.Busy = 1 - (idle-g.idle)/(total-g.total)
		g.idle, g.total = idle, total
	}
	return g.last
}

func cpuSeconds() (idle, total float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := fs.Stat() // zero if it fails
	c := stat.CPUTotal
	idle = c.Idle + c.Iowait
	return idle, idle + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
}
