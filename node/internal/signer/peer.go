package signer

import (
	"bytes"
	"slices"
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
	told    map[address][]byte // the signature of each validator's call that last passed, either way

	// What is left to send of a [release].
	releasedDuring Position
	unsent         []*cmtproto.Vote

	mu     sync.Mutex
	latest bulletin
}

func newPeerState(peer p2p.Peer) *peerState {
	info, _ := peer.NodeInfo().(p2p.DefaultNodeInfo)
	return &peerState{
		peer: peer, guarded: info.HasChannel(Channel), told: map[address][]byte{},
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
	for _, unread := range l.latest.Calls {
		if unread.isRoutine() && len(b.Calls) < 2*maxListed {
			b.Calls = append(b.Calls, unread)
		}
	}
	l.latest = b
	return err
}

// read returns the peer's latest bulletin. What is signed in it is returned only once.
func (l *peerState) read() bulletin {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.latest
	for _, c := range b.Calls {
		if l.told[c.from] != nil { // or it may be no validator's
			l.told[c.from] = c.Signature
		}
	}
	l.latest.Calls, l.latest.Sightings = nil, nil
	return b
}

// send repeats no routine call to a peer that gathers them, unless that one is asking. A call that matters is renewed anyway.
func (l *peerState) send(b bulletin) {
	l.mu.Lock()
	gathers := l.latest.Gathers && l.latest.Asks == ""
	l.mu.Unlock()
	if b.Gathers = true; gathers {
		b.Calls = slices.DeleteFunc(slices.Clone(b.Calls), func(c call) bool { return c.isRoutine() && bytes.Equal(l.told[c.from], c.Signature) })
	}
	encoded := b.encode()
	if !bytes.Equal(l.sent, encoded) && l.peer.TrySend(p2p.Envelope{ChannelID: Channel, Message: &gogotypes.BytesValue{Value: encoded}}) {
		l.sent = encoded
		for _, c := range b.Calls {
			l.told[c.from] = c.Signature
		}
	}
}
