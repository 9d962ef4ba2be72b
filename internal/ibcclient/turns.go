package ibcclient

import (
	"context"
	"time"
)

const (
	// TurnLength is how long a task goes by one endpoint of each chain.
	TurnLength = 10 * time.Second
	// longestTurn ends a round of work that an endpoint draws out.
	longestTurn = 5 * time.Minute
)

// Turns has one task go by every endpoint of a chain in turn, or by every pair of two chains' endpoints. One that says that there is
// nothing to do gives no sign of having lied, so only the task's own count says whose turn it is. No answer moves it, nor any other task.
//
// The zero value begins with each chain's first endpoint. It is not safe for concurrent use.
type Turns struct {
	count  int // of those begun
	ends   time.Time
	ctx    context.Context //nolint:containedctx // it lasts for several rounds
	cancel context.CancelFunc
}

// Begin gives a round of work its context, in which each request goes first to the endpoint whose turn it is. Pass the same context
// and chains each time. What a round leaves running in the background ends with the turn.
func (t *Turns) Begin(ctx context.Context, chains ...*Chain) context.Context {
	if Pairs(chains...) == 1 {
		return ctx
	}
	if time.Now().Before(t.ends) {
		return t.ctx
	}
	if t.cancel != nil {
		t.cancel()
	}
	ctx, t.cancel = context.WithTimeout(ctx, longestTurn)
	// Every chain moves on at each turn, and the later ones by one more after each round of the earlier.
	rest, endpoint := t.count, 0
	for _, c := range chains {
		endpoint += rest % len(c.endpoints)
		ctx, rest = c.beginningWith(ctx, endpoint), rest/len(c.endpoints)
	}
	t.count, t.ends, t.ctx = t.count+1, time.Now().Add(TurnLength), ctx
	return ctx
}

// End has the next round begin the next turn. Call it when answers were well formed but proved useless.
func (t *Turns) End() { t.ends = time.Time{} }

// Pairs is how many turns it takes to have gone by every pair of the chains' endpoints.
func Pairs(chains ...*Chain) int {
	pairs := 1
	for _, c := range chains {
		pairs *= len(c.endpoints)
	}
	return pairs
}

type turnKey struct{ chain *Chain }

func (c *Chain) beginningWith(ctx context.Context, endpoint int) context.Context {
	return context.WithValue(ctx, turnKey{c}, uint32(endpoint%len(c.endpoints)))
}

// first is the endpoint whose turn it is under a context, or else the preferred one.
func (c *Chain) first(ctx context.Context) (endpoint uint32, inTurns bool) {
	if endpoint, inTurns = ctx.Value(turnKey{c}).(uint32); inTurns {
		return endpoint, true
	}
	return c.Preferred(), false
}

// movedOn has requests go first to the next endpoint. It ends no turn.
func (c *Chain) movedOn(ctx context.Context) context.Context {
	if endpoint, inTurns := c.first(ctx); inTurns {
		return c.beginningWith(ctx, int(endpoint)+1)
	}
	c.Rotate()
	return ctx
}

func (c *Chain) outOfTurns(ctx context.Context) context.Context {
	return context.WithValue(ctx, turnKey{c}, nil)
}

// Order lists the endpoints as a request under the context would try them.
func (c *Chain) Order(ctx context.Context) (endpoints []int) {
	for _, e := range c.toAsk(ctx) {
		endpoints = append(endpoints, int(e.index))
	}
	return endpoints
}

type promptlyKey struct{}

// Promptly has requests pass over endpoints that have lately been slow, even in their turns. Those may be the only honest ones,
// so the same work must also be done without it, whenever [Chain.PassesOver] says so.
func Promptly(ctx context.Context) context.Context {
	return context.WithValue(ctx, promptlyKey{}, true)
}

func isPrompt(ctx context.Context) bool { return ctx.Value(promptlyKey{}) != nil }

// PassesOver reports whether [Promptly] would keep a request from the endpoint that the context has it go to.
func (c *Chain) PassesOver(ctx context.Context) bool {
	return c.toAsk(ctx)[0] != c.toAsk(Promptly(ctx))[0]
}
