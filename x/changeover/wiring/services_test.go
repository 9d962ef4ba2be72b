package wiring_test

import (
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/wiring"
)

// The runtime's builder makes its own configurator.
func TestAnInjectedApplicationsMessagesAreGuarded(t *testing.T) {
	var a *injected
	changeovertest.Run(t, cosmos.Creator(func(_ log.Logger, db dbm.DB, options servertypes.AppOptions) servertypes.Application {
		a = inject(t, true, db, options, server.DefaultBaseappOptions(options)...)
		return a
	}))
	update := &stakingtypes.MsgUpdateParams{Authority: authtypes.NewModuleAddress("council").String(), Params: stakingtypes.DefaultParams()}
	update.Params.UnbondingTime = time.Second
	_, err := a.MsgServiceRouter().Handler(update)(a.NewUncachedContext(false, cmtproto.Header{Height: a.LastBlockHeight()}), update)
	require.ErrorContains(t, err, "the unbonding period must stay")
}

// This program links what can see them.
func TestAHandlerThatIsSetAndNotDeclaredIsRefused(t *testing.T) {
	for name, set := range map[string]func(*baseapp.BaseApp){
		"PrepareProposal": func(app *baseapp.BaseApp) { app.SetPrepareProposal(baseapp.NoOpPrepareProposal()) },
		"ProcessProposal": func(app *baseapp.BaseApp) {
			app.SetProcessProposal(func(sdk.Context, *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
				return nil, nil
			})
		},
		"CheckTx": func(app *baseapp.BaseApp) {
			app.SetCheckTxHandler(func(sdk.RunTx, *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) { return nil, nil })
		},
		"Post": func(app *baseapp.BaseApp) {
			app.SetPostHandler(func(ctx sdk.Context, _ sdk.Tx, _, _ bool) (sdk.Context, error) { return ctx, nil })
		},
	} {
		app := newApp()
		set(app.BaseApp)
		changeover, err := wiring.Install(wiring.Config{
			App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: app.Keys,
			Modules: app.Modules, Basics: app.Basics, Configurator: app.Configurator, Handlers: wiring.DefaultHandlers(app.BaseApp),

			Staking: app.Staking, Distribution: &app.Distribution, Slashing: &app.Slashing,
			Evidence: app.Evidence, Consensus: &app.Consensus, Accounts: &app.Accounts, Bank: app.Bank,
		})
		require.NoError(t, err)
		require.ErrorContains(t, changeover.Load(), "give it as Config.Handlers."+name)
	}
}
