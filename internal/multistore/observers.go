package multistore

import (
	"cmp"
	"io"
	"slices"
	"sync"

	"cosmossdk.io/store/listenkv"
	"cosmossdk.io/store/tracekv"
	"cosmossdk.io/store/types"
)

// observers are those who are told of reads and writes: the SDK's tracer and its streaming listeners.
// They are set before the application starts.
type observers struct {
	listeners map[types.StoreKey]*types.MemoryListener
	tracer    io.Writer

	contextMu sync.Mutex
	context   types.TraceContext
}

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

// AddListeners has the writes to these stores kept for PopStateCache.
func (o *observers) AddListeners(keys []types.StoreKey) {
	if o.listeners == nil {
		o.listeners = map[types.StoreKey]*types.MemoryListener{}
	}
	for _, key := range keys {
		if !o.ListeningEnabled(key) {
			o.listeners[key] = types.NewMemoryListener()
		}
	}
}

// ListeningEnabled reports whether a store has a listener.
func (o *observers) ListeningEnabled(key types.StoreKey) bool { return o.listeners[key] != nil }

// PopStateCache returns the writes heard since it was last called, by store and then in order.
func (o *observers) PopStateCache() (writes []*types.StoreKVPair) {
	for _, listener := range o.listeners {
		writes = append(writes, listener.PopStateCache()...)
	}
	slices.SortStableFunc(writes, func(a, b *types.StoreKVPair) int { return cmp.Compare(a.StoreKey, b.StoreKey) })
	return writes
}

func (o *observers) listened(key types.StoreKey, store types.KVStore) types.KVStore {
	if !o.ListeningEnabled(key) {
		return store
	}
	return listenkv.NewStore(store, key, o.listeners[key])
}
