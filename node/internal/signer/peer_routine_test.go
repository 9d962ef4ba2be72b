package signer

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"
)

// directLink delivers at once.
type directLink struct {
	*mock.Peer
	to *peerState
}

func (l *directLink) TrySend(e p2p.Envelope) bool {
	return l.to.receive(e.Message.(*gogotypes.BytesValue).Value) == nil
}

func TestARoutineCallCrossesALinkOnceUnlessThePeerAsksOrIsOfAnEarlierRelease(t *testing.T) {
	there, back := &directLink{Peer: mock.NewPeer(nil)}, &directLink{Peer: mock.NewPeer(nil)}
	sender, reader := newPeerState(there), newPeerState(back)
	there.to, back.to = reader, sender
	callOf := func(says statement) call {
		pub := ed25519.GenPrivKey().PubKey()
		name, err := keyOf(pub)
		require.NoError(t, err)
		return call{Key: name, Says: says, Signature: []byte{1}, from: addressOf(pub)}
	}
	routine, question := callOf(present|leased), callOf(present|asking)
	readAfterTwo := func() []call {
		sender.send(bulletin{Calls: []call{routine, question}, Height: 1})
		sender.send(bulletin{Calls: []call{routine, question}, Height: 2})
		return reader.read().Calls
	}
	reader.send(bulletin{Following: true})
	require.ElementsMatch(t, []call{routine, question}, readAfterTwo())
	require.Equal(t, []call{question}, readAfterTwo())

	reader.send(bulletin{Asks: routine.Key})
	require.Contains(t, readAfterTwo(), routine)
	require.NoError(t, sender.receive([]byte(`{"following":true}`)))
	require.Contains(t, readAfterTwo(), routine)
}
