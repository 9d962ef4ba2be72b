package catchup

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// answering is the way back from a peer.
type answering struct {
	*askedPeer
	answer func(p2p.Envelope)
}

func (p *answering) TrySend(e p2p.Envelope) bool {
	p.answer(p2p.Envelope{Src: p.askedPeer, Message: e.Message})
	return true
}

func nodeAmongStrangers() *Reactor {
	r, _ := emptyNode()
	r.listed = func(p2p.ID) bool { return false }
	return r
}

func TestOnlyAPromptAnswerIsAnEchoAndAStockNodeGivesOne(t *testing.T) {
	r := nodeAmongStrangers()
	_, stock := emptyNode()
	var asked []int64
	peer := &askedPeer{mock.NewPeer(nil), func(height int64) { asked = append(asked, height) }}
	r.peers[peer] = &peerState{ping: pinging{answered: true}}
	r.ping(View{Now: now, Measured: now})
	require.Empty(t, asked)
	answer := func(height int64) time.Time {
		stock.Receive(p2p.Envelope{Src: &answering{peer, r.Receive}, Message: &blocksyncproto.BlockRequest{Height: height}})
		return r.Complete(View{}).Echoed
	}

	r.ping(View{Now: time.Now(), WantsEcho: true})
	r.began = r.began.Add(-2 * BlockSlack) // so much time passes
	r.ping(View{Now: time.Now().Add(2 * BlockSlack), WantsEcho: true})
	require.Zero(t, answer(asked[0]), "a late answer is not taken for that to a later question")
	require.Zero(t, answer(asked[1]+int64(time.Hour)))
	require.NotZero(t, answer(asked[1]))
}

// A delay may have begun since, and the peer be beyond it.
func TestAStockPeersAnswerFadesLikeAnyDistanceAndIsAskedForAgainInTime(t *testing.T) {
	r := nodeAmongStrangers()
	asked := false
	stock := &askedPeer{mock.NewPeer(nil), func(int64) { asked = true }}
	r.peers[stock] = &peerState{ping: pinging{sent: time.Now()}}
	answered := time.Now()
	r.Receive(p2p.Envelope{Src: stock, Message: &blocksyncproto.NoBlockResponse{Height: stockPingBase + int64(time.Since(r.began))}})
	isFarAfter := func(silence time.Duration) bool {
		v := View{Now: answered.Add(silence)}
		r.ways.update(v)
		v = r.Complete(v)
		r.ping(v)
		return v.Far
	}
	require.False(t, isFarAfter(2*time.Second) || asked)
	require.False(t, isFarAfter(10*time.Second))
	require.True(t, asked)
	require.True(t, isFarAfter(30*time.Second))
}

func TestOnlyASmallBlockPassesForAnAnswer(t *testing.T) {
	isOne := func(entries int) bool {
		block := &cmtproto.Block{Header: cmtproto.Header{Height: stockPingBase}, Data: cmtproto.Data{Txs: [][]byte{make([]byte, entries*entryBytes)}}}
		encoded, err := (&blocksyncproto.BlockResponse{Block: block}).Wrap().(*blocksyncproto.Message).Marshal()
		require.NoError(t, err)
		return isStockAnswer(encoded)
	}
	require.True(t, isOne(maxEntries))
	require.False(t, isOne(2*maxEntries))
}
