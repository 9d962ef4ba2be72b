// Package precheck is how the fast mempool asks fastexec's ante handler to check signatures and nothing more.
package precheck

import sdk "github.com/cosmos/cosmos-sdk/types"

type key struct{}

// SignaturesOnly lets a check end as soon as it has found the signatures good. It has no effect in
// a block, or on an application without fastexec.
func SignaturesOnly(ctx sdk.Context) sdk.Context { return ctx.WithValue(key{}, true) }

// IsSignaturesOnly reports whether ctx came from SignaturesOnly.
func IsSignaturesOnly(ctx sdk.Context) bool { return ctx.Value(key{}) != nil }
