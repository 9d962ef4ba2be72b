package rpc

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

type heldCall struct {
	Postponed
	ctx context.Context
}

var yes = rpctypes.RPCResponse{ID: rpctypes.JSONRPCIntID(7), Result: []byte(`"yes"`)}

// postponing returns a connection that answers by itself, to a server that postpones each call for "later". It needs a bubble.
func postponing(t *testing.T) (caller, *Server, <-chan heldCall) {
	held := make(chan heldCall, 1)
	server := NewServer(cmtconfig.DefaultRPCConfig(), Routes{Shortcuts: []Shortcut{func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
		if client, can := Postponable(ctx); can && strings.Contains(string(calls[0].Params), "later") {
			held <- heldCall{client, ctx}
			return Later
		}
		return []rpctypes.RPCResponse{{ID: calls[0].ID, Result: calls[0].Params}}
	}}}, cmtlog.NewNopLogger())
	web, accepted := &http.Server{Handler: server, ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, ConnState: noteState}, newPipes()
	server.web = web
	go func() { _ = web.Serve(&directListener{accepted, server, web}) }()
	t.Cleanup(func() { _ = web.Close() })
	conn, err := accepted.dial(t.Context(), "", "")
	require.NoError(t, err)
	return caller{t, conn, bufio.NewReader(conn)}, server, held
}

func TestAPostponedCallOutlastsTheIdleTimeWhichThenRunsFromItsAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, server, held := postponing(t)
		c.send(posted("broadcast_tx_sync", "later", ""))
		call := <-held
		time.Sleep(45 * time.Second)
		require.NoError(t, call.ctx.Err())
		call.Answer(yes)
		require.Contains(t, fmt.Sprint(c.receive()), "yes")
		server.Wait()
		answered := time.Now()
		_, err := c.replies.ReadByte()
		require.ErrorIs(t, err, io.EOF)
		require.InDelta(t, 10*time.Second, time.Since(answered), float64(time.Second/10))
	})
}

func TestAnswersKeepTheOrderOfTheirRequests(t *testing.T) {
	for _, method := range []string{"broadcast_tx_sync", "status"} {
		synctest.Test(t, func(t *testing.T) {
			c, _, held := postponing(t)
			c.send(posted("broadcast_tx_sync", "later", ""))
			call := <-held
			c.send(posted(method, "next", ""))
			time.Sleep(45 * time.Second)
			call.AnswerBy(rpctypes.RPCRequest{ID: yes.ID}, func() rpctypes.RPCResponse { panic("as asked") })
			require.Contains(t, fmt.Sprint(c.receive()), "as asked")
			require.Contains(t, fmt.Sprint(c.receive()), "next")
		})
	}
}

func TestAPostponedCallEndsWithItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, server, held := postponing(t)
		c.send(posted("broadcast_tx_sync", "later", ""))
		call := <-held
		require.NoError(t, c.Close())
		<-call.ctx.Done()
		call.Answer(yes)
		server.Wait()
	})
}

func TestAClientThatDoesNotReadHoldsUpNoAnswerer(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer(cmtconfig.DefaultRPCConfig(), Routes{}, cmtlog.NewNopLogger())
	direct := &directListener{fair.Listen(listener, 0), server, &http.Server{WriteTimeout: time.Hour}}
	defer direct.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := direct.Accept()
	require.NoError(t, err)
	defer accepted.Close()

	conn, long := accepted.(*directConn), `"`+strings.Repeat("0123456789", 100_000)+`"` // more than the sockets hold
	require.NoError(t, conn.Conn.(*fair.Conn).Conn.(*net.TCPConn).SetWriteBuffer(64<<10))
	conn.prepare()
	require.NotNil(t, conn.socket)
	conn.owed <- struct{}{}
	server.underway.Enter()
	Postponed{conn}.Answer(rpctypes.RPCResponse{ID: yes.ID, Result: []byte(long)})
	_, _, body := caller{t, client, bufio.NewReader(client)}.receive()
	require.True(t, body == `{"jsonrpc":"2.0","id":7,"result":`+long+"}", "the answer is not whole")
	server.Wait()
}

func TestAConnectionThatHasSentOnlyBroadcastsHoldsUpNoStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, server, held := postponing(t)
		c.send(posted("broadcast_tx_sync", "later", ""))
		call, stopped := <-held, make(chan struct{})
		go func() {
			server.Shutdown(t.Context())
			close(stopped)
		}()
		time.Sleep(time.Second)
		call.Answer(yes)
		require.Contains(t, fmt.Sprint(c.receive()), "yes")
		time.Sleep(time.Second)
		select {
		case <-stopped:
		default:
			t.Error("the stop waits for an idle connection")
		}
	})
}
