package ibcclient

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/results"
)

// A module's packet, such as the provider's rewards, is among the results of a block of 2,000 payments.
func BenchmarkReadingABlocksOwnEvents(b *testing.B) {
	event := abci.Event{Type: "transfer", Attributes: []abci.EventAttribute{
		{Key: "recipient", Value: "cosmos1vhhlzpy3qlfmeftkz4eslvzw52wz52g4fpc7em"}, {Key: "amount", Value: "475ulark"}, {Key: "msg_index", Value: "0"},
	}}
	payments := slices.Repeat([]*abci.ExecTxResult{{Events: slices.Repeat([]abci.Event{event}, 12)}}, 2000)
	stored, err := (&abci.ResponseFinalizeBlock{Events: []abci.Event{event}, TxResults: payments, AppHash: []byte{1}}).Marshal()
	require.NoError(b, err)
	byCometBFT := func(e *endpoint, ctx context.Context, height int64) ([]abci.Event, error) {
		result, err := e.rpc.BlockResults(ctx, &height)
		require.NoError(b, err)
		return result.FinalizeBlockEvents, nil
	}
	for _, c := range []struct {
		name   string
		stored []byte
		read   func(*endpoint, context.Context, int64) ([]abci.Event, error)
	}{
		{"CometBFT's client", stored, byCometBFT},
		{"of a stock node", stored, (*endpoint).ownEvents},
		{"of our node", results.WithoutTxResults(stored), (*endpoint).ownEvents},
	} {
		b.Run(c.name, func(b *testing.B) {
			answer, err := results.EncodeStored(7, c.stored)
			require.NoError(b, err)
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var call struct{ ID json.RawMessage }
				_ = json.NewDecoder(r.Body).Decode(&call)
				_, _ = w.Write(slices.Concat([]byte(`{"jsonrpc":"2.0","id":`), call.ID, []byte(`,"result":`), answer, []byte("}")))
			}))
			defer server.Close()
			chain, err := Dial("alder-1", server.URL)
			require.NoError(b, err)
			for b.Loop() {
				events, err := c.read(chain.endpoints[0], b.Context(), 7)
				require.NoError(b, err)
				require.Equal(b, []abci.Event{event}, events)
			}
		})
	}
}
