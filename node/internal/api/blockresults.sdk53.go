package api

import "context"

// gateBlockResults has nothing to do: this SDK has no such method.
func (*API) gateBlockResults(func(context.Context, int64) error) {}
