package rpc

import (
	"context"
	"net"
)

type inProcessKey struct{}

func markInProcess(net.Listener) context.Context {
	return context.WithValue(context.Background(), inProcessKey{}, true)
}

// InProcess reports whether a request came from [Server.Client]. Its answer must not wait for a block:
// the service that asks may have been called through the application, and so hold the lock that blocks need.
func InProcess(request context.Context) bool { return request.Value(inProcessKey{}) != nil }

// pipes is a listener for connections from within the process.
type pipes struct {
	dialled chan net.Conn
	open    context.Context
	close   context.CancelFunc
}

func newPipes() *pipes {
	p := &pipes{dialled: make(chan net.Conn)}
	p.open, p.close = context.WithCancel(context.Background())
	return p
}

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case p.dialled <- server:
		return client, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.dialled:
		return conn, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	p.close()
	return nil
}

func (*pipes) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
