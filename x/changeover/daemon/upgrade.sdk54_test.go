//go:build ignore

package daemon

import (
	"context"
	"io"
	"testing"
	"time"

	"cosmossdk.io/log"
	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/state/txindex/kv"
	"github.com/cometbft/cometbft/store"
	cmttypes "github.com/cometbft/cometbft/types"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// counting is an application whose whole state is its height.
type counting struct {
	lenient
	height int64
}

func (a *counting) Info(*abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.height}, nil
}

func (a *counting) FinalizeBlock(*abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{AppHash: []byte{1}, TxResults: []*abci.ExecTxResult{{GasUsed: 7}}}, nil
}

func (a *counting) Commit() (*abci.ResponseCommit, error) {
	a.height++
	return &abci.ResponseCommit{}, nil
}

func (*counting) Close() error { return nil }

func openIn(t *testing.T, config *cmtconfig.Config, id string) dbm.DB {
	db, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: id, Config: config})
	require.NoError(t, err)
	return db
}

var lastPayment = cmttypes.Tx("a payment")

// stopAtBlock2 stores that block unapplied, with a time that is not this release's median.
func stopAtBlock2(t *testing.T, config *cmtconfig.Config) {
	key, then := ed25519.GenPrivKey().PubKey(), time.Now()
	state, err := sm.MakeGenesisState(&cmttypes.GenesisDoc{ChainID: "larkspur-1", Validators: []cmttypes.GenesisValidator{{PubKey: key, Power: 10}}})
	require.NoError(t, err)
	state.LastBlockHeight, state.LastValidators = 1, state.Validators.Copy()
	hash := make([]byte, 32)
	commit := &cmttypes.Commit{
		Height: 1, BlockID: cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}},
		Signatures: []cmttypes.CommitSig{{BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: key.Address(), Timestamp: then, Signature: make([]byte, 64)}},
	}
	block, err := state.MakeBlock(2, cmttypes.Txs{lastPayment}, commit, nil, key.Address())
	require.NoError(t, err)
	block.Time = then.Add(time.Millisecond)
	parts, err := block.MakePartSet(cmttypes.BlockPartSizeBytes)
	require.NoError(t, err)
	states, blocks := openIn(t, config, "state"), openIn(t, config, "blockstore")
	defer states.Close()
	defer blocks.Close()
	require.NoError(t, sm.NewStore(states, sm.StoreOptions{}).Bootstrap(state))
	store.NewBlockStore(blocks).SaveBlock(block, parts, &cmttypes.Commit{Height: 2})
}

func TestAStockNodeAppliesAndIndexesTheBlockAtWhichAnUpgradeStoppedIt(t *testing.T) {
	run := func(node *server.Context, cmd *cobra.Command) error {
		cmd.SetArgs([]string{})
		cmd.SetOut(io.Discard)
		return cmd.ExecuteContext(context.WithValue(context.Background(), server.ServerContextKey, node))
	}
	for name, start := range map[string]func(*server.Context, servertypes.AppCreator) error{
		"the SDK's start": func(node *server.Context, newApp servertypes.AppCreator) error {
			return run(node, StartCommand(newApp, "", server.StartCmdOptions{
				StartCommandHandler: func(_ *server.Context, _ client.Context, wrapped servertypes.AppCreator, _ bool, _ server.StartCmdOptions) error {
					create(wrapped, node.Viper)
					return nil
				},
			}))
		},
		"WithRoom": func(node *server.Context, newApp servertypes.AppCreator) error {
			create(WithRoom(newApp), node.Viper)
			return nil
		},
		"the command": func(node *server.Context, newApp servertypes.AppCreator) error {
			return run(node, applyCommand(newApp, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, app := server.NewDefaultContext(), &counting{height: 1}
			node.Logger = log.NewNopLogger()
			node.Config.SetRoot(t.TempDir())
			node.Viper.Set("home", node.Config.RootDir)
			node.Viper.Set("pruning", "default")
			node.Viper.Set("app-db-backend", "memdb")
			stopAtBlock2(t, node.Config)
			for range 2 {
				require.NoError(t, start(node, func(log.Logger, appdb.DB, servertypes.AppOptions) servertypes.Application { return app }))
				require.EqualValues(t, 2, app.height)
			}

			states, index := openIn(t, node.Config, "state"), openIn(t, node.Config, "tx_index")
			defer states.Close()
			defer index.Close()
			state, err := sm.NewStore(states, sm.StoreOptions{}).Load()
			require.NoError(t, err)
			require.EqualValues(t, 2, state.LastBlockHeight)
			found, err := kv.NewTxIndex(index).Get(lastPayment.Hash())
			require.NoError(t, err)
			require.EqualValues(t, 7, found.GetResult().GasUsed)
		})
	}
}
