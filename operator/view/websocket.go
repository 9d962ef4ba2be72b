package view

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/gorilla/websocket"
)

// writeTimeout ends the connection of a peer that has stopped reading.
const writeTimeout = 30 * time.Second

// upgrader takes any page's connection, as CometBFT does.
var upgrader = websocket.Upgrader{CheckOrigin: func(*http.Request) bool { return true }}

// serveWebsocket gives each client a connection of its own to the node. Either's end is the other's, so no client misses events unawares.
func (v *View) serveWebsocket(w http.ResponseWriter, r *http.Request) {
	server, err := v.rpc.dialWebsocket(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer server.Close()
	conn, err := upgrader.Upgrade(w, r, nil)
	if err != nil {
		return // it has answered
	}
	defer conn.Close()
	defer context.AfterFunc(r.Context(), func() { _ = conn.Close() })()
	conn.SetReadLimit(maxRequestBytes)
	passPings(conn, server)
	passPings(server, conn)
	toClient, toServer := &socket{Conn: conn}, &socket{Conn: server}
	go func() {
		defer conn.Close()
		relay(server, toClient.write)
	}()
	relay(conn, func(_ int, text []byte) error {
		var request rpctypes.RPCRequest
		if err := json.NewDecoder(bytes.NewReader(text)).Decode(&request); err != nil { // a batch too, as on CometBFT's
			return toClient.writeJSON(parseError(err))
		}
		if response := v.answerJSON(r.Context(), &request); response != nil {
			return toClient.writeJSON(response)
		}
		return toServer.writeJSON(request)
	})
}

func (u *upstream) dialWebsocket(ctx context.Context) (*websocket.Conn, error) {
	address, login := u.url.JoinPath("/websocket"), &http.Request{Header: http.Header{}}
	address.Scheme, address.User = strings.Replace(address.Scheme, "http", "ws", 1), nil
	u.logIn(login)
	conn, _, err := websocket.DefaultDialer.DialContext(ctx, address.String(), login.Header) //nolint:bodyclose // the dialer says that it need not be
	if err != nil {
		return nil, u.down()
	}
	return conn, nil
}

// socket may be written to by several goroutines.
type socket struct {
	*websocket.Conn
	writing sync.Mutex
}

func (s *socket) write(kind int, text []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	return errors.Join(s.SetWriteDeadline(time.Now().Add(writeTimeout)), s.WriteMessage(kind, text))
}

func (s *socket) writeJSON(message any) error {
	text, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return s.write(websocket.TextMessage, text)
}

func relay(from *websocket.Conn, handle func(kind int, text []byte) error) {
	for {
		kind, text, err := from.ReadMessage()
		if err != nil || handle(kind, text) != nil {
			return
		}
	}
}

// passPings lets the client and the node see for themselves whether the other lives.
func passPings(from, to *websocket.Conn) {
	pass := func(kind int) func(string) error {
		return func(data string) error { return to.WriteControl(kind, []byte(data), time.Now().Add(writeTimeout)) }
	}
	from.SetPingHandler(pass(websocket.PingMessage))
	from.SetPongHandler(pass(websocket.PongMessage))
}
