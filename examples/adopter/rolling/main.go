// Rolling is an experiment: one daemon that holds the chain's application both
// before and after adoption, and passes from one to the other at the upgrade's
// height without stopping. See journal/adoption.md.
package main

import (
	"io"
	"slices"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cobra"

	"adopter/app"
	"changeover/node"
	"changeover/x/changeover/wiring"
	"changeover/x/changeover/wiring/withhub"
)

var opened app.Environment

func main() { app.Release{Open: open, AddServerCommands: addServerCommands}.Main() }

func open(env app.Environment) (*app.App, error) {
	env.Options = append(slices.Clip(env.Options), baseapp.SetInterBlockCache(nil)) // it would keep the first application's stores
	opened = env
	if a, err := after(env); err == nil {
		return a, nil
	}
	a := app.New(env, app.ModuleAccounts)
	return a, a.LoadLatestVersion()
}

func after(env app.Environment) (*app.App, error) {
	a := app.New(env, withhub.Accounts(app.ModuleAccounts))
	changeover, err := wiring.Install(wiring.Config{
		App: a.BaseApp, Codec: a.Codec, Amino: a.Amino, Keys: a.Keys,
		Modules: a.Modules, Basics: a.Basics, Configurator: a.Configurator,
		Staking: a.Staking, Distribution: &a.Distribution, Slashing: &a.Slashing,
		Evidence: a.Evidence, Consensus: &a.Consensus, Accounts: &a.Accounts, Bank: a.Bank,
		Hub:     &withhub.Hub{IBC: a.IBC, Transfer: &a.Transfer},
		Upgrade: &wiring.Upgrade{Name: "changeover", Keeper: a.Upgrade},
	})
	if err != nil {
		return nil, err
	}
	return a, changeover.Load()
}

func addServerCommands(root *cobra.Command, home string, newApp servertypes.AppCreator, export servertypes.AppExporter) {
	node.AddCommands(root, home, func(logger log.Logger, db dbm.DB, trace io.Writer, options servertypes.AppOptions) servertypes.Application {
		return &switching{App: newApp(logger, db, trace, options).(*app.App)}
	}, export, node.Options{})
}

// switching is whichever application is due. The gRPC and REST servers stay bound to the first.
type switching struct {
	*app.App
	clientCtx client.Context
}

func (s *switching) RegisterTxService(ctx client.Context) {
	s.clientCtx = ctx
	s.App.RegisterTxService(ctx)
}

func (s *switching) Commit() (*abci.ResponseCommit, error) {
	response, err := s.App.Commit()
	if err != nil {
		return nil, err
	}
	plan, err := s.Upgrade.GetUpgradePlan(s.NewUncachedContext(false, cmtproto.Header{}))
	if err != nil || plan.Height != s.LastBlockHeight()+1 || s.Upgrade.HasHandler(plan.Name) {
		return response, nil
	}
	if err := s.Upgrade.DumpUpgradeInfoToDisk(plan.Height, plan); err != nil {
		return nil, err
	}
	if s.App, err = after(opened); err != nil {
		return nil, err
	}
	s.App.RegisterTxService(s.clientCtx)
	return response, nil
}
