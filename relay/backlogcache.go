package relay

import (
	"slices"
	"sync"
	"time"
)

const (
	// A long backlog is worked from for this many times as long as it took to read, so that reading it
	// takes a small share of an endpoint's time however slow that is.
	workPerRead = 10
	// maxBacklogAge bounds how long a new packet can go unnoticed behind one.
	maxBacklogAge = 15 * time.Second
)

// backlogCache spares a direction from reading a backlog of many batches again for each of them. A stock
// node makes no blocks while it answers. An old backlog is harmless: what has changed fails its proof,
// or is redundant.
type backlogCache struct {
	long int // a backlog of no more than so many packets is read every time

	mu   sync.Mutex
	kept map[lane]*keptBacklog
}

type keptBacklog struct {
	backlog
	until time.Time
}

func newBacklogCache(long int) *backlogCache {
	return &backlogCache{long: long, kept: map[lane]*keptBacklog{}}
}

// get returns what is left of a lane's backlog, or else reads it.
func (c *backlogCache) get(l lane, read func() (backlog, error)) (backlog, error) {
	began := time.Now()
	c.mu.Lock()
	kept := c.kept[l]
	c.mu.Unlock()
	if kept != nil && began.Before(kept.until) && kept.size() > c.long {
		return kept.backlog, nil
	}
	b, err := read()
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.kept, l); err == nil && b.size() > c.long {
		c.kept[l] = &keptBacklog{b, time.Now().Add(min(workPerRead*time.Since(began), maxBacklogAge))}
	}
	return b, err
}

// settle takes note of a delivery. If it came to nothing, what is kept may be why.
func (c *backlogCache) settle(done []errand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(done) == 0 {
		clear(c.kept)
	}
	for _, e := range done {
		if kept := c.kept[e.lane]; kept != nil {
			kept.remove(e)
		}
	}
}

func (b *backlog) size() int { return len(b.inbound) + len(b.received) + len(b.unreceived) }

func (b *backlog) remove(done errand) {
	var list *[]uint64
	switch done.kind {
	case receive:
		list = &b.inbound
	case acknowledge:
		list = &b.received
	case timeOut:
		list = &b.unreceived
	case confirmClose:
		return
	}
	if i, found := slices.BinarySearch(*list, done.event.Packet.Sequence); found {
		*list = slices.Delete(*list, i, i+1)
	}
}
