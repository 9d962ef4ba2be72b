package node_test

import (
	"context"
	"os"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

// The README says of several known issues that an unmodified node has them too. These tests show that on the SDK's own start.
// If one fails, a dependency has been mended, and the row must change: see journal/what-no-node-can-do.md.

// The SDK's own start, on an application with a fault.
const stockOutOfTurn, stockMiswriter = "stock, out of turn", "stock, miswriter"

func init() {
	programs[stockOutOfTurn] = stockWith(func(app abci.Application) abci.Application { return &outOfTurn{Application: app} })
	programs[stockMiswriter] = stockWith(func(app abci.Application) abci.Application {
		for _, amend := range amendments {
			app = amender{app, amend}
		}
		return annotator{app}
	})
}

func stockWith(fault func(abci.Application) abci.Application) func(*cobra.Command) {
	return func(root *cobra.Command) {
		root.AddCommand(server.StartCmd(cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
			app := must(larkspur.New(logger, db, options, server.DefaultBaseappOptions(options)...))
			return faultyApp{app, fault(server.NewCometABCIWrapper(app))}
		}), ""))
	}
}

type faultyApp struct {
	servertypes.Application
	faulty abci.Application
}

func (a faultyApp) PrepareProposal(req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return a.faulty.PrepareProposal(context.Background(), req)
}

func (a faultyApp) FinalizeBlock(req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return a.faulty.FinalizeBlock(context.Background(), req)
}

func newStockNetwork(t *testing.T, validators, others int) []*process {
	nodes := newNetwork(t, validators, others)
	for _, p := range nodes {
		p.kind = stockDaemon
	}
	return nodes
}

// awaitBlock works on an unmodified node. It returns the node's last height, once it is out of block sync and has come so far.
func (p *process) awaitBlock(height int64) (last int64) {
	p.t.Helper()
	p.await("commit a block", func() bool {
		status, err := p.Status(p.t.Context())
		if err == nil && !status.SyncInfo.CatchingUp {
			last = status.SyncInfo.LatestBlockHeight
		}
		return last >= height
	})
	return last
}

func (p *process) awaitCommit(height int64) *cmttypes.Commit {
	p.awaitBlock(height + 1)
	return must(p.Commit(p.t.Context(), &height)).Commit
}

// K7. Two of four are restored. One has been down since before their snapshots, and the one that saw more goes down for good.
func TestUnmodifiedValidatorsThatAreRestoredForkTheChain(t *testing.T) {
	nodes := newStockNetwork(t, 4, 0)
	restored, gone := nodes[1:3], nodes[3]
	start(nodes[1:]...)
	gone.awaitBlock(3)
	var restores []func()
	for _, p := range restored {
		p.kill()
		restores = append(restores, p.carryOnInACopy())
	}
	height := gone.awaitBlock(3) + 4 // beyond all that the snapshots have of a block
	start(restored...)
	first := gone.awaitCommit(height)
	gone.kill()
	for i, p := range restored {
		p.kill()
		restores[i]()
	}
	start(nodes[:3]...)
	require.NotEqual(t, first.BlockID, nodes[0].awaitCommit(height).BlockID)
}

// G49
func TestAnUnmodifiedValidatorAndItsCloneDoubleSign(t *testing.T) {
	nodes := newStockNetwork(t, 1, 1)
	holder, clone := nodes[0], nodes[1]
	require.NoError(t, os.WriteFile(clone.config.PrivValidatorKeyFile(), must(os.ReadFile(holder.config.PrivValidatorKeyFile())), 0o600))
	holder.listOnly()
	clone.listOnly()
	start(nodes...)
	one, other := holder.awaitCommit(3), clone.awaitCommit(3)
	require.Equal(t, one.Signatures[0].ValidatorAddress, other.Signatures[0].ValidatorAddress)
	require.NotEqual(t, one.BlockID, other.BlockID)
}

// V26. It gives the code to a lookup by hash too, which our nodes do not.
func TestAnUnmodifiedNodeShowsACodeForBytesThatRunLater(t *testing.T) {
	validator, second := newStockNetwork(t, 1, 0)[0], cmttypes.Tx(larkspurtest.Payment(t, people, 1, 7, 1))
	validator.kind = stockOutOfTurn
	start(validator)
	validator.awaitBlock(1)
	validator.leave(payment(t, 1))
	validator.leave(second)
	failed := validator.awaitResult(second)
	require.Equal(t, sdkerrors.ErrWrongSequence.ABCICode(), failed.TxResult.Code)

	validator.awaitBlock(failed.Height + 1) // by when its mempool has let the bytes go
	validator.leave(second)
	validator.leave(payment(t, 2))
	validator.await("run the same bytes", func() bool { return validator.awaitResult(second).TxResult.IsOK() })
	require.Equal(t, failed.TxResult.Code, must(validator.BlockResults(t.Context(), &failed.Height)).TxsResults[0].Code)
}

// J32, and then N9: the right binary goes on serving what the wrong one indexed.
func TestAnUnmodifiedNodeServesAWrongExecutionAndKeepsItInItsIndex(t *testing.T) {
	nodes := newStockNetwork(t, 1, 1)
	validator, wrong, tx := nodes[0], nodes[1], payment(t, 1)
	wrong.kind = stockMiswriter
	start(nodes...)
	wrong.awaitBlock(1)
	validator.leave(tx)
	height := validator.awaitSaved(tx)
	resultsOf := func(p *process) *coretypes.ResultBlockResults {
		p.awaitBlock(height + 2)
		return must(p.BlockResults(t.Context(), &height))
	}
	truth, told := resultsOf(validator), resultsOf(wrong)
	require.NotEqual(t, truth.FinalizeBlockEvents, told.FinalizeBlockEvents)
	require.NotEqual(t, truth.TxsResults[0].Events, told.TxsResults[0].Events)
	require.NotEqual(t, truth.TxsResults[0].Log, told.TxsResults[0].Log)
	require.NotEqual(t, truth.ConsensusParamUpdates, told.ConsensusParamUpdates)

	wrong.awaitSaved(tx)
	wrong.kill()
	wrong.kind, wrong.keepBlocks = stockDaemon, 1
	start(wrong)
	wrong.awaitPruned(height)
	require.Equal(t, told.TxsResults[0].Events, wrong.awaitResult(tx).TxResult.Events)
}

// J18
func TestAnUnmodifiedJoinerServesFalsePrioritiesIfItsServersLieAlike(t *testing.T) {
	nodes := newStockNetwork(t, 3, 1)
	honest, joiner := nodes[0], nodes[3]
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 500 * time.Millisecond // so that a snapshot outlasts the joiner's search
	}
	start(nodes[:3]...)
	honest.awaitBlock(snapshotEvery + 3)
	joiner.config.StateSync.RPCServers = []string{lieAboutPriorities(t, honest, 1, -1, 0), lieAboutPriorities(t, honest, 1, -1, 0)}
	joiner.config.StateSync.DiscoveryTime = 5 * time.Second
	joiner.trust(honest)
	start(joiner)
	height := joiner.awaitBlock(1)
	honest.awaitBlock(height)
	truth, told := must(honest.Validators(t.Context(), &height, nil, nil)), must(joiner.Validators(t.Context(), &height, nil, nil))
	require.Equal(t, truth.Validators[0].Address, told.Validators[0].Address)
	require.NotEqual(t, truth.Validators[0].ProposerPriority, told.Validators[0].ProposerPriority)
}

// V130. It needs no slow clock.
func TestAnUnmodifiedNodeCallsAnyOldStateTheLatest(t *testing.T) {
	nodes := newStockNetwork(t, 1, 2)
	validator, between, cutOff := nodes[0], nodes[1], nodes[2]
	validator.listOnly(between)
	cutOff.listOnly(between)
	start(nodes...)
	cutOff.awaitBlock(3)
	between.kill()
	tip := validator.awaitBlock(validator.awaitBlock(3) + 100)
	status := must(cutOff.Status(t.Context())).SyncInfo
	require.LessOrEqual(t, status.LatestBlockHeight, tip-99)
	require.False(t, status.CatchingUp)
	require.True(t, cutOff.answersAsLatest())
}
