package rpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	pubsubquery "github.com/cometbft/cometbft/libs/pubsub/query"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
)

// These are as in CometBFT.
const (
	longestSilence = 30 * time.Second
	pingEvery      = 27 * time.Second
)

// controlRest follows each of a client's pings and pongs. They are outside the budget, and six bytes long.
const controlRest = 100 * time.Millisecond

// A publicSocket is the websocket of a public address, whose calls and events are held to the public's budget.
// CometBFT's gives no sign of where a call ends, so a turn would last while the client left the answer unread.
// Here each call is answered as if it had come by HTTP, and its turn has ended before anything is sent.
type publicSocket struct {
	server        *Server
	subscriptions subscriptions
	conn          *websocket.Conn
	open          context.Context
	writing       sync.Mutex
}

func (s *Server) servePublic(ctx context.Context, conn *websocket.Conn, events *cmttypes.EventBus) {
	ctx, cancel := context.WithCancel(ctx)
	socket := &publicSocket{server: s, subscriptions: subscriptions{s.config, events, s.shares.public}, conn: conn, open: ctx}
	defer func() {
		cancel()
		_ = conn.Close()
		_ = events.UnsubscribeAll(context.Background(), socket.GetRemoteAddr()) // fails if it never subscribed
	}()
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
	conn.SetReadLimit(s.config.MaxBodyBytes)
	for heard() == nil {
		_, message, err := conn.ReadMessage()
		if err != nil {
			return
		}
		if answer := socket.answer(message); len(answer) > 0 && socket.write(answer) != nil {
			return
		}
	}
}

// answer returns nothing for a notification, or if the client has gone.
func (p *publicSocket) answer(message []byte) []byte {
	v := &visit{shares: p.server.shares, conn: fair.ConnOf(p.open), endTurn: func() {}}
	defer v.end()
	ctx := context.WithValue(p.open, visitKey{}, v)
	if !v.work(ctx, read) {
		return nil
	}
	var call rpctypes.RPCRequest
	switch err := json.Unmarshal(message, &call); {
	case err != nil:
		return encodeAnswer(rpctypes.RPCParseError(err))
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
	request.RemoteAddr = p.GetRemoteAddr()
	var answer bytes.Buffer
	(*p.server.handler.Load()).ServeHTTP(element{&answer, http.Header{}}, request)
	return answer.Bytes()
}

func (p *publicSocket) changeSubscriptions(call rpctypes.RPCRequest) (any, error) {
	bus, text := p.subscriptions.bus, ""
	switch {
	case call.Method == "unsubscribe_all":
		return &coretypes.ResultUnsubscribe{}, bus.UnsubscribeAll(p.open, p.GetRemoteAddr())
	case !Params(call, "query", &text):
		return nil, errors.New("the call takes one parameter, a query")
	case call.Method == "subscribe":
		return p.subscriptions.subscribe(&rpctypes.Context{JSONReq: &call, WSConn: p}, text)
	}
	wanted, err := pubsubquery.New(text)
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultUnsubscribe{}, bus.Unsubscribe(p.open, p.GetRemoteAddr(), wanted)
}

func encodeAnswer(answer rpctypes.RPCResponse) []byte {
	encoded, _ := json.Marshal(answer) // its result is JSON already
	return encoded
}

// write hangs up on a client that does not read in time.
func (p *publicSocket) write(message []byte) error {
	p.writing.Lock()
	defer p.writing.Unlock()
	err := errors.Join(p.conn.SetWriteDeadline(time.Now().Add(eventTimeout)), p.conn.WriteMessage(websocket.TextMessage, message))
	if err != nil {
		_ = p.conn.Close()
	}
	return err
}

// The rest implements [rpctypes.WSRPCConnection], for the socket's subscriptions.

func (p *publicSocket) GetRemoteAddr() string    { return p.conn.RemoteAddr().String() }
func (p *publicSocket) Context() context.Context { return p.open }

func (p *publicSocket) WriteRPCResponse(_ context.Context, answer rpctypes.RPCResponse) error {
	return p.write(encodeAnswer(answer))
}

func (p *publicSocket) TryWriteRPCResponse(answer rpctypes.RPCResponse) bool {
	return p.write(encodeAnswer(answer)) == nil
}
