package changeovertest_test

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

func TestLarkspurConforms(t *testing.T) { changeovertest.Run(t, daemon.Creator(larkspur.Plain)) }

func TestAnApplicationHasTheDefaultsOfItsOwnFlags(t *testing.T) {
	newApp := cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
		if options.Get("oracle.window") != "10s" {
			panic("no window")
		}
		return cosmos.Create(daemon.Creator(larkspur.Plain), logger, db, options)
	})
	require.ErrorContains(t, changeovertest.Check(t.TempDir(), newApp), "the options Flags and Setting")
	changeovertest.Run(t, newApp, changeovertest.Flags(func(start *cobra.Command) { start.Flags().String("oracle.window", "10s", "") }))
}

func TestAGenesisWithoutTheModuleIsRefusedAsSuch(t *testing.T) {
	without := changeovertest.Genesis(func(_ codec.Codec, state map[string]json.RawMessage) { delete(state, types.ModuleName) })
	require.ErrorContains(t, changeovertest.Check(t.TempDir(), daemon.Creator(larkspur.Plain), without), "the genesis file has no section")
}

type edit = func(*larkspur.App)

// edited is an ordinary Larkspur, changed before it is loaded and after.
func edited(t *testing.T, before, after edit, muted ...string) servertypes.AppCreator {
	return editedWith(t, nil, before, after, muted...)
}

func editedWith(t *testing.T, sources func(*larkspur.App) []wiring.Extension, before, after edit, muted ...string) servertypes.AppCreator {
	return cosmos.Creator(func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
		app, configurator, err := larkspur.Ordinary(logger, db, t.TempDir(), server.DefaultBaseappOptions(options)...)
		require.NoError(t, err)
		keys := map[string]*storetypes.KVStoreKey{}
		for name, key := range app.CommitMultiStore().(*rootmulti.Store).StoreKeysByName() {
			keys[name] = key.(*storetypes.KVStoreKey)
		}
		var own []wiring.Extension
		if sources != nil {
			own = sources(app)
		}
		changeover, err := wiring.Install(wiring.Config{
			App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: keys, Modules: app.Modules, Basics: app.Basics, Configurator: configurator, Handlers: app.Handlers,
			Staking: app.StakingKeeper, Distribution: &app.DistrKeeper, Slashing: &app.SlashingKeeper,
			Evidence: app.EvidenceKeeper, Consensus: &app.ConsensusKeeper, Accounts: &app.AccountKeeper, Bank: app.BankKeeper, Muted: muted, Sources: own,
		})
		require.NoError(t, err)
		app.Changeover = changeover
		before(app)
		if err := changeover.Load(); err != nil {
			panic(err)
		}
		after(app)
		return app
	})
}

func nothing(*larkspur.App) {}

func wantFee(ctx sdk.Context, tx sdk.Tx, _, _ bool) (sdk.Context, error) {
	if tx.(sdk.FeeTx).GetFee().IsZero() {
		return ctx, errors.New("no fee")
	}
	return ctx, nil
}

func TestNoHandlerOfTheApplicationsSeesAHeartbeat(t *testing.T) {
	none := func(txs ...[]byte) {
		for _, tx := range txs {
			require.False(t, types.IsHeartbeatTx(tx))
		}
	}
	changeovertest.Run(t, edited(t, func(app *larkspur.App) {
		app.SetPostHandler(wantFee)
		app.SetCheckTxHandler(func(run sdk.RunTx, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
			none(req.Tx)
			_, _, _, err := run(req.Tx, nil)
			return &abci.ResponseCheckTx{}, err
		})
		app.SetPrepareProposal(func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
			none(req.Txs...)
			return baseapp.NoOpPrepareProposal()(ctx, req)
		})
		app.SetProcessProposal(func(ctx sdk.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
			none(req.Txs...)
			return baseapp.NoOpProcessProposal()(ctx, req)
		})
		app.SetPreBlocker(func(ctx sdk.Context, req *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
			none(req.Txs...)
			return app.Modules.PreBlock(ctx)
		})
	}, nothing))
}

// As on Babylon, staking has no turn at the end of a block, and another module returns its updates.
func TestAModuleMayStandInForStaking(t *testing.T) {
	standIn := func(app *larkspur.App) {
		app.Modules.Modules["epoching"] = app.Modules.Modules["staking"]
		app.Modules.OrderEndBlockers[slices.Index(app.Modules.OrderEndBlockers, "staking")] = "epoching"
	}
	changeovertest.Run(t, edited(t, standIn, nothing, "epoching"))
	require.ErrorContains(t, changeovertest.Check(t.TempDir(), edited(t, standIn, nothing)), "Config.Muted")
}

func TestLoadMendsOrdersAndHandlersThatWereSetAfterInstall(t *testing.T) {
	for name, undo := range map[string]edit{
		"slashing begins each block": func(app *larkspur.App) {
			app.Modules.OrderBeginBlockers = append(app.Modules.OrderBeginBlockers, "slashing")
		},
		"the module ends each block first": func(app *larkspur.App) {
			app.Modules.OrderEndBlockers = slices.Insert(app.Modules.OrderEndBlockers, 0, types.ModuleName)
		},
		"genesis leaves the module out": func(app *larkspur.App) {
			app.Modules.OrderInitGenesis = slices.DeleteFunc(app.Modules.OrderInitGenesis, func(name string) bool { return name == types.ModuleName })
		},
		"the ante handler wants a fee": func(app *larkspur.App) {
			stock := app.AnteHandler()
			app.SetAnteHandler(func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
				if _, err := wantFee(ctx, tx, simulate, true); err != nil {
					return ctx, err
				}
				return stock(ctx, tx, simulate)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			changeovertest.Run(t, edited(t, undo, func(app *larkspur.App) {
				require.NotContains(t, app.Modules.OrderBeginBlockers, "slashing")
				for _, order := range [][]string{app.Modules.OrderEndBlockers, app.Modules.OrderInitGenesis} {
					require.Equal(t, types.ModuleName, order[len(order)-1])
				}
			}))
		})
	}
}

// unseal lets a test undo what Load has done, to have the mistakes that it now prevents.
func unseal(app *larkspur.App) {
	sealed := reflect.ValueOf(app.BaseApp).Elem().FieldByName("sealed")
	*(*bool)(sealed.Addr().UnsafePointer()) = false
}

func TestMistakesAreFound(t *testing.T) {
	for name, mistake := range map[string]struct {
		before, after edit
		found         string
	}{
		"a post handler fails heartbeats": {nothing, func(app *larkspur.App) {
			unseal(app)
			app.SetPostHandler(wantFee)
		}, "handing over to a list.* refused a heartbeat: no fee"},
		"proposals leave heartbeats out": {nothing, func(app *larkspur.App) {
			unseal(app)
			app.SetPrepareProposal(func(_ sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
				return &abci.ResponsePrepareProposal{Txs: req.Txs[max(0, len(req.Txs)-1):]}, nil
			})
		}, "left out a heartbeat"},
		"there are no blockers": {func(app *larkspur.App) { app.SetEndBlocker(nil) }, nothing, "would run no modules"},
		"the end blocker runs no modules": {func(app *larkspur.App) {
			app.SetEndBlocker(func(sdk.Context) (sdk.EndBlock, error) { return sdk.EndBlock{}, nil })
		}, nothing, "has not changed hands .* call the module manager's"},
		"the begin blocker runs no modules": {func(app *larkspur.App) {
			app.SetBeginBlocker(func(sdk.Context) (sdk.BeginBlock, error) { return sdk.BeginBlock{}, nil })
		}, nothing, "has not changed hands"},
		"the end blocker drops the updates": {func(app *larkspur.App) {
			app.SetEndBlocker(func(ctx sdk.Context) (sdk.EndBlock, error) {
				_, err := app.Modules.EndBlock(ctx)
				return sdk.EndBlock{}, err
			})
		}, nothing, "another set than the module's"},
		"voters are looked up in staking": {func(app *larkspur.App) {
			app.SetPrepareProposal(func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
				if req.Height == 1 {
					return &abci.ResponsePrepareProposal{}, nil
				}
				return &abci.ResponsePrepareProposal{Txs: req.Txs}, baseapp.ValidateVoteExtensions(ctx, app.StakingKeeper, 0, "", req.LocalLastCommit)
			})
		}, nothing, "(?s)handing over to a list.* use Changeover.ValidatorStore.* validator does not exist"},
		"a transaction needs its proposer to be staked": {func(app *larkspur.App) {
			app.SetPostHandler(func(ctx sdk.Context, _ sdk.Tx, _, _ bool) (sdk.Context, error) {
				_, err := app.StakingKeeper.GetValidatorByConsAddr(ctx, ctx.BlockHeader().ProposerAddress)
				return ctx, err
			})
		}, nothing, "handing over to a list.* the user's transaction .* failed in the block"},
	} {
		t.Run(name, func(t *testing.T) {
			err := changeovertest.Check(t.TempDir(), edited(t, mistake.before, mistake.after))
			require.Error(t, err)
			require.Regexp(t, mistake.found, err.Error())
		})
	}
}
