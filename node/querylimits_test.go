package node_test

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/cosmos/cosmos-sdk/testutil/testdata"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/knownbug"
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

// interrupted is a standard node with a query that lasts for two blocks, and whose first simulation fails once a block has come.
const interrupted = "interrupted"

type slowEcho struct {
	testdata.QueryImpl
	app *larkspur.App
}

func awaitBlocks(ctx sdk.Context, app *larkspur.App) error {
	for began := time.Now(); app.LastBlockHeight() < ctx.BlockHeight()+3; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			return errors.New("no block came during the query")
		}
	}
	return nil
}

func (s slowEcho) Echo(ctx context.Context, _ *testdata.EchoRequest) (*testdata.EchoResponse, error) {
	return &testdata.EchoResponse{}, awaitBlocks(sdk.UnwrapSDKContext(ctx), s.app)
}

func init() {
	chain := &larkspur.Variant{Add: func(app *larkspur.App, _ servertypes.AppOptions) (larkspur.Additions, error) {
		testdata.RegisterQueryServer(app.GRPCQueryRouter(), slowEcho{app: app})
		var simulated atomic.Bool
		app.SetPostHandler(func(ctx sdk.Context, _ sdk.Tx, simulate, _ bool) (sdk.Context, error) {
			if simulate && !simulated.Swap(true) {
				return ctx, cmp.Or(awaitBlocks(ctx, app), errors.New("it has read parts of two states"))
			}
			return ctx, nil
		})
		return larkspur.Additions{}, nil
	}}
	programs[interrupted] = func(root *cobra.Command) { node.AddCommands(root, "", daemon.Creator(chain), nil, node.Options{}) }
}

func startInterrupted(t *testing.T) *process {
	validator := newNetwork(t, 1, 0)[0]
	validator.kind = interrupted
	require.NoError(t, os.WriteFile(validator.path("config", "app.toml"), []byte(unprunedIAVL), 0o600))
	start(validator)
	validator.awaitReady(3)
	return validator
}

func TestAStandardNodeCommitsBlocksDuringAModulesQuery(t *testing.T) {
	require.NoError(t, startInterrupted(t).askService("/testpb.Query/Echo", &testdata.EchoRequest{}))
}

func TestASimulationDoesNotFailForABlockThatWasWrittenUnderIt(t *testing.T) {
	_, err := txService(t, startInterrupted(t)).Simulate(t.Context(), &txtypes.SimulateRequest{TxBytes: payment(t, 1)})
	require.NoError(t, err)
}

func TestASimulationInTheOldFormFollowsTheSendersWaitingTransactions(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		validator.config.Consensus.TimeoutCommit = 2 * time.Second
		start(validator)
		validator.awaitReady(2)
		var second txtypes.Tx // whose encoding is that of a raw one
		require.NoError(t, second.Unmarshal(larkspurtest.Tx(t, people, 1, 1, banktypes.NewMsgSend(people.Address(1), people.Address(0), ulark(1)))))
		validator.leave(payment(t, 1))
		require.NoError(t, validator.askService("/cosmos.tx.v1beta1.Service/Simulate", &txtypes.SimulateRequest{Tx: &second}))
	})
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
