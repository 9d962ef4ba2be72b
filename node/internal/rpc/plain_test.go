package rpc

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var aBroadcast = `{"jsonrpc":"2.0","id":812,"method":"broadcast_tx_sync","params":{"tx":"` + strings.Repeat("Cp+/", 107) + `"}}`

func FuzzAPlainRequestIsReadAsAnyOtherIs(f *testing.F) {
	for _, seed := range []string{
		aBroadcast, "[" + aBroadcast + " ,\n" + aBroadcast + "] ", `{"id": "a", "params": { "prove" : true, "page": null, "n": 0 }}`, `{"id":1,"id":2,"params":{}}`,
	} {
		require.NotNil(f, plainCalls(plain(seed)), seed)
		f.Add(seed)
	}
	for _, seed := range []string{
		``, `[]`, `{}`, `{"id":01}`, `{"id":1,}`, `[{"id":1},]`, `{"id":1}x`, `{"id":1.5}`, `{"id":9007199254740993}`, `{"id":"`, `{"id":"a\"b"}`,
		`{"id":1,"ID":2}`, `{"id":1,"id":null}`, "{\"id\":\"\xff\"}", `{"id":1,"method":5}`, `{"id":1,"params":{"a":truer}}`, `{"id":1,"params":`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body string) {
		if calls := plainCalls(plain(body)); calls != nil {
			require.Equal(t, anyCalls([]byte(body), 0), calls)
		}
		if members := PlainMembers(plain(body)); members != nil {
			var want map[string]json.RawMessage
			require.NoError(t, json.Unmarshal([]byte(body), &want))
			require.Equal(t, want, members)
		}
	})
}

func BenchmarkParsingABroadcast(b *testing.B) {
	body := []byte(aBroadcast)
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			plainCalls(body)
		}
	})
	b.Run("any", func(b *testing.B) {
		for b.Loop() {
			anyCalls(body, 0)
		}
	})
}
