// Package lobby counts the clients whose answers are being held back, since each keeps a connection open.
package lobby

import "sync/atomic"

// Lobby is safe for concurrent use.
type Lobby struct {
	connections int64
	waiting     atomic.Int64
}

// New returns the lobby of a server that takes so many connections. Zero means that it has no limit.
func New(connections int) *Lobby { return &Lobby{connections: int64(connections)} }

// Crowded reports whether to answer at once those who could make a node wait for nothing, such as by asking
// for a transaction that does not exist. So they alone can never make it Full.
func (l *Lobby) Crowded() bool { return l.holds(l.connections / 2) }

// Full reports whether to turn away everyone who might wait. That leaves some connections for all else.
func (l *Lobby) Full() bool { return l.holds(l.connections - l.connections/6) }

func (l *Lobby) holds(count int64) bool { return l.connections > 0 && l.waiting.Load() >= count }

// Enter counts a client until it leaves.
func (l *Lobby) Enter() (leave func()) {
	l.waiting.Add(1)
	return func() { l.waiting.Add(-1) }
}
