package rpc

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/testport"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/serving"
)

func posted(method, tx, headers string) string {
	body := fmt.Sprintf(`{"jsonrpc":"2.0","id":7,"method":%q,"params":{"tx":%q}}`, method, tx)
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: node:1\r\n%sContent-Length: %d\r\n\r\n%s", headers, len(body), body)
}

// A caller has one connection to a server that answers with a call's parameters, after it has shown each call to meet.
type caller struct {
	testing.TB
	net.Conn
	replies *bufio.Reader
}

func newCaller(t testing.TB, meet func(ctx context.Context, params string)) caller {
	config, address := cmtconfig.DefaultRPCConfig(), testport.Reserve(t)
	config.ListenAddress = "tcp://" + address
	var direct atomic.Bool // since a call has come that way
	server := NewServer(config, Routes{Time: time.Now, Shortcuts: []Shortcut{func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
		if direct.Load() {
			meet(ctx, string(calls[0].Params))
		} else {
			direct.Store(cameDirectly(ctx))
		}
		if bytes.Contains(calls[0].Params, []byte("declined")) {
			return nil
		}
		return []rpctypes.RPCResponse{{ID: calls[0].ID, Result: calls[0].Params}}
	}}}, cmtlog.NewNopLogger())
	require.NoError(t, server.Listen())
	t.Cleanup(server.Close)
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	c := caller{t, conn, bufio.NewReader(conn)}
	for tries := 0; !direct.Load(); tries++ { // if one comes in pieces, net/http takes it
		require.Less(t, tries, 1000)
		time.Sleep(time.Duration(min(tries, 10)) * time.Millisecond)
		c.send(posted("broadcast_tx_sync", "opening", ""))
		c.receive()
	}
	return c
}

func (c caller) send(text string) {
	_, err := io.WriteString(c.Conn, text)
	require.NoError(c, err)
}

func (c caller) receive() (status int, headers []string, body string) {
	reply, err := http.ReadResponse(c.replies, nil)
	require.NoError(c, err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	require.NoError(c, err)
	return reply.StatusCode, slices.Sorted(maps.Keys(reply.Header)), string(text)
}

func cameDirectly(ctx context.Context) bool { return ctx.Value(http.ServerContextKey) == nil }

func TestAPlainBroadcastGetsWhatNetHTTPWouldGiveWithoutIt(t *testing.T) {
	direct := make(chan bool, 2)
	c := newCaller(t, func(ctx context.Context, params string) {
		if strings.Contains(params, "panics") || serving.Current() != serving.Request || fair.ConnOf(ctx) == nil {
			panic("as asked")
		}
		if !strings.Contains(params, "declined") {
			direct <- cameDirectly(ctx)
		}
	})
	for round := range 2 {
		var got string
		for taken, tries := false, 0; !taken; tries++ { // just after its own reply, net/http may still be reading
			require.LessOrEqual(t, tries, round*1000)
			time.Sleep(time.Duration(min(tries, 10)) * time.Millisecond)
			c.send(posted("broadcast_tx_sync", "a", "connection: Keep-Alive\r\n"))
			taken, got = <-direct, fmt.Sprint(c.receive())
		}
		for _, other := range []string{posted("broadcast_tx_sync", "a", "Origin: page\r\n"), posted("status", "a", "")} {
			c.send(other)
			require.False(t, <-direct)
			require.Equal(t, fmt.Sprint(c.receive()), got)
		}
		for tx, want := range map[string]string{"declined": "Method not found", "panics": "as asked"} {
			c.send(posted("broadcast_tx_sync", tx, ""))
			require.Contains(t, fmt.Sprint(c.receive()), want)
		}
	}
}

func TestABodyThatLooksLikeABroadcastIsNoRequest(t *testing.T) {
	c, inner := newCaller(t, func(context.Context, string) {}), posted("broadcast_tx_sync", "inner", "")
	c.send(posted("broadcast_tx_sync", "first", "") + fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n", len(inner)))
	require.Contains(t, fmt.Sprint(c.receive()), "first")
	c.send(inner)
	require.Contains(t, fmt.Sprint(c.receive()), "Parse error")
}

func TestALongBroadcastLosesNoLaterRequestAndEndsWithItsClient(t *testing.T) {
	t.Parallel()
	begun, release := make(chan context.Context), make(chan struct{})
	defer close(release)
	hold := func(ctx context.Context, params string) {
		if strings.Contains(params, "long") {
			begun <- ctx
			<-release
		}
	}
	for _, meanwhile := range []int{0, 1} {
		c, next := newCaller(t, hold), posted("broadcast_tx_sync", "next", "")
		c.send(posted("broadcast_tx_sync", "long", ""))
		ctx := <-begun
		c.send(next[:meanwhile*len(next)])
		require.Never(t, func() bool { return ctx.Err() != nil }, unwatched*5/4, unwatched/10)
		release <- struct{}{}
		require.Contains(t, fmt.Sprint(c.receive()), "long")
		c.send(next[meanwhile*len(next):])
		require.Contains(t, fmt.Sprint(c.receive()), "next")
	}
	c := newCaller(t, hold)
	c.send(posted("broadcast_tx_sync", "long", ""))
	ctx := <-begun
	require.True(t, cameDirectly(ctx))
	require.NoError(t, c.Close())
	<-ctx.Done()
}

func TestARequestAfterPlainBroadcastsHasItsWholeTimeToComeIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewServer(cmtconfig.DefaultRPCConfig(), Routes{Shortcuts: []Shortcut{func(_ context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
			return []rpctypes.RPCResponse{{ID: calls[0].ID, Result: calls[0].Params}}
		}}}, cmtlog.NewNopLogger())
		web, accepted := &http.Server{Handler: server, ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, ConnState: noteState}, newPipes()
		go func() { _ = web.Serve(&directListener{accepted, server, web}) }()
		defer web.Close()
		conn, err := accepted.dial(t.Context(), "", "")
		require.NoError(t, err)
		c, slow := caller{t, conn, bufio.NewReader(conn)}, posted("broadcast_tx_sync", "slow", "")
		for range 2 {
			c.send(posted("broadcast_tx_sync", "plain", ""))
			require.Contains(t, fmt.Sprint(c.receive()), "plain")
		}
		for _, part := range []string{slow[:len(slow)-1], slow[len(slow)-1:]} {
			time.Sleep(web.ReadTimeout - time.Second)
			c.send(part)
		}
		require.Contains(t, fmt.Sprint(c.receive()), "slow")
	})
}

func FuzzAPlainPostIsReadAsNetHTTPReadsIt(f *testing.F) {
	for _, headers := range []string{
		"", "A: b\r\n", "A: b\r\n c: d\r\n", "A : b\r\n", "A: b\nContent-Length: 1\r\n", "content-length: 1\r\n", "Host: b\r\n", "\r\n",
		"Transfer-Encoding: chunked\r\n", "Transfer-Encoding:chunked\r\n", "Connection: close\r\n", ": b\r\n", "A@: b\r\n",
	} {
		text := posted("broadcast_tx_sync", "a", headers)
		f.Add(text)
		f.Add(text + "P")
		f.Add(text[:len(text)-1])
	}
	f.Fuzz(func(t *testing.T, text string) {
		body, rest := plainPost([]byte(text)), bufio.NewReader(strings.NewReader(text))
		if body == nil {
			return
		}
		request, err := http.ReadRequest(rest)
		require.NoError(t, err)
		want, err := io.ReadAll(request.Body)
		require.NoError(t, err)
		require.Equal(t, want, body)
		require.False(t, request.Close)
		require.Zero(t, rest.Buffered())
	})
}

// BenchmarkASingleCall includes its client.
func BenchmarkASingleCall(b *testing.B) {
	for name, headers := range map[string]string{"direct": "Accept: all\r\n", "net-http": "Origin: page\r\n"} {
		b.Run(name, func(b *testing.B) {
			c, call, room := newCaller(b, func(context.Context, string) {}), posted("broadcast_tx_sync", strings.Repeat("a", 430), headers), make([]byte, 1000)
			for b.ReportAllocs(); b.Loop(); {
				c.send(call)
				_, err := c.Read(room)
				require.NoError(b, err)
			}
		})
	}
}
