package evidence

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtevidence "github.com/cometbft/cometbft/evidence"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	sm "github.com/cometbft/cometbft/state"
	cmtstore "github.com/cometbft/cometbft/store"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testNode is CometBFT's stores and pool, on a chain of one validator.
type testNode struct {
	*Pool
	stock  *cmtevidence.Pool
	t      *testing.T
	key    cmttypes.MockPV
	dbs    map[string]dbm.DB
	app    abci.Application
	module module
	states sm.Store
	blocks *cmtstore.BlockStore
	state  sm.State
}

func newTestNode(t *testing.T) *testNode {
	n := &testNode{t: t, key: cmttypes.NewMockPV(), dbs: map[string]dbm.DB{
		"blockstore": dbm.NewMemDB(), "state": &watchedDB{DB: dbm.NewMemDB()}, "evidence": &volatileDB{DB: dbm.NewMemDB()},
	}}
	n.states, n.blocks = sm.NewStore(n.dbs["state"], sm.StoreOptions{}), cmtstore.NewBlockStore(n.dbs["blockstore"])
	n.state = must(sm.MakeGenesisState(&cmttypes.GenesisDoc{
		ChainID: "test", GenesisTime: time.Now(), Validators: []cmttypes.GenesisValidator{{PubKey: n.key.PrivKey.PubKey(), Power: 10}},
	}))
	require.NoError(t, n.states.Save(n.state))
	n.module.offender = n.key.PrivKey.PubKey().Address()
	n.start()
	for range 3 {
		n.commit()
	}
	return n
}

// start opens the databases in CometBFT's order.
func (n *testNode) start() {
	var open cmtconfig.DBProvider
	n.Pool, open = Open(func(ctx *cmtconfig.DBContext) (dbm.DB, error) { return n.dbs[ctx.ID], nil }, log.NewNopLogger())
	must(open(&cmtconfig.DBContext{ID: "blockstore"}))
	must(open(&cmtconfig.DBContext{ID: "state"}))
	n.stock = must(cmtevidence.NewPool(must(open(&cmtconfig.DBContext{ID: "evidence"})), n.states, n.blocks))
	n.EvidencePool, n.app = n.stock, n.Abstain(&n.module)
}

// replay adds a block as CometBFT does after a crash, unknown to the pool.
func (n *testNode) replay(evidence ...cmttypes.Evidence) {
	height := n.state.LastBlockHeight + 1
	commit := &cmttypes.Commit{Height: height - 1, BlockID: n.state.LastBlockID}
	if height > 1 {
		commit.Signatures = []cmttypes.CommitSig{cmttypes.NewCommitSigAbsent()}
	}
	block := cmttypes.MakeBlock(height, nil, commit, evidence)
	set := n.state.Validators
	block.Populate(n.state.Version.Consensus, "test", time.Now().UTC(), n.state.LastBlockID, set.Hash(), set.Hash(), nil, nil, nil, set.Validators[0].Address)
	parts := must(block.MakePartSet(cmttypes.BlockPartSizeBytes))
	n.blocks.SaveBlock(block, parts, &cmttypes.Commit{Height: height})
	n.state.LastBlockHeight, n.state.LastBlockTime, n.state.LastValidators = height, block.Time, set
	n.state.LastBlockID = cmttypes.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	require.NoError(n.t, n.states.Save(n.state))
}

func (n *testNode) commit(evidence ...cmttypes.Evidence) {
	n.replay(evidence...)
	must(n.app.Commit(n.t.Context(), &abci.RequestCommit{}))
	n.Update(n.state, evidence)
}

func (n *testNode) doubleSign(height int64) cmttypes.Evidence {
	return must(cmttypes.NewMockDuplicateVoteEvidenceWithValidator(height, n.blocks.LoadBlockMeta(height).Header.Time, n.key, "test"))
}

func (n *testNode) reported(height int64) cmttypes.Evidence {
	evidence := n.doubleSign(height)
	require.NoError(n.t, n.AddEvidence(evidence))
	return evidence
}

// gossip fails the test if the sender is dropped.
func (n *testNode) gossip(list ...cmttypes.Evidence) {
	message := must((&cmttypes.EvidenceData{Evidence: list}).ToProto())
	require.NotPanics(n.t, func() { // the reactor has no switch to drop it from
		n.Reactor(cmtevidence.NewReactor(n.stock)).Receive(p2p.Envelope{Src: mock.NewPeer(nil), Message: message})
	})
}

func (n *testNode) toPropose() []cmttypes.Evidence {
	evidence, _ := n.PendingEvidence(-1)
	return evidence
}

func (n *testNode) requireCommitted(evidence cmttypes.Evidence) {
	n.t.Helper()
	require.NoError(n.t, n.AddEvidence(evidence))
	require.Empty(n.t, n.toPropose())
	require.ErrorContains(n.t, n.stock.CheckEvidence(cmttypes.EvidenceList{evidence}), "already committed")
	require.False(n.t, n.prevotes(evidence))
}

func (n *testNode) prevotes(evidence ...cmttypes.Evidence) bool {
	return n.CheckEvidence(evidence) == nil &&
		must(n.app.ProcessProposal(n.t.Context(), &abci.RequestProcessProposal{Misbehavior: cmttypes.EvidenceList(evidence).ToABCI()})).IsAccepted()
}

// volatileDB knows what a power cut would undo: every write since the last that was synced.
type volatileDB struct {
	dbm.DB
	undo  []func()
	syncs int
}

func (db *volatileDB) remember(key []byte) {
	before := must(db.Get(key))
	db.undo = append(db.undo, func() {
		if _ = db.DB.Delete(key); before != nil {
			_ = db.DB.Set(key, before)
		}
	})
}

func (db *volatileDB) Set(key, value []byte) error     { db.remember(key); return db.DB.Set(key, value) }
func (db *volatileDB) Delete(key []byte) error         { db.remember(key); return db.DB.Delete(key) }
func (db *volatileDB) SetSync(key, value []byte) error { db.sync(); return db.DB.Set(key, value) }
func (db *volatileDB) NewBatch() dbm.Batch             { return volatileBatch{db.DB.NewBatch(), db} }
func (db *volatileDB) sync()                           { db.undo, db.syncs = nil, db.syncs+1 }

type volatileBatch struct {
	dbm.Batch
	db *volatileDB
}

func (b volatileBatch) Set(key, value []byte) error {
	b.db.remember(key)
	return b.Batch.Set(key, value)
}
func (b volatileBatch) WriteSync() error { b.db.sync(); return b.Batch.WriteSync() }

func (db *volatileDB) cutPower() {
	for ; len(db.undo) > 0; db.undo = db.undo[:len(db.undo)-1] {
		db.undo[len(db.undo)-1]()
	}
}

func TestEvidenceInAReplayedBlockIsCommitted(t *testing.T) {
	n := newTestNode(t)
	evidence := n.reported(2)
	n.replay(evidence)
	n.start()
	n.requireCommitted(evidence)
}

func TestEvidenceStaysCommittedThroughAPowerCut(t *testing.T) {
	n := newTestNode(t)
	evidence := n.reported(2)
	n.commit(evidence)
	n.commit()
	n.dbs["evidence"].(*volatileDB).cutPower()
	n.start()
	n.requireCommitted(evidence)
}

func TestALostDatabaseIsRebuiltFromTheBlocks(t *testing.T) {
	n := newTestNode(t)
	evidence := n.reported(2)
	n.commit(evidence)
	n.commit()
	n.dbs["evidence"] = dbm.NewMemDB()
	n.start()
	n.requireCommitted(evidence)
}

func TestABlockThatWasRolledBackIsValidAgain(t *testing.T) {
	n := newTestNode(t)
	earlier, evidence := n.reported(1), n.reported(2)
	n.commit(earlier)
	n.commit(evidence)
	_, _, err := sm.Rollback(n.blocks, n.states, true)
	require.NoError(t, err)
	n.start()
	n.requireCommitted(earlier)
	require.True(t, n.prevotes(evidence))
}

func TestEvidenceIsValidAgainOnceAnotherBinaryHasReplacedItsBlock(t *testing.T) {
	n := newTestNode(t)
	earlier, evidence := n.reported(1), n.doubleSign(2)
	n.commit(earlier)
	require.NoError(t, n.dbs["evidence"].Set(keyOf(committed, evidence), encodeHeight(n.blocks.Height())))
	n.commit()
	n.start()
	n.requireCommitted(earlier)
	require.True(t, n.prevotes(evidence))
}

func TestANodeWithoutTheHeaderAbstainsAndFollows(t *testing.T) {
	n := newTestNode(t)
	old, recent := n.doubleSign(1), n.doubleSign(3)
	require.NoError(t, n.dbs["blockstore"].Delete([]byte("H:1"))) // as after a state sync

	n.gossip(old)
	require.ErrorContains(t, n.AddEvidence(old), "don't have header")
	require.Empty(t, n.toPropose())
	require.True(t, n.prevotes(recent), "a peer's old evidence must not keep it from voting for other evidence")
	require.False(t, n.prevotes(old))
	require.NoError(t, n.CheckEvidence(cmttypes.EvidenceList{old}), "consensus would panic if the others commit it")
	n.commit(old)
	require.Len(t, n.toPropose(), 1)

	future := must(cmttypes.NewMockDuplicateVoteEvidenceWithValidator(100, time.Now(), n.key, "test"))
	require.Error(t, n.CheckEvidence(cmttypes.EvidenceList{future}))
}
