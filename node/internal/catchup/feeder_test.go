package catchup

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	gogotypes "github.com/cosmos/gogoproto/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mux"
)

func TestABlockOnItsWayFromAListedPeerIsNotSoonOrderedAgain(t *testing.T) {
	for _, listed := range []bool{true, false} {
		peer, began := mock.NewPeer(nil), time.Now()
		f := &feeder{orders: map[int64]*order{}}
		isOrderedAt := func(since time.Duration) bool {
			last := f.orders[6]
			f.order(View{Height: 5, Now: began.Add(since)}, []supplier{{Report{Base: 1, Height: 20, Listed: listed}, peer, new(peerState)}}, func(int64) bool { return false })
			return f.orders[6] != last
		}
		require.True(t, isOrderedAt(0))
		require.Equal(t, !listed, isOrderedAt(refetchAfter))
		require.True(t, isOrderedAt(listedPatience*refetchAfter))
		require.NoError(t, peer.Stop())
		require.True(t, isOrderedAt((listedPatience+1)*refetchAfter))
	}
}

func TestBlocksThatAreComingAnywayAreOrderedOnlyForAnEarlierOnesCommit(t *testing.T) {
	peer, f := mock.NewPeer(nil), &feeder{orders: map[int64]*order{}}
	defer func() { _ = peer.Stop() }()
	f.order(View{Height: 5}, []supplier{{Report{Base: 1, Height: 20}, peer, new(peerState)}}, func(height int64) bool { return height != 9 })
	require.Equal(t, []int64{9, 10}, slices.Sorted(maps.Keys(f.orders)))
}

// Consensus holds back its own requests meanwhile, so neither a stranger nor a false block may keep that so.
func TestOnlyAListedPeersUnansweredOrderIsAwaited(t *testing.T) {
	for _, listed := range []bool{true, false} {
		r, peer := NewReactor(nil, nil, nil, nil), mock.NewPeer(nil)
		r.feeder.order(View{Height: 5}, []supplier{{Report{Base: 1, Height: 20, Listed: listed}, peer, new(peerState)}}, r.Coming)
		for _, height := range []int64{6, 7} {
			require.Equal(t, listed, r.Awaits(6))
			r.feeder.take(peer, listed, height, new(blocksyncproto.BlockResponse))
		}
		require.False(t, r.Awaits(6))
		require.NoError(t, peer.Stop())
	}
}

// loop is a connection that brings the mux's messages back to their sender.
type loop struct {
	*mock.Peer
	mux   *mux.Mux
	bytes int
}

func (l *loop) TrySend(e p2p.Envelope) bool {
	if message, isMuxed := e.Message.(*gogotypes.BytesValue); isMuxed {
		l.bytes, e.Src = l.bytes+message.Size(), l
		l.mux.Receive(e)
	}
	return true
}

func TestOrderedBlocksAreCompressedOnlyBetweenListedPeers(t *testing.T) {
	for _, listed := range []bool{true, false} {
		r := NewReactor(nil, func() int64 { return 5 }, nil, func(p2p.ID) bool { return listed })
		peer, state := &loop{Peer: mock.NewPeer(nil), mux: mux.New(r.PackedBlocks())}, new(peerState)
		r.peers[peer] = state
		r.feeder.order(View{Height: 5}, []supplier{{Report{Base: 1, Height: 20, Listed: true}, peer, state}}, r.Coming)
		require.Equal(t, listed, state.unpacks.Load())

		block := &cmtproto.Block{Header: cmtproto.Header{Height: 6}, Data: cmtproto.Data{Txs: [][]byte{make([]byte, 100_000)}}}
		require.True(t, packing{peer}.TrySend(p2p.Envelope{Message: &blocksyncproto.BlockResponse{Block: block}}))
		require.Less(t, peer.bytes, 1000)
		require.Equal(t, listed, r.feeder.orders[6].response.GetBlock().Size() == block.Size())
		require.NoError(t, peer.Stop())
	}
}
