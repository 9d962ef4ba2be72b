package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/datadir"
)

// bungler fails the first transaction of every block.
type bungler struct{ abci.Application }

func (b bungler) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	block := *req
	if i := slices.IndexFunc(block.Txs, isPaid); i >= 0 {
		block.Hash, block.Txs = slices.Repeat([]byte{1}, 32), slices.Replace(slices.Clone(block.Txs), i, i+1, []byte{0})
	}
	return b.Application.FinalizeBlock(ctx, &block)
}

// embellisher gives every transaction a success of its own making.
type embellisher struct{ abci.Application }

func (e embellisher) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := e.Application.FinalizeBlock(ctx, req)
	for i := range res.GetTxResults() {
		if !isPaid(req.Txs[i]) {
			continue
		}
		res.TxResults[i] = &abci.ExecTxResult{Events: []abci.Event{{Type: "made", Attributes: []abci.EventAttribute{{Key: "up", Value: "yes", Index: true}}}}}
	}
	return res, err
}

func init() {
	daemons["embellisher"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return embellisher{app} }}
	daemons["bungler"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return bungler{app} }}
}

// Its peer has no snapshot at first, so it can be seen waiting. A wrong binary is mended only once.
func TestARefutedNodeAnswersNothingAndFetchesAStateOnce(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	validator.kind, victim.kind = "no-snapshots", "bungler"
	validator.useStore(node.StockStore)
	standard(victim)
	start(nodes...)
	victim.awaitReady(3)
	victim.awaitAnchor()
	validator.submit(payment(t, 1))
	savedAt := validator.awaitSaved(payment(t, 1))

	for range 2 {
		victim.awaitLog("no peer offers another yet")
		_, err := victim.Tx(t.Context(), payment(t, 1).Hash(), false)
		require.ErrorContains(t, err, node.ErrCatchingUp.Error())
		require.NoDirExists(t, victim.path("data", "set-aside"))
		victim.kill()
		require.NoError(t, os.Remove(victim.path("log")))
		start(victim)
	}

	validator.awaitReady(savedAt + 2*snapshotEvery)
	validator.stop()
	validator.kind = "honest"
	start(validator)
	victim.awaitReady(savedAt + 2*snapshotEvery)
	_, err := victim.BlockResults(t.Context(), &savedAt)
	require.Error(t, err)

	validator.submit(payment(t, 2))
	victim.requireStopsAsWrong("to no avail")
}

func (p *process) requireStopsAsWrong(why string) {
	p.t.Helper()
	require.Eventually(p.t, func() bool { return len(p.exited) > 0 }, patience, patience/1000)
	require.Contains(p.t, p.logLines("the node's state is wrong"), why)
	require.DirExists(p.t, p.path("data", datadir.Blocks))
	require.NoFileExists(p.t, p.path("data", "condemned"))
}

func TestANodeThatIsRefutedInBlockSyncStopsIfItCannotFetchAState(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	victim.kind, victim.config.StateSync.RPCServers = "bungler", nil
	start(validator)
	validator.submit(payment(t, 1))
	validator.awaitReady(validator.awaitSaved(payment(t, 1)) + 2*snapshotEvery)
	start(victim)
	victim.requireStopsAsWrong("two rpc_servers are needed")
}

func TestARefutedValidatorMendsItsChunkedStoreAndVotesAgain(t *testing.T) {
	nodes := newNetwork(t, 4, 0)
	witness, victim := nodes[0], nodes[3]
	victim.kind = "bungler"
	start(nodes...)
	victim.awaitReady(snapshotEvery)
	victim.awaitAnchor()
	witness.submit(payment(t, 1))
	savedAt := witness.awaitSaved(payment(t, 1))
	victim.awaitLog("it will fetch another")
	victim.kill()
	victim.kind = "honest"
	start(victim)
	victim.awaitReady(savedAt + 2)
	victim.awaitSignature(witness)
	require.Equal(t, 1, strings.Count(victim.logLines("Restarting"), "the validators have signed"))
}

func TestANodeDoesNotAnswerFromAWrongExecutionBeforeTheNextBlock(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	victim.kind = "bungler"
	standard(validator)
	standard(victim)
	validator.config.Consensus.TimeoutCommit = 2 * time.Second
	start(nodes...)
	victim.awaitReady(1)
	validator.submit(payment(t, 1))
	savedAt := validator.awaitSaved(payment(t, 1))
	for validator.status().Height == savedAt {
		if results, err := victim.BlockResults(t.Context(), &savedAt); err == nil {
			require.Zero(t, results.TxsResults[0].Code, "the payment was saved")
		}
		time.Sleep(25 * time.Millisecond)
	}
}

func TestABlockThatIsExecutedAgainIsIndexedAgain(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, victim := nodes[0], nodes[1]
		victim.kind, victim.config.StateSync.RPCServers = "embellisher", nil
		start(nodes...)
		victim.awaitReady(1)
		validator.submit(payment(t, 1))
		savedAt := validator.awaitSaved(payment(t, 1))
		victim.requireStopsAsWrong("run rollback")

		victim.kind = "honest"
		said, err := victim.command("rollback")
		require.NoError(t, err, said)
		start(victim)
		victim.awaitReady(savedAt + 2)
		require.Equal(t, validator.awaitResult(payment(t, 1)).TxResult, victim.awaitResult(payment(t, 1)).TxResult)
		for query, count := range map[string]int{"tx.acc_seq='" + people.Address(1).String() + "/0'": 1, "made.up='yes'": 0} {
			found, err := victim.TxSearch(t.Context(), query, false, nil, nil, "")
			require.NoError(t, err)
			require.Equal(t, count, found.TotalCount, query)
		}
	})
}

// Timeouts grow with the round, so a halt that ran through rounds would be followed by a far longer wait.
func TestFastValidatorsThatDisagreeDoNotRunThroughRounds(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	nodes[1].kind = "bungler"
	for _, p := range nodes {
		p.config.Consensus.TimeoutPrecommitDelta = 100 * time.Millisecond
	}
	start(nodes...)
	nodes[0].awaitReady(2)
	_ = nodes[0].hasten(payment(t, 1)) // whose error only says that it is kept
	round := func() int {
		state, err := nodes[0].ConsensusState(t.Context())
		require.NoError(t, err)
		var at struct {
			Step string `json:"height/round/step"`
		}
		require.NoError(t, json.Unmarshal(state.RoundState, &at))
		round, err := strconv.Atoi(strings.Split(at.Step, "/")[1])
		require.NoError(t, err)
		return round
	}
	nodes[0].await("pass the first rounds", func() bool { return round() >= 9 })
	began, first := time.Now(), round()
	time.Sleep(2 * time.Second)
	require.LessOrEqual(t, round()-first, 2+int(time.Since(began)/time.Second)) // each waits a second by now
}

// Such a node has the results of the last of those blocks alone.
func TestANodeThatDiscardsResultsKeepsNoSnapshotOfBlocksThatAreRolledBack(t *testing.T) {
	const taken = 10
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	victim.snapshotEvery, victim.config.Storage.DiscardABCIResponses = taken, true
	validator.config.Consensus.TimeoutCommit *= 6
	start(nodes...)
	victim.awaitReady(taken + 1)
	snapshot := victim.path("data", datadir.Snapshots, strconv.Itoa(taken), "3")
	victim.awaitLog("completed state snapshot")
	victim.stop()
	validator.stop()
	require.DirExists(t, snapshot)
	for below := false; !below; {
		said, err := victim.command("rollback", "--hard")
		require.NoError(t, err, said)
		below = strings.Contains(said, fmt.Sprintf("to height %d ", taken-1))
	}
	start(victim)
	victim.await("delete that snapshot", func() bool {
		_, err := os.Stat(snapshot)
		return err != nil
	})
}

func TestASnapshotOfABlockThatIsRolledBackIsMadeAgain(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, victim := nodes[0], nodes[1]
	validator.config.Consensus.TimeoutCommit *= 6
	victim.kind, victim.config.StateSync.RPCServers, victim.snapshotEvery = "bungler", nil, 1
	start(nodes...)
	victim.awaitReady(1)
	validator.submit(payment(t, 1))
	savedAt := validator.awaitSaved(payment(t, 1))
	victim.requireStopsAsWrong("run rollback")
	validator.stop()
	chunk := victim.path("data", datadir.Snapshots, strconv.FormatInt(savedAt, 10), "3", "0")
	wrong, _ := os.ReadFile(chunk) // a crowded machine may not have made it

	victim.kind = "honest"
	said, err := victim.command("rollback")
	require.NoError(t, err, said)
	start(victim)
	victim.await("make that snapshot again", func() bool {
		now, err := os.ReadFile(chunk)
		return err == nil && !bytes.Equal(now, wrong)
	})
}
