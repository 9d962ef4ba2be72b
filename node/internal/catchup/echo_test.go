package catchup

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	"github.com/stretchr/testify/require"
)

// answering is the way back from a peer.
type answering struct {
	*mock.Peer
	answer func(p2p.Envelope)
}

func (p *answering) TrySend(e p2p.Envelope) bool {
	e.Src = p
	p.answer(e)
	return true
}

func TestOnlyAPromptAnswerIsAnEchoAndAStockNodeGivesOne(t *testing.T) {
	r, _ := emptyNode()
	_, stock := emptyNode()
	var asked []int64
	r.peers[&askedPeer{mock.NewPeer(nil), func(height int64) { asked = append(asked, height) }}] = &peerState{echo: echoing{stock: true}}
	r.askForEchoes(View{Now: now, Measured: now})
	require.Empty(t, asked)
	answer := func(height int64) time.Time {
		stock.Receive(p2p.Envelope{Src: &answering{mock.NewPeer(nil), r.Receive}, Message: &blocksyncproto.BlockRequest{Height: height}})
		return r.Complete(View{}).Echoed
	}

	r.askForEchoes(View{Now: time.Now(), WantsEcho: true})
	r.echoes.began = r.echoes.began.Add(-2 * BlockSlack) // so much time passes
	r.askForEchoes(View{Now: time.Now().Add(2 * BlockSlack), WantsEcho: true})
	require.Zero(t, answer(asked[0]), "a late answer is not taken for that to a later question")
	require.Zero(t, answer(asked[1]+int64(time.Hour)))
	require.NotZero(t, answer(asked[1]))
}

// A delay may have begun since, and the peer be beyond it.
func TestAStockPeersAnswerFadesLikeAnyDistanceAndIsAskedForAgainInTime(t *testing.T) {
	r, _ := emptyNode()
	asked := false
	stock := &askedPeer{mock.NewPeer(nil), func(int64) { asked = true }}
	r.peers[stock] = new(peerState)
	answered := time.Now()
	r.Receive(p2p.Envelope{Src: stock, Message: &blocksyncproto.NoBlockResponse{Height: echoBase + int64(time.Since(r.echoes.began))}})
	isFarAfter := func(silence time.Duration) bool {
		v := View{Now: answered.Add(silence)}
		r.measure(v)
		v = r.Complete(v)
		r.askForEchoes(v)
		return v.Far
	}
	require.False(t, isFarAfter(0) || asked)
	require.False(t, isFarAfter(10*time.Second))
	require.True(t, asked)
	require.True(t, isFarAfter(30*time.Second))
}
