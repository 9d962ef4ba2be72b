// Package listening lets a tool find the RPC of the node that runs in a home. config.toml cannot tell
// it that: a flag or a variable may have given the address, and the certificate may have been renewed since.
package listening

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/commas"
)

// file is in the home. The node holds a lock on it, so one that a crash or a copy has left is never believed.
const file = "listening.json"

// RPC is how a client on the same machine reaches a node.
type RPC struct {
	// Address is a URL. It is empty if the node serves no RPC.
	Address string `json:"address"`
	// Certificate is the one that the node presents, in DER, if it uses TLS.
	Certificate []byte `json:"certificate,omitempty"`
}

// Of reads a node's settings. A relative path of a socket is taken from the working directory, as the node takes it.
func Of(config *cmtconfig.RPCConfig) (rpc RPC, err error) {
	addresses := commas.Split(config.ListenAddress)
	if len(addresses) == 0 {
		return rpc, nil
	}
	scheme := "http"
	if config.IsTLSEnabled() {
		scheme = "https"
		if rpc.Certificate, err = readCertificate(config.CertFile()); err != nil {
			return rpc, fmt.Errorf("rpc.tls_cert_file: %w", err)
		}
	}
	network, address, _ := strings.Cut(addresses[0], "://")
	if network == "unix" {
		address, err = filepath.Abs(address)
		rpc.Address = "unix://" + address
		return rpc, err
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return rpc, fmt.Errorf("rpc.laddr: %q is not like tcp://127.0.0.1:26657", addresses[0])
	}
	if everywhere := host == "" || net.ParseIP(host).IsUnspecified(); everywhere && network == "tcp6" {
		host = "::1"
	} else if everywhere {
		host = "127.0.0.1"
	}
	rpc.Address = scheme + "://" + net.JoinHostPort(host, port)
	return rpc, nil
}

// readCertificate gives the first in a file, which is the server's own.
func readCertificate(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return block.Bytes, nil
		}
	}
	return nil, fmt.Errorf("%s holds no certificate", path)
}

// Announce says where a node's RPC listens, until withdraw is called or the process ends.
func Announce(home string, config *cmtconfig.RPCConfig) (withdraw func(), _ error) {
	rpc, err := Of(config)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(home, file)
	held, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(held.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), held.Close())
	}
	withdraw = func() { _, _ = os.Remove(path), held.Close() } // a file that stays behind is not locked
	if err := errors.Join(held.Truncate(0), json.NewEncoder(held).Encode(rpc)); err != nil {
		withdraw()
		return nil, err
	}
	return withdraw, nil
}

// Announced is what the node that runs in a home has announced, if one has.
func Announced(home string) (rpc RPC, running bool) {
	held, err := os.Open(filepath.Join(home, file))
	if err != nil {
		return rpc, false
	}
	defer held.Close()
	if !errors.Is(syscall.Flock(int(held.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return rpc, false
	}
	text, err := io.ReadAll(held)
	return rpc, err == nil && json.Unmarshal(text, &rpc) == nil
}

// Find goes by the settings only if no running node has said where it listens.
func Find(home string, settings *cmtconfig.RPCConfig) (rpc RPC, err error) {
	rpc, running := Announced(home)
	if !running {
		if rpc, err = Of(settings); err != nil {
			return rpc, fmt.Errorf("%w: fix that setting in its config.toml, or run this as the node's own user", err)
		}
	}
	if rpc.Address == "" {
		return rpc, errors.New("the node serves no RPC, so it cannot be asked: set laddr under [rpc] in its config.toml")
	}
	return rpc, nil
}

// Dial connects to the node, whatever address it is given, as an [http.Transport] asks. With a certificate
// it uses TLS, and accepts that one alone: it is for the node's public name, or is the node's own work.
func (r RPC) Dial(ctx context.Context, _, _ string) (net.Conn, error) {
	kind, socket, _ := strings.Cut(r.Address, "://")
	if kind != "unix" {
		kind = "tcp"
	}
	if r.Certificate == nil {
		return new(net.Dialer).DialContext(ctx, kind, socket)
	}
	dialer := &tls.Dialer{Config: &tls.Config{
		InsecureSkipVerify: true, //nolint:gosec // the next line is stricter
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(state.PeerCertificates[0].Raw, r.Certificate) {
				return errors.New("the server's certificate is not the one in the node's home")
			}
			return nil
		},
	}}
	return dialer.DialContext(ctx, kind, socket)
}
