package signer

import (
	"bytes"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	"golang.org/x/time/rate"
)

const (
	linkKey = "guard.link"
	// linkBytes is how much of a peer's bulletins is read in a second. Two hundred validators who all ask send half of it.
	linkBytes = 2 * maxBulletinBytes
)

// A peerState is what has passed over one connection. It is all that a peer's word can fill.
type peerState struct {
	peer    p2p.Peer
	guarded bool          // the peer has our channel
	bytes   *rate.Limiter // of bulletins to decode
	lookups *rate.Limiter // of an old commit, at a height that the peer names
	sent    []byte

	// What is left to send of a [release].
	releasedDuring Position
	unsent         []*cmtproto.Vote

	mu     sync.Mutex
	latest bulletin
}

func newPeerState(peer p2p.Peer) *peerState {
	info, _ := peer.NodeInfo().(p2p.DefaultNodeInfo)
	return &peerState{
		peer: peer, guarded: info.HasChannel(Channel),
		bytes: rate.NewLimiter(linkBytes, 2*linkBytes), lookups: rate.NewLimiter(rate.Every(time.Second/2), 1),
	}
}

func peerStateOf(peer p2p.Peer) *peerState { return peer.Get(linkKey).(*peerState) }

func (l *peerState) receive(encoded []byte) error {
	const leastCost = 4 << 10
	if !l.bytes.AllowN(time.Now(), max(len(encoded), leastCost)) {
		return nil
	}
	b, err := decodeBulletin(encoded)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = b
	return err
}

// read returns the peer's latest bulletin. What is signed in it is returned only once.
func (l *peerState) read() bulletin {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.latest
	l.latest.Calls, l.latest.Sightings = nil, nil
	return b
}

func (l *peerState) send(b bulletin) {
	encoded := b.encode()
	if !bytes.Equal(l.sent, encoded) && l.peer.TrySend(p2p.Envelope{ChannelID: Channel, Message: &gogotypes.BytesValue{Value: encoded}}) {
		l.sent = encoded
	}
}
