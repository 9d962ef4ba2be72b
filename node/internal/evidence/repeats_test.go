package evidence

import (
	"context"
	"encoding/hex"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtevidence "github.com/cometbft/cometbft/evidence"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

// watchedDB runs something, once, in the middle of the next read. The pool reads the state's database to verify a piece.
type watchedDB struct {
	dbm.DB
	meanwhile func()
	reads     int
}

func (db *watchedDB) Get(key []byte) ([]byte, error) {
	db.reads++
	if run := db.meanwhile; run != nil {
		db.meanwhile = nil
		run()
	}
	return db.DB.Get(key)
}

// variants are what anyone can make of a piece, since no signature covers a vote's index.
func variants(of cmttypes.Evidence, count int) (all []cmttypes.Evidence) {
	for i := range count {
		variant := *of.(*cmttypes.DuplicateVoteEvidence)
		variant.VoteA = variant.VoteA.Copy()
		variant.VoteA.ValidatorIndex = int32(i + 1)
		all = append(all, &variant)
	}
	return all
}

// leavePending writes the rows of a stock node, or of an earlier release.
func (n *testNode) leavePending(list ...cmttypes.Evidence) {
	for _, evidence := range list {
		require.NoError(n.t, n.dbs["evidence"].Set(keyOf(pending, evidence), must(must(cmttypes.EvidenceToProto(evidence)).Marshal())))
	}
}

func TestAPieceThatArrivesWhileItIsCommittedIsNotKept(t *testing.T) {
	n := newTestNode(t)
	evidence := n.doubleSign(2)
	n.dbs["state"].(*watchedDB).meanwhile = func() { n.commit(evidence) }
	n.requireCommitted(evidence)
	require.EqualValues(t, 4, n.state.LastBlockHeight)
	require.Nil(t, n.stock.EvidenceFront(), "or it would be passed on")
}

func TestAStartDropsWhatIsPendingAndCommitted(t *testing.T) {
	n := newTestNode(t)
	evidence := n.reported(2)
	n.commit(evidence)
	n.commit()
	n.leavePending(evidence)
	n.start()
	require.Zero(t, n.stock.Size())
	n.requireCommitted(evidence)
}

func TestABlockThatRepeatsEvidenceIsFollowedButNotVotedFor(t *testing.T) {
	n := newTestNode(t)
	evidence, other := n.reported(2), n.doubleSign(3)
	n.commit(evidence)
	require.False(t, n.prevotes(other, evidence))
	n.gossip(evidence)
	require.True(t, n.prevotes(variants(evidence, 1)...), "a stock proposer cannot leave a variant out")
	require.NoError(t, n.CheckEvidence(cmttypes.EvidenceList{evidence}), "a chain that has such a block must sync")
	n.commit(evidence, other)
	n.start()
	n.requireCommitted(evidence)

	forged := *n.doubleSign(1).(*cmttypes.DuplicateVoteEvidence)
	forged.VoteA.Signature[0]++
	require.Error(t, n.CheckEvidence(cmttypes.EvidenceList{evidence, &forged}))
}

func TestOneOffenceGivesOnePiece(t *testing.T) {
	n := newTestNode(t)
	heap := variants(n.doubleSign(2), 60)
	n.gossip(heap[:20]...)
	require.NoError(t, n.AddEvidence(heap[20]))
	require.Len(t, n.toPropose(), 1)

	n.leavePending(heap[21:40]...)
	n.start()
	require.Len(t, n.toPropose(), 1)

	n.commit(n.toPropose()...)
	n.gossip(heap[40:]...)
	require.Empty(t, n.toPropose())
}

func TestAKeyHasFewOffencesPendingAtATime(t *testing.T) {
	n := newTestNode(t)
	for range 10 {
		n.commit()
	}
	for height := int64(1); height <= 10; height++ {
		votes := n.doubleSign(height).(*cmttypes.DuplicateVoteEvidence)
		n.stock.ReportConflictingVotes(votes.VoteA, votes.VoteB)
	}
	n.commit()
	require.Len(t, n.toPropose(), 4)
	require.ErrorContains(t, n.AddEvidence(n.doubleSign(11)), "send this again")
	n.commit(n.toPropose()...)
	n.reported(11)
	require.Len(t, n.toPropose(), 1)
}

func TestAFullBlockOfEvidenceCostsOneSyncAndOneRead(t *testing.T) {
	n := newTestNode(t)
	db := n.dbs["evidence"].(*volatileDB)
	db.syncs = 0
	n.commit(variants(n.doubleSign(2), 100)...)
	require.Equal(t, 1, db.syncs)

	n.commit()
	blocks := &watchedDB{DB: n.dbs["blockstore"]}
	n.dbs["blockstore"] = blocks
	n.start()
	require.Less(t, blocks.reads, 20)
}

// CometBFT reckons when to look for expired pieces from the oldest that it has, and an older one may come after.
func TestAPieceThatHasExpiredWhilePendingIsNotProposed(t *testing.T) {
	n := newTestNode(t)
	n.state.ConsensusParams.Evidence.MaxAgeNumBlocks, n.state.ConsensusParams.Evidence.MaxAgeDuration = 4, time.Nanosecond
	recent := n.reported(3)
	n.commit()
	old := n.reported(1)
	n.commit(recent)
	n.commit()
	require.Empty(t, n.toPropose())
	require.False(t, n.prevotes(old), "a node that syncs would refuse that block")
}

// It would be gossiped until it expired, and each stock peer without its header would hang up.
func TestAPieceIsDroppedOnceItsOffenceIsPunishedOtherwise(t *testing.T) {
	n := newTestNode(t)
	first, second := n.reported(1), n.reported(2)
	n.commit(variants(first, 1)...)
	require.Equal(t, []cmttypes.Evidence{second}, n.toPropose())

	n.module.answered = types.QueryAnsweredResponse{FirstHeight: 2, LastHeight: 2}
	n.commit()
	n.gossip(first, second)
	require.Empty(t, n.toPropose())
	require.Nil(t, n.stock.EvidenceFront())
	require.True(t, n.prevotes(first, second), "no block has had either")
}

// module has punished one key for some heights.
type module struct {
	abci.BaseApplication
	offender []byte
	answered types.QueryAnsweredResponse
}

func (m *module) Query(_ context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	var asked types.QueryAnsweredRequest
	if err := asked.Unmarshal(req.Data); err != nil || req.Path != "/changeover.v1.Query/Answered" {
		return &abci.ResponseQuery{Code: 1}, err
	}
	if asked.Address != hex.EncodeToString(m.offender) || asked.Height < m.answered.FirstHeight || asked.Height > m.answered.LastHeight {
		return &abci.ResponseQuery{}, nil
	}
	return &abci.ResponseQuery{Value: must(m.answered.Marshal())}, nil
}

func TestEveryPieceForWhichAKeyHasAnsweredIsDropped(t *testing.T) {
	n := newTestNode(t)
	n.commit()
	n.commit()
	earlier, second, third, later := n.reported(1), n.reported(2), n.reported(3), n.reported(5)
	n.module.answered = types.QueryAnsweredResponse{FirstHeight: 2, LastHeight: 4}
	n.commit()
	n.gossip(second, third, n.doubleSign(4))
	require.Equal(t, []cmttypes.Evidence{earlier, later}, n.toPropose())

	n.start()
	n.gossip(second)
	n.commit()
	require.Equal(t, []cmttypes.Evidence{earlier, later}, n.toPropose())
	require.True(t, n.prevotes(second), "a stock proposer cannot leave it out")
}

// Every node replays an upgrade's block.
func TestAStockProposerIsHeardAfterAReplayedBlockWithEvidence(t *testing.T) {
	if knownbug.Open(t, "B29", "the stock node's proposal is refused") {
		return
	}
	n, stockDB := newTestNode(t), dbm.NewMemDB()
	evidence := n.reported(2)
	require.NoError(t, must(cmtevidence.NewPool(stockDB, n.states, n.blocks)).AddEvidence(evidence))
	n.replay(evidence)
	n.start()
	proposed, _ := must(cmtevidence.NewPool(stockDB, n.states, n.blocks)).PendingEvidence(-1)
	require.True(t, n.prevotes(proposed...), "the stock node's proposal is refused")
}
