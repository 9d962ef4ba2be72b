package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cast"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	adopted "example.org/changeover/x/changeover/daemon"
)

const (
	// slowStockDaemon is a sendingDaemon that finishes no block with a transaction while its home has the file holdExecution.
	slowStockDaemon = "slow-stock"
	holdExecution   = "hold-execution"
)

func init() {
	chain := &larkspur.Variant{Add: func(app *larkspur.App, options servertypes.AppOptions) (larkspur.Additions, error) {
		hold := filepath.Join(cast.ToString(options.Get(flags.FlagHome)), holdExecution)
		app.SetPostHandler(func(ctx sdk.Context, _ sdk.Tx, _, _ bool) (sdk.Context, error) {
			for ctx.ExecMode() == sdk.ExecModeFinalize && exists(hold) {
				time.Sleep(10 * time.Millisecond)
			}
			return ctx, nil
		})
		return larkspur.Additions{}, nil
	}}
	programs[slowStockDaemon] = func(root *cobra.Command) {
		root.AddCommand(adopted.StartCommand(daemon.Creator(chain), "", server.StartCmdOptions{}))
	}
}

func TestAStockNodeThatIsStoppedDuringABlockFindsItsTransactions(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.kind, p.snapshotEvery = slowStockDaemon, 1000*snapshotEvery
	// The sender's queries would wait for the block, and the stop for the sender.
	require.NoError(t, os.WriteFile(p.path("config", "app.toml"), []byte("heartbeats = false\n"), 0o600))
	require.NoError(t, os.WriteFile(p.path(holdExecution), nil, 0o600))
	start(p)
	p.awaitHeight(2)
	tx := payment(t, 1)
	p.submit(tx)
	p.await("store the payment's block", func() bool {
		latest, err := p.Block(t.Context(), nil)
		return err == nil && latest.Block != nil && latest.Block.Txs.Index(tx) >= 0
	})

	p.signal(syscall.SIGTERM)
	p.await("stop its indexer", func() bool { return strings.Contains(p.logLines("service stop"), "IndexerService") })
	require.NoError(t, os.Remove(p.path(holdExecution)))
	p.kind = sendingDaemon
	p.awaitCleanExit()

	start(p)
	p.save(payment(t, 2))
	_, err := p.Tx(t.Context(), tx.Hash(), false)
	require.NoError(t, err, "the block was never indexed")
}
