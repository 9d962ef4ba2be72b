package node_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node"
)

// lingering is a standard node on which a simulation lasts for two blocks, and fails if they do not come.
const lingering = "lingering"

func init() {
	chain := &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		app.SetPostHandler(func(ctx sdk.Context, _ sdk.Tx, simulate, _ bool) (sdk.Context, error) {
			for began := time.Now(); simulate && app.LastBlockHeight() < ctx.BlockHeight()+2; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 4*time.Second {
					return ctx, errors.New("no block came during the query")
				}
			}
			return ctx, nil
		})
		return larkspur.Additions{}, nil
	}}
	programs[lingering] = func(root *cobra.Command) { node.AddCommands(root, "", daemon.Creator(chain), nil, node.Options{}) }
}

func TestAStandardNodeCommitsBlocksDuringAnABCIQuery(t *testing.T) {
	if knownbug.Open(t, "S11", "no block came during the query") {
		return
	}
	validator := newNetwork(t, 1, 0)[0]
	validator.kind = lingering
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	start(validator)
	validator.awaitReady(3)
	require.NoError(t, validator.askService("/cosmos.tx.v1beta1.Service/Simulate", &txtypes.SimulateRequest{TxBytes: payment(t, 1)}))
}

// The limit is as small as this chain's state. One of 200,000 does the same after a few plans of 180 validators.
func TestTheClientsLimitOfGasDoesNotKeepAJoinerFromBeingReady(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, joiner := nodes[0], nodes[1]
	start(validator)
	validator.awaitReady(snapshotEvery + 3)
	require.NoError(t, os.WriteFile(joiner.path("config", "app.toml"), []byte("query-gas-limit = '1000'\n"), 0o600))
	joiner.trust(validator)
	start(joiner)
	joiner.await("be ready", func() bool {
		require.Empty(t, joiner.logLines("{ReadFlat}", "{ReadPerByte}"), "its own queries run out of gas")
		return joiner.status().Stage == nodestatus.Ready
	})
	joiner.await("still hold a client to the limit", func() bool {
		err := joiner.askService("/cosmos.auth.v1beta1.Query/Params", &authtypes.QueryParamsRequest{})
		require.Error(t, err)
		return !strings.Contains(err.Error(), "catching up")
	})
}
