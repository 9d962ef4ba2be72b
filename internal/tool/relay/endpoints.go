package relay

import (
	"context"
	"slices"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

// A pass through a slow endpoint can outlast a packet's life, yet that endpoint may be the only honest one.
// So a relayer that takes turns passes over the slow ones, and a second relayer takes their turns beside it.

// forSlowEndpoints are the second relayer's. It carries only what the first has left, and shares none of its failures.
func (o Options) forSlowEndpoints() Options {
	memories := map[string]*Memory{}
	for chain, memory := range o.Memories {
		memories[chain] = memory.ofSlowEndpoints()
	}
	o.Patience, o.Memories, o.Report = o.Patience+ibcclient.TurnLength, memories, nil
	return o
}

// awaitTurn gives the next pass its endpoints.
func (c *relayer) awaitTurn(ctx context.Context) context.Context {
	if !c.options.TakesTurns {
		return ctx
	}
	if !c.forSlow {
		return ibcclient.Promptly(c.turns.Begin(ctx, c.chains...))
	}
	for {
		for range ibcclient.Pairs(c.chains...) {
			inTurn := c.turns.Begin(ctx, c.chains...)
			if slices.ContainsFunc(c.chains, func(chain *ibcclient.Chain) bool { return chain.PassesOver(inTurn) }) {
				return inTurn
			}
			c.turns.End()
		}
		if !wait.Sleep(ctx, idleInterval) {
			return ctx
		}
	}
}

// leave goes on to other endpoints, since those of these chains may have been of no use.
func (c *relayer) leave(chains ...*ibcclient.Chain) {
	if c.options.TakesTurns {
		c.turns.End()
		return
	}
	for _, chain := range chains {
		chain.Rotate()
	}
}
