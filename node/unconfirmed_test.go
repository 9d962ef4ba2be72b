package node_test

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/nodehooks"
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

func init() {
	daemons["kingmaker"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return kingmaker{app} }}
}

func TestNothingIsAnsweredFromABlockWhoseUpdatesAreWrong(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, wrong := nodes[0], nodes[1]
	wrong.kind = "kingmaker"
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 4 * time.Second
	}
	start(nodes...)
	wrong.awaitReady(3)
	validator.leave(payment(t, 1))
	height := validator.awaitSaved(payment(t, 1))
	wrong.await("execute the block", func() bool { return wrong.status().Height >= height })
	time.Sleep(500 * time.Millisecond) // for the validator's signature
	validator.signal(syscall.SIGSTOP)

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

func TestANodeServesNoEventThatTheValidatorsDoNotHave(t *testing.T) {
	if knownbug.Open(t, "J32", "it serves its own events") {
		return
	}
	nodes := newNetwork(t, 1, 1)
	validator, wrong, tx := nodes[0], nodes[1], payment(t, 1)
	wrong.kind = "annotator"
	start(nodes...)
	wrong.awaitReady(2)
	validator.submit(tx)
	truth := validator.awaitResult(tx)
	wrong.awaitReady(truth.Height + 2)
	if told, err := wrong.BlockResults(t.Context(), &truth.Height); err == nil {
		require.Len(t, told.TxsResults[truth.Index].Events, len(truth.TxResult.Events), "it serves its own events")
	}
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
