//go:build ignore

package fastexec_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/baseapp/txnrunner"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/store"
	"example.org/changeover/x/changeover/changeovertest"
)

func useBlockSTM(app *larkspur.App, estimate bool) { app.SetBlockSTMTxRunner(blockSTM(app, estimate)) }

func blockSTM(app *larkspur.App, estimate bool) sdk.TxRunner {
	keys := app.CommitMultiStore().(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	}).StoreKeysByName()
	stores := slices.SortedFunc(maps.Values(keys), func(a, b storetypes.StoreKey) int { return strings.Compare(a.Name(), b.Name()) })
	return txnrunner.NewSTMRunner(app.TxConfig.TxDecoder(), stores, runtime.GOMAXPROCS(0), estimate,
		func(storetypes.MultiStore) string { return larkspur.Denom })
}

// wrappedRunner is as an EVM chain's, which amends the results.
type wrappedRunner struct{ sdk.TxRunner }

// meddlingMempool uses the context that it is given.
type meddlingMempool struct{ mempool.NoOpMempool }

func (meddlingMempool) RemoveWithReason(ctx context.Context, _ sdk.Tx, _ mempool.RemoveReason) error {
	sdk.UnwrapSDKContext(ctx).GasMeter().ConsumeGas(1000, "a read")
	return nil
}

func init() {
	maps.Copy(laterSetups, map[string]setup{
		"BlockSTM before the module": {early: func(app *larkspur.App) { useBlockSTM(app, false) }},
		"BlockSTM with estimates":    {early: func(app *larkspur.App) { useBlockSTM(app, true) }},
		"BlockSTM within a wrapper":  {early: func(app *larkspur.App) { app.SetBlockSTMTxRunner(wrappedRunner{blockSTM(app, false)}) }},
		"BlockSTM on a fast node":    {fast: true, chunked: true, late: func(app *larkspur.App) { useBlockSTM(app, true) }},
		"fast, with its own runner":  {fast: true, late: func(app *larkspur.App) { app.SetBlockSTMTxRunner(txnrunner.NewDefaultRunner(app.TxDecode)) }},
		"a mempool that reads state": {options: with(baseapp.SetMempool(meddlingMempool{}))},
	})
}

func larkspurOn(t testing.TB, db dbm.DB, shortcuts bool) *larkspur.App {
	options := viper.New()
	options.Set("changeover.fast.execution", shortcuts)
	app, err := larkspur.New(log.NewNopLogger(), db, options, baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(t, err)
	return app
}

func TestTheModuleConformsUnderBlockSTM(t *testing.T) {
	changeovertest.Run(t, func(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
		app, err := larkspur.New(logger, db, options, baseapp.SetChainID("conformance-1"))
		require.NoError(t, err)
		useBlockSTM(app, true)
		return app
	}, changeovertest.Setting("changeover.fast.execution", false))
}

func TestBlockSTMAgreesWithBaseApp(t *testing.T) {
	for _, kind := range []string{"IAVL", "the chunked store", "fastexec"} {
		t.Run(kind, func(t *testing.T) {
			var db dbm.DB = dbm.NewMemDB()
			if kind == "the chunked store" {
				db, _ = store.Open(t.TempDir(), db)
			}
			parallel := larkspurOn(t, db, kind == "fastexec")
			defer parallel.Close()
			w := settings{blockGas: -1}.begin(t, larkspurOn(t, dbm.NewMemDB(), false), parallel)
			useBlockSTM(parallel, false)
			for block := range uint64(10) {
				require.Equal(t, 60, w.decide(slices.Concat(payments(t, 3*block), payments(t, 3*block+1), payments(t, 3*block+2))))
			}
		})
	}
}

// virtualFees keeps every transaction from writing the fee collector's balance, as x/bank offers for BlockSTM.
type virtualFees struct{ bankkeeper.BaseKeeper }

func (v virtualFees) SendCoinsFromAccountToModule(ctx context.Context, from sdk.AccAddress, to string, fee sdk.Coins) error {
	return v.SendCoinsFromAccountToModuleVirtual(ctx, from, to, fee)
}

func stockChain(b *testing.B, virtual bool) *larkspur.App {
	db, err := dbm.NewGoLevelDB("application", b.TempDir(), nil)
	require.NoError(b, err)
	app, _, err := larkspur.Ordinary(log.NewNopLogger(), db, b.TempDir(), baseapp.SetChainID(larkspurtest.ChainID),
		baseapp.SetIAVLCacheSize(781250), baseapp.SetIAVLDisableFastNode(false))
	require.NoError(b, err)
	if virtual {
		key := storetypes.NewObjectStoreKey(banktypes.ObjectStoreKey)
		app.MountStores(key)
		bank := app.BankKeeper.WithObjStoreKey(key)
		handler, err := ante.NewAnteHandler(ante.HandlerOptions{AccountKeeper: app.AccountKeeper, BankKeeper: virtualFees{bank}, SignModeHandler: app.TxConfig.SignModeHandler()})
		require.NoError(b, err)
		app.SetAnteHandler(handler)
		app.SetEndBlocker(func(ctx sdk.Context) (sdk.EndBlock, error) {
			require.NoError(b, bank.CreditVirtualAccounts(ctx))
			return app.Modules.EndBlock(ctx)
		})
	}
	require.NoError(b, app.LoadLatestVersion())
	return app
}

const sendAccounts, sendsPerBlock, sendBlocks = 100_000, 2000, 8

var senders = population.New(3, sendAccounts, 0)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBankSend times FinalizeBlock and Commit of signed sends that pay a fee, and CheckTx apart. Run it with -benchtime 1x.
func BenchmarkBankSend(b *testing.B) {
	for _, load := range []string{"uniform", "zipf"} {
		txs := sync.OnceValue(func() (txs [][]byte) {
			random, sequences := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
			pick := func() uint64 { return random.Uint64N(sendAccounts) }
			if load == "zipf" {
				pick = rand.NewZipf(random, 1.1, 1, sendAccounts-1).Uint64
			}
			for range sendsPerBlock * sendBlocks {
				from, coins := pick(), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1))
				txs = append(txs, larkspurtest.SignedTx(b, senders.Key(from), population.AccountNumber(from), sequences[from], coins,
					banktypes.NewMsgSend(senders.Address(from), senders.Address(pick()), coins)))
				sequences[from]++
			}
			return txs
		})
		for _, kind := range []string{"sequential", "stm", "stm-virtual", "stm-virtual-noestimate", "ours"} {
			b.Run(fmt.Sprint(load, "/", kind), func(b *testing.B) {
				var app *larkspur.App
				if kind == "ours" {
					db, err := store.Open(b.TempDir(), dbm.NewMemDB())
					require.NoError(b, err)
					app = larkspurOn(b, db, true)
				} else if app = stockChain(b, strings.Contains(kind, "virtual")); kind != "sequential" {
					useBlockSTM(app, !strings.Contains(kind, "noestimate"))
				}
				defer app.Close()
				send(b, app, txs(), kind == "sequential")
			})
		}
	}
}

func send(b *testing.B, app *larkspur.App, txs [][]byte, check bool) {
	state, params := larkspurtest.Genesis(b, senders, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	_, err := app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(b, err)
	var wall, commit, cpu, checking time.Duration
	decide := func(txs [][]byte) {
		height, began, used := app.LastBlockHeight()+1, time.Now(), cpuTime()
		result, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: time.Unix(height, 0), Txs: txs})
		require.NoError(b, err)
		executed := time.Now()
		_, err = app.Commit()
		require.NoError(b, err)
		wall, commit, cpu = wall+time.Since(began), commit+time.Since(executed), cpu+cpuTime()-used
		for _, tx := range result.TxResults {
			require.True(b, tx.IsOK(), tx.Log)
		}
	}
	decide(nil)
	runtime.GC()
	wall, commit, cpu = 0, 0, 0
	for block := range slices.Chunk(txs, sendsPerBlock) {
		used := cpuTime()
		for _, tx := range block {
			if check {
				verdict, err := app.CheckTx(&abci.RequestCheckTx{Tx: tx})
				require.True(b, err == nil && verdict.IsOK())
			}
		}
		checking += cpuTime() - used
		decide(block)
	}
	b.ReportMetric(float64(len(txs))/wall.Seconds(), "tx/s")
	b.ReportMetric(float64(len(txs))/cpu.Seconds(), "tx/core-s")
	b.ReportMetric(commit.Seconds()/wall.Seconds(), "share-in-commit")
	b.ReportMetric(float64(checking.Microseconds())/float64(len(txs)), "check-µs/tx")
}
