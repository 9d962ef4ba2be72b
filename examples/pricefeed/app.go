package main

import (
	"context"

	"cosmossdk.io/depinject"
	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	"github.com/spf13/cast"

	"example.org/changeover/x/changeover/wiring"
)

type app struct {
	*runtime.App
	staking    *stakingkeeper.Keeper
	changeover *wiring.Changeover
	oracle     *oracle
}

func loadApp(logger log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
	a := build(logger, db, options)
	// For changeover: the oracle asks it for voters' keys, and not staking, and its Load takes the place of the application's.
	a.oracle.voters = a.changeover.ValidatorStore()
	must(a.changeover.Load())
	return a
}

func build(logger log.Logger, db dbm.DB, options servertypes.AppOptions) *app {
	a := &app{}
	var builder *runtime.AppBuilder
	must(depinject.Inject(depinject.Configs(appConfig(), wiring.ProvideElectorate(), depinject.Supply(logger, options)), &builder, &a.staking, &a.changeover))
	baseOptions := append(server.DefaultBaseappOptions(options), baseapp.SetOptimisticExecution())
	if most := cast.ToInt(options.Get(server.FlagMempoolMaxTxs)); most >= 0 {
		settings := mempool.DefaultPriorityNonceMempoolConfig()
		settings.MaxTx = most
		baseOptions = append(baseOptions, baseapp.SetMempool(mempool.NewPriorityMempool(settings)))
	}
	a.App = assemble(builder, db, baseOptions...)
	a.ModuleManager.Modules["staking"] = stakingByEpoch{a.ModuleManager.Modules["staking"].(staking.AppModule)}
	a.oracle = addOracle(a.App, cast.ToUint64(options.Get(priceFlag)))
	// For changeover: in place of SetPrepareProposal and SetProcessProposal.
	a.changeover.SetHandlers(&wiring.Handlers{PrepareProposal: a.oracle.prepare, ProcessProposal: a.oracle.process})
	return a
}

const epoch = 5 // blocks

// stakingByEpoch bonds and unbonds only at the end of an epoch.
type stakingByEpoch struct{ staking.AppModule }

func (m stakingByEpoch) EndBlock(ctx context.Context) ([]abci.ValidatorUpdate, error) {
	if sdk.UnwrapSDKContext(ctx).BlockHeight()%epoch != 0 {
		return nil, nil
	}
	return m.AppModule.EndBlock(ctx)
}

func must(err error) {
	if err != nil {
		panic(err) // the SDK's AppCreator cannot return it
	}
}
