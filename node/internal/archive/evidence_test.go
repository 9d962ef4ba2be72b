package archive

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
)

func (n *testNode) precommit(height int64, hash []byte) *cmt.Vote {
	id := cmt.BlockID{Hash: hash, PartSetHeader: cmt.PartSetHeader{Total: 1, Hash: hash}}
	return must(cmt.MakeVote(n.key, testChainID, 0, height, 0, cmtproto.PrecommitType, id, time.Now().UTC()))
}

func (n *testNode) doubleSign(height int64) cmt.Evidence {
	block := n.lightBlock(height)
	a, b := n.precommit(height, tmhash.Sum([]byte("a"))), n.precommit(height, tmhash.Sum([]byte("b")))
	return must(cmt.NewDuplicateVoteEvidence(a, b, block.Time, block.ValidatorSet))
}

// attackLightClients signs a false state a few blocks above height.
func (n *testNode) attackLightClients(height int64) cmt.Evidence {
	common, forged := n.lightBlock(height), n.lightBlock(height+2)
	forged.AppHash = tmhash.Sum([]byte("forged"))
	vote := n.precommit(forged.Height, forged.Hash())
	forged.Commit = &cmt.Commit{Height: vote.Height, BlockID: vote.BlockID, Signatures: []cmt.CommitSig{vote.CommitSig(), cmt.NewCommitSigAbsent()}}
	return &cmt.LightClientAttackEvidence{
		ConflictingBlock: forged, CommonHeight: height, Timestamp: common.Time,
		ByzantineValidators: common.ValidatorSet.Validators[:1], TotalVotingPower: common.ValidatorSet.TotalVotingPower(),
	}
}

func (n *testNode) awaitPunishments(count int) {
	n.t.Helper()
	eventually(n.t, "punishment", func() bool { return n.app.state().punished == count })
}

func TestAJoinerJudgesEvidenceFromBeforeItJoined(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.reach(12)
	report := func(to *testNode, evidence ...cmt.Evidence) {
		for _, piece := range evidence {
			require.NoError(t, to.EvidencePool().AddEvidence(piece))
		}
	}
	alreadyPunished := []cmt.Evidence{old.doubleSign(2), old.attackLightClients(3)}
	inABlock := []cmt.Evidence{old.doubleSign(4), old.attackLightClients(5)}
	afterTheHandoff := []cmt.Evidence{old.doubleSign(6), old.attackLightClients(7)}
	report(old, alreadyPunished...)
	old.awaitPunishments(2)
	old.prune()

	eventually(t, "CometBFT's own copies to go", func() bool { return old.archive.comet.blocks.LoadBlockMeta(4) == nil })

	stock := old.snapshot()
	stock.off = true
	require.ErrorContains(t, stock.start().EvidencePool().CheckEvidence(inABlock), "don't have header")

	joiner := old.snapshot().start(old).complete()
	report(old, inABlock...)
	joiner.awaitPunishments(4)

	old.handOver(joiner)
	old.stop()
	for _, piece := range alreadyPunished {
		require.ErrorContains(t, joiner.EvidencePool().CheckEvidence(cmt.EvidenceList{piece}), "already committed")
	}
	report(joiner, afterTheHandoff...)
	joiner.awaitPunishments(6)
}

func TestAJoinerServesEvidenceFromBeforeItJoined(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.reach(12)
	require.NoError(t, old.EvidencePool().AddEvidence(old.doubleSign(2)))
	require.NoError(t, old.EvidencePool().AddEvidence(old.attackLightClients(3)))
	old.awaitPunishments(2)
	last := old.height() + 1
	old.reach(last + 5)
	joiner := old.snapshot().start(old).complete()
	client, pieces := must(admit.DialPlain(joiner.rpc.Remote())), 0
	for height := int64(1); height <= last; height++ {
		var served cmt.EvidenceData
		must(client.Call(t.Context(), admit.EvidenceRoute, map[string]any{"height": height}, &served))
		require.EqualValues(t, joiner.lightBlock(height).EvidenceHash, served.Hash())
		pieces += len(served.Evidence)
	}
	require.Equal(t, 2, pieces)
}
