// Package lobby counts the clients whose answers are being held back, since each keeps a connection open.
package lobby

import "sync/atomic"

// Lobby is safe for concurrent use.
type Lobby struct {
	seats   int64
	waiting atomic.Int64
}

// New leaves a third of a server's connections to clients that do not wait. Zero means that it has no limit.
func New(connections int) *Lobby { return &Lobby{seats: int64(connections - connections/3)} }

// Full reports whether a newcomer should be turned away.
func (l *Lobby) Full() bool { return l.seats > 0 && l.waiting.Load() >= l.seats }

// Enter counts a client until it leaves. It never refuses one, which by now may have been promised a wait.
func (l *Lobby) Enter() (leave func()) {
	l.waiting.Add(1)
	return func() { l.waiting.Add(-1) }
}
