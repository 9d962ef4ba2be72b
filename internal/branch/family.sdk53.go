package branch

import (
	"io"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/tracekv"
	"cosmossdk.io/store/types"
)

func objectsOf(types.MultiStore) func(types.StoreKey) types.Store { return nil }

// TracingEnabled is never true.
func (*Branch) TracingEnabled() bool { return false }

// CacheWrapWithTrace is CacheMultiStore.
func (b *Branch) CacheWrapWithTrace(io.Writer, types.TraceContext) types.CacheWrap {
	return b.CacheWrap()
}

// SetTracer returns the branch as it is: tracing is turned on for the whole multistore, or not at all.
func (b *Branch) SetTracer(io.Writer) types.MultiStore { return b }

// SetTracingContext does nothing, likewise.
func (b *Branch) SetTracingContext(types.TraceContext) types.MultiStore { return b }

func (o *overlay) CacheWrapWithTrace(to io.Writer, context types.TraceContext) types.CacheWrap {
	return cachekv.NewStore(tracekv.NewStore(o, to, context))
}
