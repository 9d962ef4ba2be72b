package multistore

import (
	"io"
	"sync"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/cachemulti"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/tracekv"
	"cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
)

type tracing struct {
	tracer    io.Writer
	contextMu sync.Mutex
	context   types.TraceContext
}

// newObjectStore is nil, since this SDK has none.
func newObjectStore(types.StoreType) types.CommitStore { return nil }

// SetTracer has every read and write logged.
func (s *Store) SetTracer(to io.Writer) types.MultiStore {
	s.tracer = to
	return s
}

// SetTracingContext adds to what each line of the trace says.
func (s *Store) SetTracingContext(context types.TraceContext) types.MultiStore {
	s.contextMu.Lock()
	defer s.contextMu.Unlock()
	s.context = s.context.Merge(context)
	return s
}

// TracingEnabled reports whether there is a tracer.
func (o *observers) TracingEnabled() bool { return o.tracer != nil }

func (o *observers) tracingContext() types.TraceContext {
	o.contextMu.Lock()
	defer o.contextMu.Unlock()
	if o.context == nil {
		return nil
	}
	return o.context.Clone()
}

func (o *observers) traced(store types.KVStore) types.KVStore {
	if !o.TracingEnabled() {
		return store
	}
	return tracekv.NewStore(store, o.tracer, o.tracingContext())
}

func (s *Store) branch(now *loaded, parent func(types.StoreKey) types.KVStore) types.CacheMultiStore {
	if !s.TracingEnabled() {
		return newBlockBranch(parent, nil)
	}
	// Tracing is slow in any case, and the SDK's own branch knows how.
	stores := map[types.StoreKey]types.CacheWrapper{}
	for key := range now.stores {
		stores[key] = parent(key)
	}
	return cachemulti.NewStore(dbm.NewMemDB(), stores, nil, s.tracer, s.tracingContext())
}

func (k *kvStore) CacheWrapWithTrace(to io.Writer, context types.TraceContext) types.CacheWrap {
	return cachekv.NewStore(tracekv.NewStore(k, to, context))
}

func (c *blockCache) CacheWrapWithTrace(to io.Writer, context types.TraceContext) types.CacheWrap {
	return cachekv.NewStore(tracekv.NewStore(c, to, context))
}

// CacheWrapWithTrace is CacheMultiStore, as in the stock multistore.
func (s *Store) CacheWrapWithTrace(io.Writer, types.TraceContext) types.CacheWrap {
	return s.CacheWrap()
}

func (ignoredSettings) SetMetrics(metrics.StoreMetrics) {}
