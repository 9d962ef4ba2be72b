// Package serving lets a read of the disk know whom it is for. CometBFT and the SDK read through the same stores whoever has
// asked, and pass no context. So code that serves a request declares that, for as long as it runs on its goroutine.
//
// A declaration is a frame on the stack, known by its address. Making one costs a call, and only a failed read looks for it.
package serving

import (
	"net/http"
	"runtime"
	"slices"
)

// Kind is whom a goroutine works for.
type Kind int

// The kinds. Only [Node] may not fail.
const (
	// Node is its own work, such as a block. It is what holds if nothing is declared.
	Node Kind = iota
	// Request is a client's or a peer's. Declare it only where a panic ends just that request.
	Request
	// Query is a request's read of the application's state. Outside a request it counts for nothing.
	Query
)

// As calls work for a kind of caller. The innermost declaration holds.
func As(kind Kind, work func()) { frames[kind](work) }

// HTTP declares each call of a handler a [Request]. An http.Server outlives a panic in one.
func HTTP(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		As(Request, func() { handler.ServeHTTP(w, r) })
	})
}

// Current returns what this goroutine has declared.
func Current() Kind {
	var declared []Kind // innermost first
	for _, address := range stack() {
		if kind := slices.Index(addresses[:], address); kind >= 0 {
			declared = append(declared, Kind(kind))
		}
	}
	if !slices.Contains(declared, Request) {
		return Node
	}
	return declared[0]
}

var frames = [...]func(func()){Node: asNode, Request: asRequest, Query: asQuery}

//go:noinline
func asNode(work func()) { work() }

//go:noinline
func asRequest(work func()) { work() }

//go:noinline
func asQuery(work func()) { work() }

// addresses are those to which work returns in each of the frames.
var addresses = func() (found [len(frames)]uintptr) {
	for kind, frame := range frames {
		frame(func() { found[kind] = stack()[1] })
	}
	return found
}()

// stack begins with its caller.
func stack() []uintptr {
	for size := 256; ; size *= 4 {
		addresses := make([]uintptr, size)
		if depth := runtime.Callers(2, addresses); depth < size {
			return addresses[:depth]
		}
	}
}
