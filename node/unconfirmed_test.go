package node_test

import (
	"context"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/internal/testing/knownbug"
)

// kingmaker seats a validator in a block that has a payment. Its state and results are true.
type kingmaker struct{ abci.Application }

func (k kingmaker) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := k.Application.FinalizeBlock(ctx, req)
	if err == nil && slices.ContainsFunc(req.Txs, isPaid) {
		res.ValidatorUpdates = []abci.ValidatorUpdate{cmttypes.TM2PB.NewValidatorUpdate(ed25519.GenPrivKeyFromSecret(nil).PubKey(), 1)}
	}
	return res, err
}

// amender changes what a block with a payment came to, in a way that no header covers.
type amender struct {
	abci.Application
	amend func(*abci.ResponseFinalizeBlock)
}

func (a amender) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.Application.FinalizeBlock(ctx, req)
	if err == nil && slices.ContainsFunc(req.Txs, isPaid) {
		a.amend(res)
	}
	return res, err
}

var amendments = map[string]func(*abci.ResponseFinalizeBlock){
	"false block event": func(res *abci.ResponseFinalizeBlock) {
		res.Events = append(slices.Clip(res.Events), abci.Event{Type: "made up"})
	},
	"false log":       func(res *abci.ResponseFinalizeBlock) { res.TxResults[len(res.TxResults)-1].Log = "made up" },
	"false parameter": func(res *abci.ResponseFinalizeBlock) { res.ConsensusParamUpdates.Evidence.MaxBytes-- },
}

func init() {
	for kind, amend := range amendments {
		daemons[kind] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return amender{app, amend} }}
	}
	daemons["kingmaker"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return kingmaker{app} }}
}

// stallAfterAPayment returns a node that has just executed the first account's payment, and the validator, which it has paused.
func stallAfterAPayment(t *testing.T, validatorKind, kind string) (validator, wrong *process, height int64) {
	nodes := newNetwork(t, 1, 1)
	validator, wrong = nodes[0], nodes[1]
	validator.kind, wrong.kind = validatorKind, kind
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 4 * time.Second
	}
	start(nodes...)
	wrong.awaitReady(3)
	validator.leave(payment(t, 1))
	height = validator.awaitSaved(payment(t, 1))
	wrong.await("execute the block", func() bool { return wrong.status().Height >= height })
	time.Sleep(500 * time.Millisecond) // for the validator's signature
	validator.signal(syscall.SIGSTOP)
	return validator, wrong, height
}

func TestNothingIsAnsweredFromABlockWhoseUpdatesAreWrong(t *testing.T) {
	_, wrong, height := stallAfterAPayment(t, "honest", "kingmaker")
	next, refusals := payment(t, 2), make(chan error, 2)
	go func() {
		refusals <- wrong.askService("/cosmos.tx.v1beta1.Service/Simulate", &txtypes.SimulateRequest{TxBytes: next})
	}()
	go func() {
		_, err := wrong.CheckTx(t.Context(), next)
		refusals <- err
	}()
	for range 2 {
		assert.ErrorContains(t, <-refusals, "catching up")
	}
	_, err := wrong.BlockResults(t.Context(), &height)
	require.ErrorContains(t, err, "catching up")
}

func TestChecksThatWaitForAQuorumHoldUpNoQuery(t *testing.T) {
	_, wrong, height := stallAfterAPayment(t, "honest", "kingmaker")
	next, refusals := payment(t, 2), make(chan error, 16)
	for range cap(refusals) {
		go func() {
			_, err := wrong.CheckTx(t.Context(), next)
			refusals <- err
		}()
	}
	time.Sleep(500 * time.Millisecond) // for those to be first in the queue
	reply, err := wrong.ABCIQueryWithOptions(t.Context(), "/larkspur.records.v1.Query/Count", nil, rpcclient.ABCIQueryOptions{Height: height - 1})
	require.NoError(t, err)
	require.True(t, reply.Response.IsOK(), reply.Response.Log)
	require.Empty(t, refusals, "the query waited until the checks gave up")
}

func TestANodeServesNoResultThatTheValidatorsDoNotHave(t *testing.T) {
	t.Parallel()
	for _, kind := range append(slices.Sorted(maps.Keys(amendments)), "annotator") {
		t.Run(kind, func(t *testing.T) {
			if knownbug.Open(t, "J32", "it serves its own results") {
				return
			}
			nodes := newNetwork(t, 1, 2)
			validator, right, wrong, tx := nodes[0], nodes[1], nodes[2], payment(t, 1)
			wrong.kind = kind
			start(nodes...)
			right.awaitReady(2)
			wrong.awaitReady(2)
			validator.submit(tx)
			height := validator.awaitResult(tx).Height
			resultsOf := func(p *process) (*coretypes.ResultBlockResults, error) {
				p.awaitReady(height + 2)
				return p.BlockResults(t.Context(), &height)
			}
			truth, err := resultsOf(validator)
			require.NoError(t, err)
			control, err := resultsOf(right)
			require.NoError(t, err)
			require.Equal(t, truth, control)
			if told, err := resultsOf(wrong); err == nil {
				require.Equal(t, truth, told, "it serves its own results")
			}
		})
	}
}

// The payee spends all that it has, which is more than a node that lost the payment thinks. Only the next block shows which node is right.
func TestBehindAStockValidatorNoSimulationUsesAWrongState(t *testing.T) {
	t.Parallel()
	spendAll := func(t *testing.T, kind string, goesOn bool) error {
		validator, entry, height := stallAfterAPayment(t, stockDaemon, kind)
		question, err := banktypes.NewQueryBalanceRequest(people.Address(0), larkspur.Denom).Marshal()
		require.NoError(t, err)
		reply, err := entry.ABCIQueryWithOptions(t.Context(), "/cosmos.bank.v1beta1.Query/Balance", question, rpcclient.ABCIQueryOptions{Height: height - 1})
		require.NoError(t, err)
		var before banktypes.QueryBalanceResponse
		require.NoError(t, before.Unmarshal(reply.Response.Value))
		all := sdk.NewCoins(before.Balance.Add(sdk.NewInt64Coin(larkspur.Denom, 1)))
		tx := larkspurtest.Tx(t, people, 0, 0, banktypes.NewMsgSend(people.Address(0), people.Address(2), all))
		if goesOn {
			validator.signal(syscall.SIGCONT)
		}
		return entry.askService("/cosmos.tx.v1beta1.Service/Simulate", &txtypes.SimulateRequest{TxBytes: tx})
	}
	t.Run("right", func(t *testing.T) { require.NoError(t, spendAll(t, "honest", true)) })
	t.Run("wrong", func(t *testing.T) { require.ErrorContains(t, spendAll(t, "bungler", false), "catching up") })
}

// The node must sign the same text from its disk as it did from the application.
func TestABlockWithUpdatesIsStillServedAfterARestartInAStall(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	for _, p := range nodes {
		p.kind, p.config.Consensus.TimeoutCommit, p.config.Storage.DiscardABCIResponses = "kingmaker", 4*time.Second, true
	}
	start(nodes...)
	entry.awaitReady(2)
	validator.leave(payment(t, 1))
	height := entry.awaitSaved(payment(t, 1))
	validator.kill()
	entry.kill()
	start(entry)
	entry.await("serve that block", func() bool { return entry.status().Vouched >= height })
}
