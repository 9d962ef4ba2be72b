package node

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	gateway "github.com/grpc-ecosystem/grpc-gateway/runtime"
	"google.golang.org/grpc/peer"

	"example.org/changeover/node/internal/fair"
)

const restBroadcast = "/cosmos/tx/v1beta1/txs"

// senders remembers whose broadcasts by gRPC and REST are under way. The SDK hands
// the node a transaction's bytes and nothing else, so all would share one place in vetting.
type senders struct {
	mu      sync.Mutex
	sending map[cmttypes.TxKey][]fair.Client
}

func (s *senders) note(tx cmttypes.Tx, address string) (done func()) {
	key, client := tx.Key(), fair.ClientAt(address)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sending == nil {
		s.sending = map[cmttypes.TxKey][]fair.Client{}
	}
	s.sending[key] = append(s.sending[key], client)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.sending[key], client)
		if s.sending[key] = slices.Delete(s.sending[key], i, i+1); len(s.sending[key]) == 0 {
			delete(s.sending, key)
		}
	}
}

// of returns the last to have begun sending a transaction, or the zero client.
func (s *senders) of(tx cmttypes.Tx) (client fair.Client) {
	key := tx.Key()
	s.mu.Lock()
	defer s.mu.Unlock()
	if clients := s.sending[key]; len(clients) > 0 {
		client = clients[len(clients)-1]
	}
	return client
}

func (s *senders) noteGRPC(call context.Context, request *txtypes.BroadcastTxRequest) (done func()) {
	var address string
	if caller, ok := peer.FromContext(call); ok && caller.Addr != nil {
		address = caller.Addr.String()
	}
	return s.note(request.TxBytes, address)
}

// noteREST reads a broadcast as the gateway will, and leaves it for the gateway to read again. The SDK's server has limited its size.
func (s *senders) noteREST(routes *gateway.ServeMux, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.URL.Path == restBroadcast {
			var request txtypes.BroadcastTxRequest
			var read bytes.Buffer
			format, _ := gateway.MarshalerForRequest(routes, r)
			if format.NewDecoder(io.TeeReader(r.Body, &read)).Decode(&request) == nil {
				defer s.note(request.TxBytes, r.RemoteAddr)()
			}
			r.Body = io.NopCloser(io.MultiReader(&read, r.Body))
		}
		next.ServeHTTP(w, r)
	})
}
