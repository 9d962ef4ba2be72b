package pool

import (
	"testing"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/pack"
)

// jammed is a connection on which so many sends time out.
type jammed struct {
	*mock.Peer
	timeouts int
	sent     []*Message
}

func (j *jammed) Send(e p2p.Envelope) bool {
	if j.timeouts--; j.timeouts < 0 {
		j.sent = append(j.sent, e.Message.(*Message))
	}
	return j.timeouts < 0
}

func (j *jammed) TrySend(e p2p.Envelope) bool { return j.Send(e) }

// jam adds a peer to a reactor that is not running.
func jam(t *testing.T, r *Reactor, listed bool, timeouts int) (*peer, *jammed) {
	connection := &jammed{Peer: mock.NewPeer(nil), timeouts: timeouts}
	t.Cleanup(func() { _ = connection.Stop() })
	p := newPeer(connection, listed, testLimits)
	connection.Set(peerKey, p)
	p.pulls, r.peers = true, append(r.peers, p)
	r.countAudience()
	return p, connection
}

func TestAFullLinkIsSentWhatWasDueInItsOrderAndNothingMore(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 20)
	r := NewReactor(c.Pool, Gossip{})
	c.submit(txs[:18]...)
	p, link := jam(t, r, true, 3)
	for _, tx := range txs[18:] {
		c.submit(tx)
		message, _ := r.compose(p, true)
		r.send(p, message)
	}
	require.Len(t, link.sent, 2)
	for i, message := range link.sent {
		require.Equal(t, txs[18+i:][:1], message.Txs)
		require.Empty(t, message.Have)
	}
}

func TestOnlyListedPeersThatSaySoExchangePackedMessages(t *testing.T) {
	txs := stream(t, 60)
	for _, c := range []struct{ listed, says bool }{{true, true}, {true, false}, {false, true}} {
		r := NewReactor(newChain(t, testLimits).Pool, Gossip{})
		p, link := jam(t, r, c.listed, 1)
		r.Receive(p2p.Envelope{Src: link, Message: &Message{Unpacks: c.says}})
		r.send(p, &Message{Txs: txs})
		require.Equal(t, txs, link.sent[0].Txs, "the link had not been full")
		r.send(p, &Message{Txs: txs})
		if sent := link.sent[1]; c.listed && c.says {
			require.Less(t, sent.Size(), (&Message{Txs: txs}).Size()/2)
			r.Receive(p2p.Envelope{Src: link, Message: sent})
			require.Len(t, p.inbox.unread, len(txs))
			require.True(t, p.unpacks)
		} else {
			require.Equal(t, &Message{Txs: txs, Unpacks: c.listed}, sent)
			r.Receive(p2p.Envelope{Src: link, Message: &Message{Packed: pack.Pack(sent)}})
			require.Equal(t, c.listed, len(p.inbox.unread) > 0)
		}
	}
}
