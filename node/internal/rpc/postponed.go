package rpc

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/serving"
)

// A Postponed is a call that any goroutine may answer, after its [Shortcut] has returned [Later]. So a block's thousands
// of clients are answered by one goroutine, and need not each be woken ahead of the votes. See journal/on-the-wire.md.
type Postponed struct{ conn *directConn }

// Later is what a shortcut returns if it will answer its call through a [Postponed], exactly once.
var Later = []rpctypes.RPCResponse{}

type postponedKey struct{}

// Postponable is true only of a lone call, on a connection that answers by itself.
func Postponable(request context.Context) (_ Postponed, can bool) {
	conn, can := request.Value(postponedKey{}).(*directConn)
	return Postponed{conn}, can
}

// AnswerBy is for an answer that may take time to find.
func (p Postponed) AnswerBy(call rpctypes.RPCRequest, find func() rpctypes.RPCResponse) {
	go serving.As(serving.Request, func() {
		var answer rpctypes.RPCResponse
		defer func() {
			if failure := recover(); failure != nil {
				answer = Answer(call, nil, fmt.Errorf("the call failed: %v", failure))
			}
			p.Answer(answer)
		}()
		answer = find()
	})
}

type replyBuffers struct{ body, whole []byte }

var spareBuffers = sync.Pool{New: func() any { return new(replyBuffers) }}

// Answer never waits for the client.
func (p Postponed) Answer(answer rpctypes.RPCResponse) {
	c, buffers := p.conn, spareBuffers.Get().(*replyBuffers)
	defer spareBuffers.Put(buffers)
	if conn, shared := c.Conn.(*fair.Conn); shared {
		conn.Idle()
	}
	c.answered = time.Now()
	buffers.body = appendAnswer(buffers.body[:0], answer)
	buffers.whole = appendReply(buffers.whole[:0], buffers.body, c.answered, c.listener.server.direct.Load().time)
	unsent := slices.Clone(buffers.whole[c.writeAtOnce(buffers.whole):])
	if len(unsent) == 0 {
		c.settle()
		return
	}
	go func() {
		defer c.settle()
		_ = c.Conn.SetWriteDeadline(time.Now().Add(c.listener.timeouts.WriteTimeout)) // if it is closed, the write says so
		if _, err := c.Write(unsent); err != nil {
			_ = c.Close()
		}
	}()
}

// writeAtOnce returns how much the socket had room for.
func (c *directConn) writeAtOnce(text []byte) (written int) {
	if c.socket != nil {
		_ = c.socket.Control(func(fd uintptr) { written, _ = syscall.Write(int(fd), text) }) // the write of the rest meets any error again
	}
	return max(0, written)
}

// appendReply gives a body the headers that it would get from net/http and the handlers.
func appendReply(text, body []byte, now time.Time, told func() time.Time) []byte {
	text = append(text, "HTTP/1.1 200 OK\r\nContent-Type: application/json"...)
	if told != nil {
		text = told().UTC().AppendFormat(append(text, "\r\n"+admit.TimeHeader+": "...), time.RFC3339Nano)
	}
	text = strconv.AppendInt(append(text, "\r\nX-Server-Time: "...), now.Unix(), 10)
	text = now.UTC().AppendFormat(append(text, "\r\nDate: "...), http.TimeFormat)
	text = strconv.AppendInt(append(text, "\r\nContent-Length: "...), int64(len(body)), 10)
	return append(append(text, "\r\n\r\n"...), body...)
}
