package signer

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

func TestAStallEndsThoughOnlyAMemoSawTheVotesOfTwoRounds(t *testing.T) {
	m := newModel(t, 0)
	lost := m.nodes[0]
	each(m.nodes, (*modelNode).start)
	lost.reach(12)
	old := lost.image()
	m.needFirst()
	m.nodes[1].reach(lost.height())
	for round := range int32(2) { // none of these leaves the node
		for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			require.NoError(t, lost.guard.SignVote(simChain, lost.ballot(kind, Position{Height: lost.height(), Round: round}, nil)))
		}
	}
	lost.crash()
	lost.rollBackInPlace(old)
	lost.endsStall()
}
