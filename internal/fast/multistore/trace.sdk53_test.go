package multistore_test

import (
	"bytes"
	"testing"

	"cosmossdk.io/store/types"
	"github.com/stretchr/testify/require"
)

func sameTraces(t *testing.T, w *twins) {
	w.same(func(stores eitherStore) any {
		var trace bytes.Buffer
		stores.SetTracer(&trace).SetTracingContext(types.TraceContext{"height": 4})
		branch := stores.CacheMultiStore()
		branch.GetKVStore(keys["acc"]).Set([]byte("key"), []byte("value"))
		branch.Write()
		stores.GetKVStore(keys["acc"]).Get([]byte("key"))
		require.NotEmpty(t, trace.String())
		return trace.String()
	})
}
