package wire

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// Partition cuts the named processes off from all others, but not from each other, until heal
// is called. Several partitions may be in force at once.
//
// As on a real network, nothing is closed or refused: bytes just stop arriving, and those on
// connections that outlive the partition arrive after it.
func (n *Network) Partition(names ...string) (heal func()) {
	return n.impose(&fault{names: setOf(names), partition: true})
}

// Delay holds back everything that the named processes send, until undo is called.
// Delays on one process add up.
func (n *Network) Delay(by time.Duration, names ...string) (undo func()) {
	return n.impose(&fault{names: setOf(names), delay: by})
}

// Throttle caps each named process's upload, and separately its download, over all of its
// connections together, until undo is called.
func (n *Network) Throttle(bytesPerSecond int64, names ...string) (undo func()) {
	f := &fault{upload: map[string]*rate.Limiter{}, download: map[string]*rate.Limiter{}}
	for _, name := range names {
		f.upload[name] = rate.NewLimiter(rate.Limit(bytesPerSecond), segmentBytes)
		f.download[name] = rate.NewLimiter(rate.Limit(bytesPerSecond), segmentBytes)
	}
	return n.impose(f)
}

type fault struct {
	names            map[string]bool
	partition        bool
	delay            time.Duration
	upload, download map[string]*rate.Limiter
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

func (n *Network) impose(f *fault) (undo func()) {
	n.change(func(faults []*fault) []*fault { return append(faults, f) })
	return func() {
		n.change(func(faults []*fault) []*fault {
			return slices.DeleteFunc(faults, func(other *fault) bool { return other == f })
		})
	}
}

func (n *Network) change(edit func([]*fault) []*fault) {
	n.changing.Lock()
	defer n.changing.Unlock()
	old := n.conditions.Load()
	n.conditions.Store(newConditions(edit(slices.Clone(old.faults))))
	close(old.superseded)
	n.publish(n.conditions.Load().faults)
}

// conditions are the faults in force at one moment. They never change, so the proxies read them
// without a lock.
type conditions struct {
	faults     []*fault
	superseded chan struct{}
}

func newConditions(faults []*fault) *conditions {
	return &conditions{faults: faults, superseded: make(chan struct{})}
}

func (c *conditions) cut(a, b string) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool { return f.partition && f.names[a] != f.names[b] })
}

func (c *conditions) delay(sender string) (total time.Duration) {
	for _, f := range c.faults {
		if f.names[sender] {
			total += f.delay
		}
	}
	return total
}

func (c *conditions) caps(sender, receiver string) (caps []*rate.Limiter) {
	for _, f := range c.faults {
		for _, limiter := range []*rate.Limiter{f.upload[sender], f.download[receiver]} {
			if limiter != nil {
				caps = append(caps, limiter)
			}
		}
	}
	return caps
}

// reserve takes size bytes from every cap between the two, and returns how long they must wait.
func (c *conditions) reserve(sender, receiver string, size int) (wait time.Duration) {
	for _, limiter := range c.caps(sender, receiver) {
		wait = max(wait, limiter.ReserveN(time.Now(), size).Delay())
	}
	return wait
}
