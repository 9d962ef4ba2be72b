package pace

import "context"

// Priority is a call's claim on a server that allows too few.
type Priority int

const (
	// Ordinary is the default.
	Ordinary Priority = iota
	// Vital is for short work on which a link or a node depends.
	Vital
	// Polling is for the few loops that watch for news, and would use up any allowance.
	Polling
	priorities
)

// rota is the order of turns, in which a priority with no call waiting is passed over.
// None is shut out, since polls are how vital work is found.
var rota = [...]Priority{Vital, Vital, Ordinary, Vital, Vital, Polling, Vital, Vital, Ordinary}

type priorityKey struct{}

// As gives a priority to every call under the context.
func As(ctx context.Context, p Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, p)
}

func priorityOf(ctx context.Context) Priority {
	p, _ := ctx.Value(priorityKey{}).(Priority)
	return p
}
