package rpc

import (
	"context"
	"sync"

	"example.org/changeover/node/internal/fair"
)

// Waiters counts the calls whose answers are being held back, since each keeps a connection open. A server
// that runs out of connections hangs up on the address that has most. So each address is counted apart:
// it is turned away before that can happen to a call that matters, and cannot have another turned away.
type Waiters struct {
	connections int

	mu      sync.Mutex
	waiting map[fair.Client]int
}

// NewWaiters is for a server that takes so many connections. Zero means that it has no limit.
func NewWaiters(connections int) *Waiters {
	return &Waiters{connections: connections, waiting: map[fair.Client]int{}}
}

// Crowded reports whether to answer a request at once if it could make the node wait for nothing, such as by asking
// for a transaction that does not exist. So behind a proxy, where all have one address, those cannot make it Full.
func (w *Waiters) Crowded(request context.Context) bool { return w.holds(request, w.connections/2) }

// Full reports whether to turn a request away if it might wait at all.
func (w *Waiters) Full(request context.Context) bool {
	return w.holds(request, w.connections-w.connections/6)
}

func (w *Waiters) holds(request context.Context, count int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.connections > 0 && w.waiting[ClientOf(request)] >= count
}

// Enter counts a request until it leaves.
func (w *Waiters) Enter(request context.Context) (leave func()) {
	if keepsNoConnection(request) {
		return func() {}
	}
	client := ClientOf(request)
	w.add(client, 1)
	return func() { w.add(client, -1) }
}

// EnterUntilAside also returns [StepAside] for that request, after which it is counted only if it keeps a connection. Both are for one goroutine.
func (w *Waiters) EnterUntilAside(request context.Context) (stepAside, leave func()) {
	counted := w.Enter(request)
	return func() {
		StepAside(request)
		counted()
		counted = w.Enter(request)
	}, func() { counted() }
}

func (w *Waiters) add(client fair.Client, count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting[client] += count; w.waiting[client] == 0 {
		delete(w.waiting, client)
	}
}

// ClientOf takes all calls from within the process for one client's.
func ClientOf(request context.Context) (client fair.Client) {
	if conn := fair.ConnOf(request); conn != nil {
		client = conn.Client()
	}
	return client
}
