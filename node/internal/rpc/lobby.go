package rpc

import (
	"context"
	"sync"

	"example.org/changeover/node/internal/fair"
)

// Lobby counts the calls whose answers are being held back, since each keeps a connection open. A server
// that runs out of connections hangs up on the address that has most. So each address is counted apart:
// it is turned away before that can happen to a call that matters, and cannot have another turned away.
type Lobby struct {
	connections int

	mu      sync.Mutex
	waiting map[fair.Client]int
}

// NewLobby is for a server that takes so many connections. Zero means that it has no limit.
func NewLobby(connections int) *Lobby {
	return &Lobby{connections: connections, waiting: map[fair.Client]int{}}
}

// Crowded reports whether to answer a request at once if it could make the node wait for nothing, such as by asking
// for a transaction that does not exist. So behind a proxy, where all have one address, those cannot make it Full.
func (l *Lobby) Crowded(request context.Context) bool { return l.holds(request, l.connections/2) }

// Full reports whether to turn a request away if it might wait at all.
func (l *Lobby) Full(request context.Context) bool {
	return l.holds(request, l.connections-l.connections/6)
}

func (l *Lobby) holds(request context.Context, count int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.connections > 0 && l.waiting[clientOf(request)] >= count
}

// Enter counts a request until it leaves.
func (l *Lobby) Enter(request context.Context) (leave func()) {
	client := clientOf(request)
	l.add(client, 1)
	return func() { l.add(client, -1) }
}

func (l *Lobby) add(client fair.Client, count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting[client] += count; l.waiting[client] == 0 {
		delete(l.waiting, client)
	}
}

// clientOf takes all calls from within the process, or over websockets, for one client's.
func clientOf(request context.Context) (client fair.Client) {
	if conn := fair.ConnOf(request); conn != nil {
		client = conn.Client()
	}
	return client
}
