package ibcclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/pace"
)

const (
	attemptTimeout = 10 * time.Second
	// benchTime is how long an endpoint that kept us waiting is asked only as a last resort. It is
	// short, since the others may all be liars.
	benchTime = time.Minute
	// An endpoint is slow for a while after any answer that has taken this long. A rescue is a dozen answers in a row.
	slowAnswer, slowTime = 1500 * time.Millisecond, 30 * time.Second
)

type endpoint struct {
	name     string
	rpc      *rpchttp.HTTP
	plain    *jsonrpc.Client // the same endpoint, for answers that we decode ourselves
	index    uint32
	timedOut atomic.Pointer[time.Time] // nil once it has answered again
	dawdled  atomic.Pointer[time.Time]
	behind   atomic.Bool

	roundTrip roundTrip
	latest    atomic.Pointer[heardHeader]
}

func (e *endpoint) benched() bool {
	at := e.timedOut.Load()
	return at != nil && time.Since(*at) < benchTime
}

func (e *endpoint) slow() bool {
	at := e.dawdled.Load()
	return at != nil && time.Since(*at) < slowTime
}

func (e *endpoint) fit() bool { return !e.benched() && !e.behind.Load() }

// Call runs request against one endpoint after another until it succeeds. A request should check what it gets, so that a false
// answer fails over too. Outside [Turns], the next call starts with the first endpoint that gave an answer, even if that was "no".
func Call[T any](ctx context.Context, c *Chain, request func(context.Context, *rpchttp.HTTP) (T, error)) (T, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (T, error) { return request(ctx, e.rpc) })
}

// callEndpoints waits for an endpoint that limits its callers only when no other that is fit has answered.
// One that is passed over so stays preferred, since the others may be liars.
func callEndpoints[T any](ctx context.Context, c *Chain, request func(context.Context, *endpoint) (T, error)) (T, error) {
	var failures error
	first, inTurns := c.first(ctx)
	_, chosen := c.Chosen(ctx)
	left := c.toAsk(ctx)
	var busy []*endpoint
	for len(left) > 0 {
		e := left[0]
		left = left[1:]
		secondOpinion := isRefusal(failures) || errors.Is(failures, ErrNotIndexed)
		if secondOpinion && (e.benched() || isPrompt(ctx) && e.slow()) {
			break // it is not worth the wait
		}
		others := countFit(left, e)
		asking, withTimeout := ctx, context.WithTimeout
		hurried := others > 0 && !slices.Contains(busy, e) && ctx.Value(inTurnKey{}) == nil
		if hurried {
			asking = pace.Hurried(ctx)
		} else if others == 0 && !secondOpinion && (!chosen || countFit(c.endpoints, e) == 0) {
			withTimeout = pace.WithTimeout
		}
		attempt, cancel := withTimeout(asking, attemptTimeout)
		began := time.Now()
		answer, err := func() (_ T, err error) {
			defer admit.Recover(&err)
			return request(attempt, e)
		}()
		if (attempt.Err() != nil || errors.Is(err, pace.ErrLimited)) && ctx.Err() == nil {
			e.timedOut.Store(new(time.Now()))
		}
		if cancel(); time.Since(began) > slowAnswer {
			e.dawdled.Store(new(time.Now()))
		}
		if err == nil {
			if !chosen {
				e.timedOut.Store(nil)
			}
			if !chosen && !inTurns && !secondOpinion {
				c.preferred.CompareAndSwap(first, append(busy, e)[0].index)
			}
			return answer, nil
		}
		if hurried && errors.Is(err, pace.ErrBusy) {
			busy, left = append(busy, e), slices.Insert(left, others, e)
			continue
		}
		busy = slices.DeleteFunc(busy, func(other *endpoint) bool { return other == e })
		if failures = errors.Join(failures, err); ctx.Err() != nil {
			break
		}
	}
	var none T
	return none, fmt.Errorf("%s: %w", c.id, failures)
}

func countFit(endpoints []*endpoint, but *endpoint) (count int) {
	for _, e := range endpoints {
		if e != but && e.fit() {
			count++
		}
	}
	return count
}

type inTurnKey struct{}

// InTurn has requests wait for the preferred endpoint even if that is busy, so that a liar with time to spare cannot answer them all.
func InTurn(ctx context.Context) context.Context { return context.WithValue(ctx, inTurnKey{}, true) }

// toAsk lists the endpoints in the order in which a request tries them.
func (c *Chain) toAsk(ctx context.Context) []*endpoint {
	if only, chosen := c.Chosen(ctx); chosen {
		return c.endpoints[only : only+1]
	}
	first, _ := c.first(ctx)
	if !isPrompt(ctx) {
		return c.inOrder(first)
	}
	var prompt, rest []*endpoint
	for _, e := range c.inOrder(first) {
		if e.fit() && !e.slow() {
			prompt = append(prompt, e)
		} else {
			rest = append(rest, e)
		}
	}
	return append(prompt, rest...)
}

// inOrder lists the endpoints from first round to the one before it, with those that are benched or behind last.
func (c *Chain) inOrder(first uint32) []*endpoint {
	var fit, benched []*endpoint
	for i := range c.endpoints {
		if e := c.endpoints[(int(first)+i)%len(c.endpoints)]; !e.fit() {
			benched = append(benched, e)
		} else {
			fit = append(fit, e)
		}
	}
	return append(fit, benched...)
}

type onlyKey struct{ chain *Chain }

// Only has every request to this chain under the context go to one endpoint, by its place among those dialled.
// Whatever comes of them is then on that one's word.
func (c *Chain) Only(ctx context.Context, endpoint int) context.Context {
	return context.WithValue(ctx, onlyKey{c}, endpoint)
}

// Chosen is the endpoint that [Chain.Only] has named for a context, if any.
func (c *Chain) Chosen(ctx context.Context) (endpoint int, chosen bool) {
	endpoint, chosen = ctx.Value(onlyKey{c}).(int)
	return endpoint, chosen
}

// Endpoints is how many were dialled.
func (c *Chain) Endpoints() int { return len(c.endpoints) }

// EndpointName is what may be shown of an endpoint's address.
func (c *Chain) EndpointName(endpoint int) string { return c.endpoints[endpoint].name }

// Prompt lists the endpoints that have not lately kept us waiting. The preferred one comes last, as suits a second opinion.
func (c *Chain) Prompt() (endpoints []int) {
	for _, e := range c.inOrder(c.Preferred() + 1) {
		if !e.benched() {
			endpoints = append(endpoints, int(e.index))
		}
	}
	return endpoints
}

// SetBehind has an endpoint asked only once the others have failed, or gives it back its turns.
func (c *Chain) SetBehind(endpoint int, behind bool) { c.endpoints[endpoint].behind.Store(behind) }

// Preferred names the endpoint that is asked first outside [Turns], which is normally the last to have answered.
func (c *Chain) Preferred() uint32 { return c.preferred.Load() }

// Leave prefers the endpoint after the one named. Many may say so of one bad answer without
// leading back to it, as they might with [Chain.Rotate].
func (c *Chain) Leave(endpoint uint32) { c.preferred.Store((endpoint + 1) % uint32(len(c.endpoints))) }

// Rotate prefers the next endpoint. Call it when answers were well formed but proved useless.
func (c *Chain) Rotate() { c.Leave(c.Preferred()) }
