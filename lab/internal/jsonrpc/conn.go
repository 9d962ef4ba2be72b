package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"net"
	"net/http"
	"strconv"
	"time"
)

// A Conn carries broadcasts over HTTP, one request at a time, on its caller's goroutine. An http.Client hands each
// request through two more, which costs as much again as the socket does.
type Conn struct {
	address       string
	socket        net.Conn
	replies       *bufio.Reader
	body, request []byte
	release       func() bool
	spent         bool
}

// Dial connects to a host:port, until ctx ends.
func Dial(ctx context.Context, address string) (*Conn, error) {
	return DialFrom(ctx, nil, address)
}

// DialFrom also chooses its own address, unless that is nil.
func DialFrom(ctx context.Context, from net.IP, address string) (*Conn, error) {
	dialer := net.Dialer{KeepAlive: -1}
	if from != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: from}
	}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	const usualReply = 512
	return &Conn{
		address: address, socket: socket, replies: bufio.NewReaderSize(socket, usualReply),
		release: context.AfterFunc(ctx, func() { _ = socket.Close() }),
	}, nil
}

// Broadcast calls broadcast_tx_sync, in a batch if there are several transactions. The answer is for
// [ParseReplies], and is good until the next call. If it is hasty, no node waits for the block.
func (c *Conn) Broadcast(deadline time.Time, hasty bool, txs ...[]byte) ([]byte, error) {
	c.body = spellBroadcasts(c.body[:0], hasty, txs)
	c.request = append(append(c.request[:0], "POST / HTTP/1.1\r\nHost: "...), c.address...)
	c.request = append(c.request, "\r\nUser-Agent: changeover-lab\r\nAccept-Encoding: identity\r\nContent-Type: application/json\r\nContent-Length: "...)
	c.request = append(append(strconv.AppendInt(c.request, int64(len(c.body)), 10), "\r\n\r\n"...), c.body...)
	c.spent = true
	if err := c.socket.SetDeadline(deadline); err != nil {
		return nil, err
	}
	if _, err := c.socket.Write(c.request); err != nil {
		return nil, err
	}
	if _, err := c.replies.Peek(1); err != nil {
		return nil, err
	}
	come, _ := c.replies.Peek(c.replies.Buffered())
	if body := plainBody(come); body != nil {
		_, err := c.replies.Discard(len(come))
		c.spent = false
		return body, err
	}
	response, err := http.ReadResponse(c.replies, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	c.body, err = readBody(c.body, response)
	c.spent = err != nil || response.Close
	return c.body, err
}

// plainBody returns nil unless a text is exactly one reply, of the kind that nearly all are. That spares net/http's map of headers.
func plainBody(text []byte) []byte {
	head, body, _ := bytes.Cut(text, []byte("\r\n\r\n"))
	_, length, _ := bytes.Cut(head, []byte("\r\nContent-Length: "))
	length, _, _ = bytes.Cut(length, []byte("\r\n"))
	if !bytes.HasPrefix(head, []byte("HTTP/1.1 200 ")) || bytes.Contains(head, []byte("\r\nConnection:")) || string(length) != strconv.Itoa(len(body)) {
		return nil
	}
	return body
}

// Spent reports whether the connection can carry no more requests.
func (c *Conn) Spent() bool { return c.spent }

// Close hangs up.
func (c *Conn) Close() {
	c.release()
	_ = c.socket.Close()
}

func spellBroadcasts(text []byte, hasty bool, txs [][]byte) []byte {
	end := `"}}`
	if hasty {
		end = `","hasty":true}}`
	}
	spell := func(id int) {
		text = strconv.AppendInt(append(text, `{"jsonrpc":"2.0","id":`...), int64(id), 10)
		text = append(text, `,"method":"broadcast_tx_sync","params":{"tx":"`...)
		text = append(base64.StdEncoding.AppendEncode(text, txs[id]), end...)
	}
	if len(txs) == 1 {
		spell(0)
		return text
	}
	for id, before := 0, byte('['); id < len(txs); id, before = id+1, ',' {
		text = append(text, before)
		spell(id)
	}
	return append(text, ']')
}
