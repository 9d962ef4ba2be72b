package consensus

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"
)

// wire is a connection that keeps what is sent on it.
type wire struct {
	*mock.Peer
	mu   sync.Mutex
	sent []any
}

func (w *wire) Send(e p2p.Envelope) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent = append(w.sent, e.Message)
	return true
}

func (w *wire) TrySend(e p2p.Envelope) bool { return w.Send(e) }

// count is for while a timer may still send.
func (w *wire) count() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.sent)
}

func newPeer(listed bool) (*peer, *wire) {
	w := &wire{Peer: mock.NewPeer(nil)}
	return &peer{Peer: w, listed: listed, sending: func(*peer, proto.Message) bool { return false }}, w
}

// offering is a node that lacks the first part of a block, and a peer's offer of it.
func offering(t *testing.T) (f *fetcher, block *cmttypes.PartSet, part *consensusproto.BlockPart, sender *peer, offer *Notice) {
	block = cmttypes.NewPartSetFromData(bytes.Repeat([]byte{1}, 100_000), cmttypes.BlockPartSizeBytes)
	encoded, err := block.GetPart(0).ToProto()
	require.NoError(t, err)
	part = &consensusproto.BlockPart{Height: 5, Part: *encoded}
	sender, out := newPeer(true)
	require.True(t, sender.Send(p2p.Envelope{Message: part}))
	state := &cstypes.RoundState{Height: 5, ProposalBlockParts: cmttypes.NewPartSetFromHeader(block.Header())}
	return newFetcher(func() *cstypes.RoundState { return state }, func(*Notice) *peer { return nil }), block, part, sender, out.sent[0].(*Notice)
}

func TestAPartIsAskedOfOneListedPeerAtATimeUntilConsensusHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, block, part, sender, offer := offering(t)
		var wires []*wire
		for range 3 {
			p, w := newPeer(true)
			f.offered(offer, p)
			wires = append(wires, w)
		}
		askedAfter := func(wait time.Duration) (counts []int) {
			time.Sleep(wait)
			synctest.Wait()
			for _, w := range wires {
				counts = append(counts, w.count())
			}
			return counts
		}
		require.Equal(t, []int{1, 0, 0}, askedAfter(0))
		require.Equal(t, []int{1, 0, 0}, askedAfter(answerTime/2))
		require.Equal(t, []int{1, 1, 0}, askedAfter(answerTime))

		sender.serve(wires[1].sent[0].(*Notice))
		sender.serve(wires[1].sent[0].(*Notice))
		require.Equal(t, []any{offer, part}, sender.Peer.(*wire).sent, "once for each offer")
		_, err := f.state().ProposalBlockParts.AddPart(block.GetPart(0))
		require.NoError(t, err)
		require.Equal(t, []int{1, 1, 0}, askedAfter(4*answerTime))
		require.Empty(t, f.awaited)
	})
}

// Consensus drops a part that comes before the commit or proposal that names it, and then has the peer offer it anew.
func TestAPartThatCameTooEarlyIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, _, _, offer := offering(t)
		sentry, w := newPeer(true)
		f.offered(offer, sentry)
		f.offered(offer, sentry)
		time.Sleep(3 * answerTime)
		require.Len(t, w.sent, 2)
	})
}

func TestNobodyWaitsForAStrangersOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _, _, _, offer := offering(t)
		for range 24 {
			stranger, _ := newPeer(false)
			f.offered(offer, stranger)
		}
		require.Empty(t, f.awaited, "nothing of theirs is kept")
		for _, listed := range []bool{true, false} {
			honest, w := newPeer(listed)
			f.offered(offer, honest)
			require.Len(t, w.sent, 1)
		}
		time.Sleep(2 * answerTime)
	})
}

// shut is a connection to a peer that speaks on a channel which it did not list.
type shut struct {
	*mock.Peer
	tries atomic.Int64
}

func (s *shut) TrySend(p2p.Envelope) bool { return false }

func (s *shut) Send(p2p.Envelope) bool {
	s.tries.Add(1)
	return false
}

func TestAPeerThatTakesNothingCostsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := &shut{Peer: mock.NewPeer(nil)}
		p := &peer{Peer: connection}
		for range 3 * maxInsisted {
			p.insist(p2p.Envelope{})
		}
		time.Sleep(answerTime * 3 / 2)
		require.EqualValues(t, 2*maxInsisted, connection.tries.Load())

		require.NoError(t, connection.Stop())
		time.Sleep(answerTime)
		require.Zero(t, p.insisted.Load())
	})
}
