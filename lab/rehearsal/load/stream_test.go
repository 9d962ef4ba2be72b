package load

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/gateway"
)

func TestAWalletStartsAgainIfANodeNeitherHasNorTakesAnOverduePayment(t *testing.T) {
	for answer, held := range map[string]int{"tx already exists in cache": 1, "catching up": 0, "mempool is full": 0} {
		t.Run(answer, func(t *testing.T) {
			nodes := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(gateway.NodeHeader, "another")
				if call, _ := io.ReadAll(r.Body); bytes.Contains(call, []byte("abci_info")) {
					_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":0,"result":{"response":{"last_block_height":"9"}}}`)
				} else {
					_, _ = fmt.Fprintf(w, `{"jsonrpc":"2.0","id":0,"error":{"code":-32603,"message":"Internal error","data":%q}}`, answer)
				}
			}))
			defer nodes.Close()
			writer, err := record.Create(t.TempDir(), "load")
			require.NoError(t, err)
			defer writer.Close()
			p := &payment{}
			p.signings = []*signing{{payment: p}}
			s := stream{chain: newChain(Chain{RPC: nodes.Listener.Addr().String()}, writer, &tally{}), pending: []*payment{p}, node: "first", held: 1}
			s.findGap(t.Context())
			require.Equal(t, held, s.held)
		})
	}
}

func TestAWalletWhoseNodeHasBeenGoneDoesNotWaitForItsTurnToSearch(t *testing.T) {
	s := stream{chain: &chain{}, node: "first", held: 1, contacted: time.Now()} // no search may begin
	s.chain.silences.noteGone("first", s.contacted.Add(-time.Second))
	s.chain.silences.noteGone("another", s.contacted.Add(time.Second))
	s.findGap(t.Context())
	require.Equal(t, 1, s.held)
	s.chain.silences.noteGone("first", s.contacted.Add(time.Second))
	s.findGap(t.Context())
	require.Zero(t, s.held)
}
