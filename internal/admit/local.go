package admit

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
)

// local has a transport for each address that [Local] was given.
var local sync.Map

// Local has later clients of an address reach it directly, and not by a proxy. With a certificate, in DER, they use TLS and accept that one alone.
// It is for a node on this machine, whose certificate is for its public name, or is its own work.
func Local(address string, certificate []byte) error {
	server, err := parse(address)
	if err != nil {
		return err
	}
	kind, socket := "tcp", server.Host
	if server.Scheme == unixScheme {
		kind, socket = unixScheme, server.Host+server.Path
	}
	var dialer interface {
		DialContext(ctx context.Context, network, address string) (net.Conn, error)
	} = &net.Dialer{}
	if certificate != nil {
		dialer = &tls.Dialer{Config: &tls.Config{
			InsecureSkipVerify: true, //nolint:gosec // the next line is stricter
			VerifyConnection: func(state tls.ConnectionState) error {
				if !bytes.Equal(state.PeerCertificates[0].Raw, certificate) {
					return errors.New("the server's certificate is not the one in the node's home")
				}
				return nil
			},
		}}
	}
	transport := network.Clone()
	transport.Proxy = nil
	transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return dialer.DialContext(ctx, kind, socket) }
	transport.DialTLSContext = transport.DialContext
	local.Store(server.String(), transport)
	return nil
}
