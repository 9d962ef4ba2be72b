package load

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/internal/testnet"
	"example.org/changeover/lab/rehearsal/wire"
)

func TestABusyAccountSendsEachPaymentByItselfAndWaitsForNoAnswer(t *testing.T) {
	const wanted = 150
	network := testnet.Start(t, testnet.Options{Nodes: 1})
	onward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: network.Nodes[0].RPC})
	var distinct sync.Map
	var unanswered, batches atomic.Int64
	mute := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch bytes.Count(body, []byte("broadcast_tx_sync")) {
		case 0:
			r.Body = io.NopCloser(bytes.NewReader(body))
			onward.ServeHTTP(w, r)
		case 1:
			if _, again := distinct.LoadOrStore(string(body), true); !again {
				unanswered.Add(1)
			}
			<-r.Context().Done()
		default:
			batches.Add(1)
		}
	}))
	t.Cleanup(mute.Close)
	load := startLoad(t, network, func(cfg *Config) {
		cfg.Accounts, cfg.Rate = 1, 100
		cfg.Chain.Nodes["peer0"], cfg.Chain.AnyOrder = mute.Listener.Addr().String(), []string{"peer0"}
	})
	t.Cleanup(func() { require.NoError(t, load.shards.Wait()) })
	testnet.Await(t, "many requests at once", func() bool { return unanswered.Load() >= wanted })
	require.Zero(t, batches.Load())
}

func TestAnswersAndBlocksAreDelayedAsTheWireSays(t *testing.T) {
	const delay = 300 * time.Millisecond
	faults, file := wire.New(), filepath.Join(t.TempDir(), "wire")
	faults.Publish(file, func(err error) { t.Error(err) })
	faults.Delay(delay, "peer0")
	load := startLoad(t, testnet.Start(t, testnet.Options{Nodes: 1}), func(cfg *Config) { cfg.WireFile = file })
	load.awaitSaved(40)
	load.finish()

	entries, sent := testnet.Entries(t, load.dir), map[record.Hash]time.Time{}
	for _, e := range entries {
		if e.Attempt != nil && e.Attempt.Reply == record.Accepted {
			require.GreaterOrEqual(t, e.At.Sub(e.Attempt.Sent), delay)
			sent[e.Attempt.Tx] = e.Attempt.Sent
		}
	}
	require.NotEmpty(t, sent)
	for _, e := range entries {
		if e.Saved != nil {
			require.GreaterOrEqual(t, e.At.Sub(sent[e.Saved.Tx]), delay)
			require.Positive(t, e.Saved.Late)
		}
	}
}

func TestRequestsBeyondTheConnectionsWaitInOrder(t *testing.T) {
	cs, release := newConnections(t.Context(), "", fewConnections), make(chan struct{})
	defer close(release)
	for range fewConnections {
		cs.submit(func(*connection, bool) { <-release })
	}
	type turn struct {
		request int
		waited  bool
	}
	turns := make(chan turn)
	for i := range 10 {
		cs.submit(func(_ *connection, waited bool) { turns <- turn{i, waited} })
	}
	release <- struct{}{}
	for i := range 10 {
		require.Equal(t, turn{i, true}, <-turns)
	}
}

// twoRoads is a chain whose nodes take any order, and a wallet with a payment that waits for its block at the first.
func twoRoads(t *testing.T) *stream {
	c := newChain(Chain{AnyOrder: []string{"leaving", "staying"}}, &means{crowds: 1})
	c.layRoads(t.Context(), gateway.Service{Terms: map[string]int{"leaving": 1, "staying": 2}, Fit: []string{"leaving", "staying"}})
	c.advance(position{"staying", 1})
	c.entrances.add(position{"leaving", 1}, time.Now())
	return &stream{chain: c, node: "leaving", held: 1, flights: []*flight{{node: "leaving", landed: make(chan struct{})}}}
}

func TestAWalletHeedsAtOnceThatItsNodeHasGoneButReadsRefusalsInOrder(t *testing.T) {
	for reply, startsAgain := range map[record.Reply]bool{record.NoReply: true, record.Refused: false} {
		s := twoRoads(t)
		later := &flight{node: s.node, landed: make(chan struct{}), replies: []record.Reply{reply}}
		s.flights = append(s.flights, later)
		close(later.landed)
		s.noteFailure(later)
		require.Equal(t, !startsAgain, s.land(mostFlights))
	}
}

// heldRequests is a node that answers no broadcast until it is told to.
type heldRequests struct {
	address string
	calls   atomic.Int64
	answer  chan struct{}
}

func holdRequests(t *testing.T) *heldRequests {
	h := &heldRequests{answer: make(chan struct{})}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		h.calls.Add(1)
		select {
		case <-h.answer:
			_, _ = io.WriteString(w, `{"jsonrpc":"2.0","id":0,"result":{"code":0}}`)
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	h.address = server.Listener.Addr().String()
	return h
}

func TestOnlyAGatewayThatDrainsSparesWhatAnEjectedNodeHas(t *testing.T) {
	const sent, queued = connectionsPerCrowd, 3
	for drains, resent := range map[bool]int64{false: sent + queued, true: queued} {
		late, other := holdRequests(t), holdRequests(t)
		close(other.answer)
		writer, err := record.Create(t.TempDir(), "load0")
		require.NoError(t, err)
		c := newChain(
			Chain{Drains: drains, AnyOrder: []string{"late", "other"}, Nodes: map[string]string{"late": late.address, "other": other.address}},
			&means{crowds: 1, record: writer, wire: wire.New()})
		c.layRoads(t.Context(), gateway.Service{Terms: map[string]int{"late": 1, "other": 2}, Fit: []string{"late", "other"}})
		c.advance(position{"late", 1})
		s := &stream{chain: c, wake: make(chan struct{}, 1)}
		for range sent + queued {
			p := &payment{}
			p.signings = []*signing{{payment: p, bytes: []byte("tx")}}
			s.pending = append(s.pending, p)
		}
		require.True(t, s.push(position{"late", 1}))
		first := s.flights[0]
		testnet.Await(t, "a request on each connection", func() bool { return late.calls.Load() == sent })

		ejected := c.layRoads(t.Context(), gateway.Service{Terms: map[string]int{"other": 2}, Fit: []string{"other"}})
		require.Equal(t, []string{"late"}, ejected)
		c.advance(position{"other", 1})
		testnet.Await(t, "the wallet to move", func() bool { s.push(position{"other", 1}); return other.calls.Load() >= resent })
		close(late.answer)
		c.flying.Wait()
		testnet.Await(t, "the wallet to read every answer", func() bool { return s.push(position{"other", 1}) })
		c.flying.Wait()
		require.Equal(t, resent, other.calls.Load())
		require.EqualValues(t, sent, late.calls.Load())
		require.Equal(t, !drains, first.hasFailed())
		require.NoError(t, writer.Close())
	}
}

func TestAWalletsNextPaymentsGoWhereTheGatewayPrefers(t *testing.T) {
	s := twoRoads(t)
	s.followBalancer()
	require.Equal(t, "leaving", s.node)

	s.chain.layRoads(t.Context(), gateway.Service{Terms: map[string]int{"leaving": 1, "staying": 2}, Fit: []string{"staying"}})
	s.followBalancer()
	require.Equal(t, "staying", s.node)
	require.Len(t, s.flights, 1, "what the first node has kept is not sent again")
}
