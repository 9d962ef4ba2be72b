package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/fair"
)

const (
	websocketPath = "/websocket"

	// largeBytes is the size from which an answer is counted against bufferedBytes, and a request needs a turn to be parsed.
	largeBytes = 256 << 10
	// bufferedBytes bounds the heads, bodies and websocket messages that are coming in or being answered, and the large answers that are waiting to be read.
	bufferedBytes = 256 << 20
	// longestTurn keeps a call that is stuck from holding up the others.
	longestTurn = 2 * time.Second
	// fewCalls is the longest batch of light calls that needs no turn.
	fewCalls = 4
)

// lightMethods cost about as much to answer as to ask. Those who watch a node's health use them.
var lightMethods = []string{"health", "status", "abci_info", "changeover_node", "num_unconfirmed_txs"}

// shares are what clients compete for, besides connections.
type shares struct {
	websockets *fair.Pool
	buffers    *fair.Pool
	aside      *fair.Pool
	hurried    *hurried
	// Turns bound the calls that are under way. Package background shares the cores among those.
	// Calls to the application have their own, since they also wait for it to finish a block.
	reads, queries *fair.Turns
	// public is for the calls of all public addresses together, in place of turns. It may be nil.
	public *fair.Budget
}

func newShares(config *cmtconfig.RPCConfig) *shares {
	return &shares{
		websockets: fair.NewPool(int64(max(1, config.MaxSubscriptionClients))),
		buffers:    fair.NewPool(max(bufferedBytes, config.MaxBodyBytes)),
		hurried:    newHurried(hurriedBytes),
		aside:      fair.NewPool(asideBytes),
		reads:      fair.NewTurns(max(1, runtime.GOMAXPROCS(0)/2), longestTurn),
		queries:    fair.NewTurns(max(2, runtime.GOMAXPROCS(0)/2), longestTurn),
	}
}

// serve holds a request to its client's share. Calls from within the process are not held to any.
func (s *shares) serve(w http.ResponseWriter, r *http.Request, maxBodyBytes int64, next http.Handler) {
	conn := fair.ConnOf(r.Context())
	if conn == nil {
		next.ServeHTTP(w, r)
		return
	}
	conn.PauseMeter()
	defer conn.Meter(s.buffers, weighHead)
	defer conn.Idle()
	v := s.newVisit(w, conn)
	defer v.end()

	size := min(r.ContentLength, maxBodyBytes)
	switch {
	case r.URL.Path == websocketPath && v.take(s.websockets, 1):
		conn.Serve()
		conn.Last()
		s.awaitMessage(r.Context())
		next.ServeHTTP(w, r)
	case r.URL.Path == websocketPath, size >= fair.UnmeteredBytes && !v.take(s.buffers, size):
		refuseRequest(w, errBusy)
	default:
		v.awaitClient()
		r = r.WithContext(v.in(r.Context()))
		if size < 0 {
			r.Body = &unmeasured{ReadCloser: r.Body, visit: v, paid: fair.UnmeteredBytes}
		}
		next.ServeHTTP(v, r)
	}
}

var errBusy = errors.New("the node is busy, and this address has its share of it")

// unmeasured is a body that names no length. It takes room as it comes.
type unmeasured struct {
	io.ReadCloser
	visit      *visit
	read, paid int64
}

func (u *unmeasured) Read(into []byte) (int, error) {
	n, err := u.ReadCloser.Read(into)
	if u.read += int64(n); u.read > u.paid {
		more := u.read + u.read/4 - u.paid // so that a large one takes few leases
		if !u.visit.take(u.visit.shares.buffers, more) {
			return 0, errBusy
		}
		u.paid += more
		u.visit.awaitClient()
	}
	return n, err
}

// awaitMessage gives up the room of a websocket's last message, and has the next take its own as it comes.
func (s *shares) awaitMessage(socket context.Context) {
	if conn := fair.ConnOf(socket); conn != nil {
		conn.Meter(s.buffers, fair.Length)
	}
}

// serveMessage is for one that has all come in. If it lost its room as one that stalls, its call would still keep it in memory.
func (*shares) serveMessage(socket context.Context) {
	if conn := fair.ConnOf(socket); conn != nil {
		conn.PauseMeter()
	}
}

// ClientOf takes all calls from within the process for one client's.
func ClientOf(request context.Context) (client fair.Client) {
	if conn := fair.ConnOf(request); conn != nil {
		client = conn.Client()
	}
	return client
}

// A visit is one request from the network, and what it holds.
type visit struct {
	http.ResponseWriter
	shares  *shares
	conn    *fair.Conn
	leases  []*fair.Lease
	cost    cost            // of the call in hand
	core    background.Turn // the RPC has shared its turns among clients already, and so counts as one
	endTurn func()
	hasRoom bool // for all that it is writing
}

func (s *shares) newVisit(w http.ResponseWriter, conn *fair.Conn) *visit {
	return &visit{ResponseWriter: w, shares: s, conn: conn, endTurn: func() {}}
}

type visitKey struct{}

func (v *visit) in(request context.Context) context.Context {
	if v != nil {
		request = background.With(request, &v.core)
	}
	return context.WithValue(request, visitKey{}, v)
}

// visitOf returns nil for a call from within the process, or a small one over a websocket that is not public.
func visitOf(request context.Context) *visit {
	v, _ := request.Value(visitKey{}).(*visit)
	return v
}

func (v *visit) take(room *fair.Pool, size int64) bool {
	lease := room.Take(v.conn.Client(), size, v.hangUp)
	if lease != nil {
		v.leases = append(v.leases, lease)
	}
	return lease != nil
}

// awaitClient is for while the request is still coming in, and while the answer is going out.
func (v *visit) awaitClient() {
	for _, lease := range append(v.leases, v.conn.Lease) {
		lease.AwaitClient()
	}
}

// work is for a request that has all come in. It returns once the work may begin, or false if the client has gone.
func (v *visit) work(ctx context.Context, on cost) bool {
	if v == nil {
		return true
	}
	for _, lease := range append(v.leases, v.conn.Lease) {
		lease.Serve()
	}
	v.cost = on
	if v.endTurn(); on == light {
		return true
	}
	await := v.shares.reads.Await
	switch {
	case v.shares.public != nil && v.conn.Client().Public():
		await = v.shares.public.Await
	case on == query:
		await = v.shares.queries.Await
	}
	end, err := await(ctx, v.conn.Client())
	if err != nil {
		return false
	}
	v.endTurn = func() { v.core.End(); end() }
	return on == query || v.core.Take(ctx) == nil // a query takes its own, once it has passed the gate
}

// Write ends the turn, since an answer is whole before any of it is sent.
func (v *visit) Write(answer []byte) (int, error) {
	if !v.hasRoom {
		defer v.shares.untilRead(v.conn, answer)()
	}
	v.endTurn()
	v.awaitClient()
	return v.ResponseWriter.Write(answer)
}

// inPieces is for an answer whose first piece would end the turn before the large one had its room.
func (v *visit) inPieces(large []byte) (sent func()) {
	if v == nil || v.ResponseWriter == nil { // a websocket's is put together first
		return func() {}
	}
	leave := v.shares.untilRead(v.conn, large)
	v.hasRoom = true
	return func() { leave(); v.hasRoom = false }
}

func (v *visit) hangUp() { _ = v.conn.Close() }

func (v *visit) end() {
	v.endTurn()
	for _, lease := range v.leases {
		lease.Leave()
	}
}

// A cost says which turns a call waits for.
type cost int

const (
	light cost = iota // none
	read
	query
)

// costOf counts broadcasts as light: they mostly wait, and the mempool takes them one by one.
func costOf(method string) cost {
	switch {
	case slices.Contains(lightMethods, method), isBroadcast(method):
		return light
	case method == "abci_query", method == "check_tx":
		return query
	default:
		return read
	}
}

func isBroadcast(method string) bool { return strings.HasPrefix(method, "broadcast_tx_") }

// goesWhole is true of a batch of broadcasts, and of a few light calls. Those that may wait for a block go together only among themselves.
func goesWhole(batch []rpctypes.RPCRequest) bool {
	return !slices.ContainsFunc(batch, func(call rpctypes.RPCRequest) bool {
		return isBroadcast(call.Method) != isBroadcast(batch[0].Method) ||
			costOf(call.Method) != light || len(batch) > fewCalls && !isBroadcast(call.Method)
	})
}
