package ready

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtnet "github.com/cometbft/cometbft/libs/net"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"

	"example.org/changeover/internal/wait"
	"example.org/changeover/x/changeover/types"
)

const (
	// handshakeTime outlasts the ping by which a node finds that its last connection has gone. It accepts no other until then.
	handshakeTime = 10 * time.Second
	// maxMessageBytes is far more than any vote with its extension.
	maxMessageBytes = 64 << 20
	// exchangeTime is CometBFT's for each read and each write. Its connections by noise have no such limit of their own.
	exchangeTime = 5 * time.Second
)

var (
	errNoSigner = errors.New("no remote signer is connected to the node")
	errNoNoise  = errors.New("only a daemon's own sender takes noise://, from SDK 0.55 on")
)

// A Relay stands between a node and its remote signer, and passes their messages on byte for byte. It keeps no
// sign state. Between two heights it asks the signer for a grant: see [types.HeartbeatKeyGrant.Proposal].
//
// So a grant comes over the very connection that the node's votes will take. And the relay sees each height that the
// node signs at, and never asks below it, nor twice at one: tmkms hangs up at the first, and takes the second for a double sign.
type Relay struct {
	listen, node string
	nodeKeyFile  string
	log          Logger

	mu     sync.Mutex // held for each exchange with the signer
	signer *framed    // nil unless both are connected
	lowest int64      // the lowest height at which a grant may be asked for; zero until that is known
	wanted *grantRequest
	grant  *types.HeartbeatKeyGrant // the last that came over this connection
	failed error                    // why the last request had none
}

type grantRequest struct {
	chainID string
	to      crypto.PubKey
}

// NewRelay takes the address that the signer dials, and the node's priv_validator_laddr. It starts nothing.
func NewRelay(listen, node string, log Logger) (*Relay, error) {
	return NewRelayAs("", listen, node, log)
}

// NewRelayAs is [NewRelay] for one that can stand for the node before a signer that dials by noise://, and knows it by its node key.
func NewRelayAs(nodeKeyFile, listen, node string, log Logger) (*Relay, error) {
	for _, address := range []string{listen, node} {
		if !CanRelay(address) {
			return nil, fmt.Errorf("%s: a remote signer's address must begin with tcp:// or unix://", address)
		}
	}
	r := &Relay{listen: listen, node: node, nodeKeyFile: nodeKeyFile, log: log}
	listener, err := r.open()
	if err != nil {
		return nil, fmt.Errorf("listening for the remote signer: %w", err)
	}
	return r, listener.Close()
}

// CanRelay reports whether a signer's address is of a kind that a [Relay] takes.
func CanRelay(address string) bool {
	protocol, _ := cmtnet.ProtocolAndAddress(address)
	return protocol == "tcp" || protocol == "unix" || protocol == "noise" && hasNoise
}

// Run connects the two until ctx ends. If either hangs up, so does the relay on the other, as if nothing stood between them.
func (r *Relay) Run(ctx context.Context) {
	for first := true; first || wait.Sleep(ctx, pollInterval); first = false {
		node, err := r.dialNode()
		if err != nil {
			continue // it is not running
		}
		if err := r.serve(ctx, node); ctx.Err() == nil {
			r.log.Error("The node and its remote signer are not connected", "err", err)
		}
	}
}

func (r *Relay) dialNode() (*framed, error) {
	protocol, address := cmtnet.ProtocolAndAddress(r.node)
	dial := privval.DialUnixFn(address)
	if protocol == "tcp" {
		dial = privval.DialTCPFn(address, handshakeTime, ed25519.GenPrivKey())
	}
	conn, err := dial()
	if err != nil {
		return nil, err
	}
	return newFramed(conn), conn.SetDeadline(time.Time{})
}

func (r *Relay) open() (net.Listener, error) {
	protocol, address := cmtnet.ProtocolAndAddress(r.listen)
	if protocol == "noise" {
		return listenByNoise(r.listen, r.nodeKeyFile)
	}
	listener, err := net.Listen(protocol, address)
	switch {
	case err != nil:
		return nil, err
	case protocol == "tcp":
		return privval.NewTCPListener(listener, ed25519.GenPrivKey()), nil
	}
	return privval.NewUnixListener(listener), nil
}

// accept listens only while the node waits, so that no connection goes stale in the queue.
func (r *Relay) accept(ctx context.Context) (*framed, error) {
	listener, err := r.open()
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		switch conn, err := listener.Accept(); {
		case err == nil:
			return newFramed(conn), nil
		case ctx.Err() != nil:
			return nil, fmt.Errorf("no signer has dialled %s: %w", r.listen, context.Cause(ctx))
		case !errors.Is(err, os.ErrDeadlineExceeded):
			wait.Sleep(ctx, pollInterval) // whoever dialled was no signer
		}
	}
}

func (r *Relay) serve(ctx context.Context, node *framed) error {
	defer node.Close()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	requests := make(chan []byte, 1) // the node has one under way at a time, so the reader is free to see it hang up
	go func() {
		for ctx.Err() == nil {
			request, err := node.read()
			if err != nil {
				end(fmt.Errorf("the node: %w", err))
				return
			}
			select {
			case requests <- request:
			case <-ctx.Done():
			}
		}
	}()
	signer, err := r.accept(ctx)
	if err != nil {
		return err
	}
	defer signer.Close()
	r.connect(signer)
	defer r.connect(nil)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case request := <-requests:
			reply, err := r.forward(request)
			if err != nil {
				return fmt.Errorf("the signer: %w", err)
			}
			if err := node.write(reply); err != nil {
				return fmt.Errorf("the node: %w", err)
			}
		}
	}
}

func (r *Relay) connect(signer *framed) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.signer, r.grant, r.failed = signer, nil, nil
}

func (r *Relay) forward(request []byte) ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var message privvalproto.Message
	if message.Unmarshal(request) == nil {
		// Consensus signs at a height only when the one before is decided.
		if height := max(message.GetSignVoteRequest().GetVote().GetHeight(), message.GetSignProposalRequest().GetProposal().GetHeight()); height > 0 {
			r.askAt(height - 1)
			r.lowest = max(r.lowest, height)
		}
	}
	return r.signer.exchange(request)
}

// granter returns a [Config.Grant]. A key that is voting has usually moved on from the decided height by then.
// It is then asked just before its next height, and the last grant is returned.
func (r *Relay) granter(chainID string) func(crypto.PubKey, int64) (*types.HeartbeatKeyGrant, error) {
	return func(to crypto.PubKey, decided int64) (*types.HeartbeatKeyGrant, error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.signer == nil {
			return nil, errNoSigner
		}
		if r.lowest == 0 {
			r.lowest = decided + 1 // an earlier process may have had the next height signed
		}
		r.wanted = &grantRequest{chainID, to}
		r.askAt(decided)
		return r.grant, r.failed
	}
}

// askAt meets a request that waits, unless the key has passed that height.
func (r *Relay) askAt(decided int64) {
	if r.wanted == nil || decided < r.lowest {
		return
	}
	// A signer that no longer signs is not ready, whatever it signed before.
	r.grant, r.failed = r.signer.askForGrant(*r.wanted, decided)
	r.wanted, r.lowest = nil, decided+1
}

// A framed connection carries messages that each follow their length.
type framed struct {
	net.Conn
	reader *bufio.Reader
}

func newFramed(conn net.Conn) *framed { return &framed{conn, bufio.NewReader(conn)} }

func (c *framed) read() ([]byte, error) {
	size, err := binary.ReadUvarint(c.reader)
	if err != nil {
		return nil, err
	}
	if size > maxMessageBytes {
		return nil, fmt.Errorf("a message of %d bytes", size)
	}
	message := make([]byte, size)
	_, err = io.ReadFull(c.reader, message)
	return message, err
}

func (c *framed) write(message []byte) error {
	_, err := c.Write(append(binary.AppendUvarint(nil, uint64(len(message))), message...))
	return err
}

// exchange closes the connection if it fails, or a late answer would be taken for that of the next request.
func (c *framed) exchange(request []byte) (reply []byte, err error) {
	if err = errors.Join(c.SetDeadline(time.Now().Add(exchangeTime)), c.write(request)); err == nil {
		reply, err = c.read()
	}
	if err != nil {
		_ = c.Close()
	}
	return reply, err
}

func (c *framed) askForGrant(wanted grantRequest, decided int64) (*types.HeartbeatKeyGrant, error) {
	grant := &types.HeartbeatKeyGrant{Key: wanted.to.Bytes(), Height: decided, Time: time.Now().UTC()}
	message := privvalproto.Message{Sum: &privvalproto.Message_SignProposalRequest{
		SignProposalRequest: &privvalproto.SignProposalRequest{Proposal: grant.Proposal(), ChainId: wanted.chainID},
	}}
	text, err := message.Marshal()
	if err == nil {
		text, err = c.exchange(text)
	}
	if err == nil {
		err = message.Unmarshal(text)
	}
	answer := message.GetSignedProposalResponse()
	switch {
	case err != nil:
	case answer == nil:
		err = errors.New("it answered with something else")
	case answer.Error != nil:
		err = errors.New(answer.Error.Description)
	default:
		grant.Time, grant.Signature = answer.Proposal.Timestamp, answer.Proposal.Signature
		return grant, nil
	}
	return nil, fmt.Errorf("the signer would not grant a heartbeat key: %w", err)
}
