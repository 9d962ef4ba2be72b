package load

import (
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"

	"example.org/changeover/lab/audit/record"
)

// Progress is a running count, for people who watch a rehearsal. The audit never reads it.
type Progress struct {
	Offered     int64         `json:"offered"`
	Saved       int64         `json:"saved"`
	Refused     int64         `json:"refused"`
	SlowestWait time.Duration `json:"slowest_wait"` // of the saved
	TotalWait   time.Duration `json:"total_wait"`
	// RecentSlowest is of those saved in the last second in which any was, and in the one before.
	RecentSlowest time.Duration `json:"recent_slowest"`
}

// ReadProgress sums the progress files of several shards. One that has not started counts as zero.
func ReadProgress(files ...string) Progress {
	var total Progress
	for _, file := range files {
		var shard Progress
		data, err := os.ReadFile(file)
		if err != nil || json.Unmarshal(data, &shard) != nil {
			continue
		}
		total.Add(shard)
	}
	return total
}

// Add counts in other shards.
func (p *Progress) Add(more Progress) {
	p.Offered += more.Offered
	p.Saved += more.Saved
	p.Refused += more.Refused
	p.SlowestWait = max(p.SlowestWait, more.SlowestWait)
	p.TotalWait += more.TotalWait
	p.RecentSlowest = max(p.RecentSlowest, more.RecentSlowest)
}

func (p Progress) write(file string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return fmt.Errorf("encode progress: %w", err)
	}
	if err := os.WriteFile(file+".new", data, 0o600); err != nil {
		return fmt.Errorf("write progress: %w", err)
	}
	return os.Rename(file+".new", file)
}

// tally counts a shard's payments. Probes are no part of the load, and fixed wallets' payments are reported apart.
type tally struct {
	mu       sync.Mutex
	progress Progress
	second   int64         // in which the last was saved
	slowest  time.Duration // of that second
}

func (t *tally) count(kind record.TxKind, change func(*Progress)) {
	if kind != record.Probe {
		t.mu.Lock()
		defer t.mu.Unlock()
		change(&t.progress)
	}
}

func (t *tally) offered(kind record.TxKind) { t.count(kind, func(p *Progress) { p.Offered++ }) }
func (t *tally) refused(kind record.TxKind) { t.count(kind, func(p *Progress) { p.Refused++ }) }

func (t *tally) saved(kind record.TxKind, wait time.Duration) {
	t.count(kind, func(p *Progress) {
		if now := time.Now().Unix(); now != t.second {
			t.second, t.slowest, p.RecentSlowest = now, 0, t.slowest
		}
		t.slowest = max(t.slowest, wait)
		p.Add(Progress{Saved: 1, SlowestWait: wait, TotalWait: wait, RecentSlowest: wait})
	})
}

func (t *tally) snapshot() Progress {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.progress
}
