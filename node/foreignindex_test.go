package node_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node/internal/datadir"
)

func (p *process) awaitPruned(height int64) {
	p.await(fmt.Sprint("prune block ", height), func() bool {
		status, err := p.Status(p.t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > height
	})
}

func (p *process) requireNoAnnotation(tx cmttypes.Tx) {
	if found, err := p.Tx(p.t.Context(), tx.Hash(), false); err == nil {
		require.NotContains(p.t, found.TxResult.String(), `"made"`, "it serves the execution that was rolled back")
	}
}

// replaceAndPrune has a node execute tx wrongly. An unmodified binary then rolls that back, executes it again, prunes its block and stops.
func replaceAndPrune(t *testing.T, validator, victim *process, earlier, tx cmttypes.Tx) (last int64) {
	require.NoError(t, os.WriteFile(victim.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	victim.kind, victim.config.StateSync.RPCServers = "annotator", nil
	start(validator, victim)
	validator.save(earlier)
	validator.submit(tx)
	wrong := victim.awaitSaved(tx)
	victim.awaitReady(wrong + 2)
	last = victim.stopAndTellHeight()

	victim.kind, victim.keepBlocks = stockDaemon, 1
	for said := ""; !strings.Contains(said, fmt.Sprintf("to height %d ", wrong-1)); {
		var err error
		said, err = victim.command("rollback", "--hard")
		require.NoError(t, err, said)
	}
	start(victim)
	victim.awaitPruned(last + 2)
	victim.stop()

	victim.kind, victim.keepBlocks = "honest", 0
	return last
}

func TestNothingIsServedOfBlocksThatAnotherBinaryHasReplacedAndPruned(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	victim, earlier, tx := nodes[1], payment(t, 1), payment(t, 2)
	last := replaceAndPrune(t, nodes[0], victim, earlier, tx)
	start(victim)
	victim.awaitReady(last)
	victim.requireNoAnnotation(tx)
	_, err := victim.Tx(t.Context(), earlier.Hash(), false)
	require.Error(t, err)

	victim.stop()
	require.NoError(t, errors.Join(os.RemoveAll(victim.path("data/index.db")), os.Rename(victim.path("data/kept/1/index.db"), victim.path("data/index.db"))))
	for range 2 {
		start(victim)
		victim.awaitSaved(earlier)
		victim.stop()
	}
}

// Only state.db shows that another binary has run, but that one's index shows which blocks it has executed again.
func TestBlocksThatAnotherBinaryHasReplacedAreServedFromItsIndexOnceTheResultsAreLost(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim, earlier, tx := nodes[0], nodes[1], payment(t, 1), payment(t, 2)
	servers := victim.config.StateSync.RPCServers
	last := replaceAndPrune(t, validator, victim, earlier, tx)
	victim.config.StateSync.RPCServers = servers
	require.NoError(t, os.RemoveAll(victim.path("data", datadir.Results)))
	validator.awaitReady(validator.status().Height + snapshotEvery)

	start(victim)
	victim.awaitReady(last)
	victim.awaitSaved(earlier)
	victim.awaitSaved(tx)
	victim.requireNoAnnotation(tx)
}

// fileWrongly puts a wrong execution of a block's one transaction in CometBFT's index, as 0.1.0 or an unmodified node may have.
func (p *process) fileWrongly(tx cmttypes.Tx, height int64) {
	db, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: "tx_index", Config: p.config})
	require.NoError(p.t, err)
	txs, blocks := comet.NewKVIndexers(db)
	result := abci.ExecTxResult{Events: []abci.Event{{Type: "made", Attributes: []abci.EventAttribute{{Key: "up", Value: "yes", Index: true}}}}}
	require.NoError(p.t, errors.Join(
		blocks.Index(cmttypes.EventDataNewBlockEvents{Height: height, NumTxs: 1}), txs.Index(&abci.TxResult{Height: height, Tx: tx, Result: result}), db.Close()))
}

// withAWrongFormerIndex stops a standard node, and leaves it that index alone.
func withAWrongFormerIndex(t *testing.T, nodes []*process) (victim *process, tx cmttypes.Tx) {
	victim, tx = nodes[1], payment(t, 1)
	standard(victim)
	start(nodes...)
	victim.submit(tx)
	height := victim.awaitSaved(tx)
	if victim.awaitAnchor(); victim.keepBlocks > 0 {
		victim.awaitPruned(height)
	}
	victim.stop()
	victim.fileWrongly(tx, height)
	require.NoError(t, os.RemoveAll(victim.path("data/index.db")))
	nodes[0].awaitReady(height + snapshotEvery)
	return victim, tx
}

func TestAnOldIndexThatIsPutBesideNewerResultsIsChecked(t *testing.T) {
	victim, tx := withAWrongFormerIndex(t, newNetwork(t, 1, 1))
	start(victim)
	victim.awaitSaved(tx)
	victim.requireNoAnnotation(tx)
}

func TestARepairReturnsNoUnconfirmedBlockOfCometBFTsIndex(t *testing.T) {
	victim, tx := withAWrongFormerIndex(t, newNetwork(t, 1, 1))
	require.NoError(t, os.RemoveAll(victim.path("data", datadir.Results)))
	start(victim)
	victim.awaitReady(1)
	victim.requireNoAnnotation(tx)
}

func TestNothingIsServedOfAWrongExecutionInCometBFTsIndexWhoseBlockIsPruned(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	if knownbug.Open(t, "N9", "it serves the execution that was rolled back") {
		return
	}
	nodes[1].keepBlocks = 1
	victim, tx := withAWrongFormerIndex(t, nodes)
	start(victim)
	victim.awaitReady(1)
	victim.requireNoAnnotation(tx)
}

func TestARepairKeepsTheLastBlockOfCometBFTsIndexIfTheNodeWentOn(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	p, tx := withAWrongFormerIndex(t, nodes) // which the next start mends
	start(p)
	p.awaitReady(nodes[0].status().Height)
	p.stop()
	require.NoError(t, errors.Join(os.RemoveAll(p.path("data", datadir.Results)), os.RemoveAll(p.path("data/index.db"))))
	nodes[0].awaitReady(nodes[0].status().Height + snapshotEvery)
	start(p)
	p.awaitReady(1)
	_, err := p.Tx(t.Context(), tx.Hash(), false)
	require.NoError(t, err)
}

func TestAnIndexThatIsTurnedOffAndOnStaysThoughResultsAreDiscarded(t *testing.T) {
	p, tx := newNetwork(t, 1, 0)[0], payment(t, 1)
	standard(p)
	p.config.Storage.DiscardABCIResponses = true
	start(p)
	p.save(tx)
	for _, indexer := range []string{"null", "kv"} {
		height := p.stopAndTellHeight()
		p.config.TxIndex.Indexer = indexer
		start(p)
		p.awaitReady(height + 5)
	}
	_, err := p.Tx(t.Context(), tx.Hash(), false)
	require.NoError(t, err)
}
