package swarmseam

import (
	"sync"
	"sync/atomic"
)

// Progress is how far a client has come. The zero value is ready for use, from any goroutine.
type Progress struct {
	received atomic.Int64

	mu  sync.Mutex
	now Reading
}

// Reading is progress at one moment.
type Reading struct {
	// Held and Total are bytes of the checkpoint. Until it is all here, Total is the peers' word.
	Held, Total int64
	// Received is what this process has taken from peers, changesets included.
	Received   int64
	Peers      int
	BlocksLeft int64 // to replay
}

// Read returns the progress so far.
func (p *Progress) Read() Reading {
	p.mu.Lock()
	defer p.mu.Unlock()
	reading := p.now
	reading.Received = p.received.Load()
	return reading
}

// Receive counts bytes that have come from a peer.
func (p *Progress) Receive(bytes int) { p.received.Add(int64(bytes)) }

// Report says how much of the state is here.
func (p *Progress) Report(held, total int64, peers int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now = Reading{Held: held, Total: total, Peers: peers}
}

// Replaying counts a changeset that has come.
func (p *Progress) Replaying(received int, blocksLeft int64) {
	p.Receive(received)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.now.BlocksLeft = blocksLeft
}
