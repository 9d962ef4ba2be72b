// Package remote is the node's one client of the RPC servers that its operator has named.
// They are believed no more than peers are: an answer is well formed, and whoever asks must verify it.
package remote

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"

	"example.org/changeover/internal/admit"
)

// Timeout is how long a server gets for a small answer.
const Timeout = 10 * time.Second

// A Server has CometBFT's calls. No error of theirs shows more of its address than its name does.
type Server struct {
	*rpchttp.HTTP
	address string
}

// String is the server's scheme, host and port. The rest of an address may be a credential.
func (s *Server) String() string { return admit.Name(s.address) }

// Dated returns a client of the same server that also reports the time at which that says it gave each answer.
func (s *Server) Dated(hear func(asked, answered, told time.Time)) *Server {
	client, _ := admit.DialDated(s.address, hear) // Dial has accepted the address
	return &Server{client, s.address}
}

// Servers are in their operator's order.
type Servers []*Server

// Dial takes each address once, however often it is given. It does no I/O.
func Dial(addresses []string) (servers Servers, _ error) {
	for i, address := range addresses {
		address = strings.TrimSpace(address)
		if address == "" || slices.ContainsFunc(servers, func(s *Server) bool { return s.address == address }) {
			continue
		}
		client, err := admit.Dial(address)
		if err != nil {
			return nil, fmt.Errorf("RPC server %d: %w", i+1, err)
		}
		servers = append(servers, &Server{client, address})
	}
	return servers, nil
}

// An Answer is what one server gave, or why it gave nothing.
type Answer[T any] struct {
	From  *Server
	Value T
	// Err names the server.
	Err error
}

// AskAll asks every server at once, and returns their answers in order, when each has answered or had [Timeout].
// A panic in ask is that server's failure.
func AskAll[T any](ctx context.Context, servers Servers, ask func(context.Context, *Server) (T, error)) []Answer[T] {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	answers := make([]Answer[T], len(servers))
	var asking sync.WaitGroup
	for i, server := range servers {
		asking.Go(func() { answers[i] = askOne(ctx, server, ask) })
	}
	asking.Wait()
	return answers
}

func askOne[T any](ctx context.Context, server *Server, ask func(context.Context, *Server) (T, error)) (answer Answer[T]) {
	defer func() {
		if answer.From = server; answer.Err != nil {
			answer.Err = fmt.Errorf("%s: %w", server, answer.Err)
		}
	}()
	defer admit.Recover(&answer.Err)
	answer.Value, answer.Err = ask(ctx, server)
	return answer
}
