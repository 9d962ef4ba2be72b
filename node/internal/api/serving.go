package api

import (
	"context"

	"example.org/changeover/node/internal/serving"
)

// innerPath is the key of what a call of ABCIQuery asks for.
type innerPath struct{}

// asQuery calls BaseApp, which recovers from a panic. It lets a query fail on damaged data, and not what judges a transaction:
// none may be refused for what the node cannot read.
func asQuery(ctx context.Context, method string, call func()) {
	if inner, ok := ctx.Value(innerPath{}).(string); ok {
		method = inner
	}
	serving.As(serving.Request, func() {
		if method == BroadcastTx || simulates(method) {
			call()
		} else {
			serving.As(serving.Query, call)
		}
	})
}
