package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pubsubquery "github.com/cometbft/cometbft/libs/pubsub/query"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/gorilla/websocket"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
)

// These are as in CometBFT.
const (
	longestSilence = 30 * time.Second
	pingEvery      = 27 * time.Second
)

// controlRest follows each of a client's pings and pongs. They are outside the budget, and six bytes long.
const controlRest = 100 * time.Millisecond

// longCall is how long a call runs before the socket looks whether its client is still there.
const longCall = 250 * time.Millisecond

// A socket is a client's websocket. CometBFT's reads nothing until it has answered a call, and a broadcast may wait for a block.
// Nor does it give a sign of where a call ends, so a public address's turn would last while it left the answer unread.
// Here each call is answered as if it had come by HTTP, and its turn has ended before anything is sent.
type socket struct {
	server        *Server
	subscriptions subscriptions // with a budget, if the address is public
	routes        *Routes
	conn          *websocket.Conn
	open          context.Context
	gone          context.CancelFunc
	writing       sync.Mutex
	unanswered    lazy.Count
	waits         atomic.Pointer[waits]
}

func (s *Server) websockets(routes Routes) http.HandlerFunc {
	upgrader := websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }} // as in CometBFT
	return func(w http.ResponseWriter, r *http.Request) {
		name := fmt.Sprint("websocket ", s.sockets.Add(1))
		p := &socket{server: s, routes: &routes}
		p.subscriptions = subscriptions{config: s.config, feed: routes.Events, subscriber: name, client: ClientOf(r.Context()), send: p.write}
		if p.subscriptions.client.Public() {
			p.subscriptions.budget = s.shares.public
		}
		var err error
		if p.conn, err = upgrader.Upgrade(w, r, nil); err == nil { // or else the client has been told why not
			p.serve(r.Context())
		}
	}
}

func (p *socket) serve(ctx context.Context) {
	ctx, cancel := context.WithCancel(context.WithValue(ctx, socketKey{}, p))
	conn := p.conn
	p.open, p.gone = ctx, cancel
	defer func() {
		cancel()
		_ = conn.Close()
		_ = p.routes.Events.Unsubscribe(p.subscriptions.subscriber, nil) // fails if it never subscribed
	}()
	defer context.AfterFunc(p.server.open, p.part)()
	go func() {
		for wait.Sleep(ctx, pingEvery) && conn.WriteControl(websocket.PingMessage, nil, time.Now().Add(eventTimeout)) == nil {
			continue
		}
	}()
	heard := func() error { return conn.SetReadDeadline(time.Now().Add(longestSilence)) }
	conn.SetPongHandler(func(string) error { return errors.Join(wait.For(ctx, controlRest), heard()) })
	conn.SetPingHandler(func(ping string) error {
		return errors.Join(conn.WriteControl(websocket.PongMessage, []byte(ping), time.Now().Add(eventTimeout)), wait.For(ctx, controlRest))
	})
	conn.SetReadLimit(p.server.config.MaxBodyBytes)
	for next := p.nextMessage; heard() == nil; {
		text, err := next()
		var message []byte
		if err == nil {
			message, err = io.ReadAll(text)
		}
		if err != nil {
			return
		}
		p.server.shares.serveMessage(ctx)
		next = sync.OnceValues(p.nextMessage)
		p.take(message, next)
		p.awaitWrites()
		p.server.shares.awaitMessage(ctx)
	}
}

// nextMessage waits for one to begin, and reads only its head. If the client has gone instead, its calls end.
func (p *socket) nextMessage() (io.Reader, error) {
	_, text, err := p.conn.NextReader()
	if err != nil {
		p.gone()
	}
	return text, err
}

// part closes the socket at a stop, once its calls have their answers.
func (p *socket) part() {
	p.unanswered.Await(p.open)
	_ = p.conn.WriteControl(websocket.CloseMessage, websocket.FormatCloseMessage(websocket.CloseGoingAway, ErrStopping.Error()), time.Now().Add(eventTimeout))
	_ = p.conn.Close()
}

// socketKey marks the context of a call that came by a websocket.
type socketKey struct{}

// take returns once a call has been answered, or has stepped aside. So calls take effect in their order.
// During a long call it runs next, since only a read shows that a client has gone. Not so for a broadcast, whose sender need not stay.
func (p *socket) take(message []byte, next func() (io.Reader, error)) {
	var v *visit
	if p.subscriptions.budget != nil || len(message) >= largeBytes {
		v = p.newVisit()
	}
	if !v.work(p.open, read) {
		return
	}
	var call rpctypes.RPCRequest
	unreadable := checkShape(message, 0)
	if unreadable == nil {
		call, unreadable = loneCall(message)
	}
	if v == nil && slices.Contains(bulkyMethods, call.Method) {
		v = p.newVisit()
	}
	ctx, end := v.in(p.open), func() {}
	if v != nil {
		end = v.end
	}
	p.unanswered.Enter()
	respond := func(ctx context.Context) {
		defer p.unanswered.Leave()
		answer, sent := func() (answer []byte, sent func()) {
			defer end()
			if unreadable != nil {
				answer = encodeAnswer(rpctypes.RPCParseError(unreadable))
			} else {
				answer = p.answer(ctx, call, message)
			}
			return answer, p.server.shares.untilRead(fair.ConnOf(p.open), answer)
		}()
		defer sent()
		if len(answer) > 0 {
			_ = p.write(answer) // if it fails, so does the next read
		}
	}
	if isBroadcast(call.Method) {
		p.server.shares.begin(ctx, len(message), respond)
		return
	}
	_ = p.conn.SetReadDeadline(time.Time{})                         // a client that waits for an answer is not silent. A failure shows at the next read.
	defer time.AfterFunc(longCall, func() { _, _ = next() }).Stop() // which gives the socket the same again
	respond(ctx)
}

// bulkyMethods can have answers of many megabytes, so even a private websocket's take turns.
var bulkyMethods = []string{"block", "block_by_hash", "block_results", "block_search", "genesis", "genesis_chunked", "tx", "tx_search", "unconfirmed_txs"}

// newVisit returns nil within the process.
func (p *socket) newVisit() *visit {
	conn := fair.ConnOf(p.open)
	if conn == nil {
		return nil
	}
	return p.server.shares.newVisit(nil, conn)
}

// answer returns nothing for a notification, or if the client has gone.
func (p *socket) answer(ctx context.Context, call rpctypes.RPCRequest, message []byte) []byte {
	switch {
	case call.ID == nil:
		return nil
	case call.Method == "subscribe", call.Method == "unsubscribe", call.Method == "unsubscribe_all":
		result, err := p.changeSubscriptions(call)
		return encodeAnswer(Answer(call, result, err))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(message))
	if err != nil {
		return encodeAnswer(Answer(call, nil, err))
	}
	request.RemoteAddr = p.conn.RemoteAddr().String()
	var answer bytes.Buffer
	(*p.server.handler.Load()).ServeHTTP(element{&answer, http.Header{}}, request)
	return answer.Bytes()
}

func (p *socket) changeSubscriptions(call rpctypes.RPCRequest) (any, error) {
	events, subscriber, text := p.routes.Events, p.subscriptions.subscriber, ""
	switch {
	case call.Method == "unsubscribe_all":
		return &coretypes.ResultUnsubscribe{}, events.Unsubscribe(subscriber, nil)
	case !Params(call, "query", &text):
		return nil, errors.New("the call takes one parameter, a query")
	case call.Method == "subscribe":
		if admit := p.routes.AdmitSubscriber; admit != nil {
			if err := admit(); err != nil {
				return nil, err
			}
		}
		return p.subscriptions.subscribe(call, text)
	case len(text) > 4*maxQueryBytes: // it may be spaced otherwise than its subscription's
		return nil, errors.New("the query is longer than any subscription's")
	}
	wanted, err := pubsubquery.New(text)
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultUnsubscribe{}, events.Unsubscribe(subscriber, wanted)
}

func encodeAnswer(answer rpctypes.RPCResponse) []byte {
	return appendAnswer(make([]byte, 0, 64+len(answer.Result)), answer)
}

// write sends the pieces of one message, and hangs up on a client that does not read in time.
// It copies no large one, since hundreds of subscriptions may be sending the same.
func (p *socket) write(pieces ...[]byte) (err error) {
	p.writing.Lock()
	defer p.writing.Unlock()
	_ = p.conn.SetWriteDeadline(time.Now().Add(eventTimeout)) // which only notes it
	switch {
	case len(pieces) == 1:
		err = p.conn.WriteMessage(websocket.TextMessage, pieces[0])
	case !slices.ContainsFunc(pieces, func(piece []byte) bool { return len(piece) >= largeBytes }):
		err = p.conn.WriteMessage(websocket.TextMessage, slices.Concat(pieces...))
	default:
		var message io.WriteCloser
		if message, err = p.conn.NextWriter(websocket.TextMessage); err == nil {
			_, err = (*net.Buffers)(&pieces).WriteTo(message)
			err = errors.Join(err, message.Close())
		}
	}
	if err != nil {
		_ = p.conn.Close()
	}
	return err
}

// awaitWrites keeps a client that is not reading its answers from adding to them.
func (p *socket) awaitWrites() {
	p.writing.Lock()
	defer p.writing.Unlock()
}
