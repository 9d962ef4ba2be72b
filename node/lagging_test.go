package node_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/nodehooks"
)

func init() {
	daemons["outpaced"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return &outpaced{Application: app} }}
}

// outpaced takes over twice as long for a block as the validators do, from the first payment on.
type outpaced struct {
	abci.Application
	loaded bool
}

func (a *outpaced) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if a.loaded = a.loaded || slices.ContainsFunc(req.Txs, isPaid); a.loaded {
		time.Sleep(2500 * time.Millisecond)
	}
	return a.Application.FinalizeBlock(ctx, req)
}

func TestAStandardNodeThatCannotKeepUpSendsClientsElsewhereAndPassesOnWhatItTook(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	standard(entry)
	entry.kind = "outpaced"
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = time.Second
	}
	start(nodes...)
	entry.awaitReady(3)
	validator.submit(payment(t, 1))
	taken := payment(t, 2)
	entry.leave(taken)
	entry.await("refuse a call that it would have held", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := entry.BroadcastTxSync(ctx, payment(t, 3))
		return err != nil && strings.Contains(err.Error(), "the chain may be further on")
	})
	require.Empty(t, entry.logLines("Restarting"), "which would refuse it too")
	validator.awaitSaved(taken)
}
