package signer

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	changeover "example.org/changeover/x/changeover/types"
)

func TestAHolderLearnsFromItsSignerThatAStandbyHasVoted(t *testing.T) {
	for name, sign := range map[string]func(Config) error{
		"after a vote": func(c Config) error {
			return c.Signer.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 9, BlockID: blockNumber(1), Timestamp: timeAt(0)})
		},
		"after a grant": func(c Config) error {
			return c.Signer.SignProposal(simChain, (&changeover.HeartbeatKeyGrant{Height: 9, Time: timeAt(0)}).Proposal())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key := &confirming{PrivValidator: keyWithMemory(t)} // only for its lock
			opened := openOn(t, key)
			g, err := New(opened)
			require.NoError(t, err)
			require.NoError(t, sign(opened))
			time.Sleep(confirmedFor)
			require.Eventually(t, g.SignsAlone, time.Minute, tickInterval)

			require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10}))
			require.Eventually(t, func() bool { return !g.SignsAlone() }, time.Minute, tickInterval)
		})
	}
}

func TestAStandbyTakesOverAfterAPrevoteOfTheHoldersThatNobodyHeard(t *testing.T) {
	m := newModel(t, 0)
	set := m.set()
	holder, standby := set[0], m.addNode(0)
	holder.hsm = &local{key: keyNumber(0)}
	standby.hsm = holder.hsm
	each(set, (*modelNode).start)
	holder.reach(14)
	standby.start()
	each(append([]*modelNode{standby}, set...), func(n *modelNode) { n.reach(20) })
	set[len(set)-1].crash()
	holder.voteUnheard()
	standby.endsStall()
}
