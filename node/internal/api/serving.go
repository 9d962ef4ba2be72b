package api

import (
	"context"
	"strings"

	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/serving"
)

// innerPath is the key of what a call of ABCIQuery asks for.
type innerPath struct{}

// asQuery calls BaseApp, which recovers from a panic. It lets a query fail on damaged data, and not what judges a transaction:
// none may be refused for what the node cannot read. It fails only if ctx ends first.
func asQuery(ctx context.Context, method string, call func() error) (err error) {
	if !isRelayed(method) {
		turn := background.TurnOf(ctx)
		if err := turn.Take(ctx); err != nil {
			return err
		}
		defer turn.End()
	}
	if inner, ok := ctx.Value(innerPath{}).(string); ok {
		method = inner
	}
	serving.As(serving.Request, func() {
		if method == BroadcastTx || simulates(method) {
			err = call()
		} else {
			serving.As(serving.Query, func() { err = call() })
		}
	})
	return err
}

// isRelayed is true of the methods that the SDK passes on to the RPC or back to BaseApp. They may wait for a block, or hold a lock that one needs.
func isRelayed(method string) bool {
	return strings.HasPrefix(method, txService) || strings.HasPrefix(method, cometService)
}
