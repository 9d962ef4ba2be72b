package main

import (
	"slices"
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/stretchr/testify/require"

	"adopter/app"

	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// These tests link none of our node, and so nothing that could read BaseApp's fields for the wiring.

func TestChangeover(t *testing.T) { changeovertest.Run(t, app.Release{Open: open}.NewApp) }

// edited is the chain, with its wiring changed.
func edited(edit func(*app.App, *wiring.Config)) func(app.Environment) (*app.App, error) {
	return func(env app.Environment) (*app.App, error) {
		if env.NewConfigurator == nil {
			env.NewConfigurator = wiring.NewConfigurator
		}
		a := app.New(env, app.ModuleAccounts)
		config := parts(a)
		edit(a, &config)
		changeover, err := wiring.Install(config)
		if err != nil {
			return nil, err
		}
		return a, changeover.Load()
	}
}

func unchanged(*app.App, *wiring.Config) {}

func environment(t *testing.T) app.Environment {
	return app.Environment{Log: log.NewNopLogger(), DB: dbm.NewMemDB(), Home: t.TempDir()}
}

func TestLoadSaysWhatItHasNotBeenGiven(t *testing.T) {
	_, err := edited(func(_ *app.App, c *wiring.Config) { c.Handlers = nil })(environment(t))
	require.ErrorContains(t, err, "set Config.Handlers")

	_, err = edited(func(_ *app.App, c *wiring.Config) { c.Handlers = &wiring.Handlers{} })(environment(t))
	require.ErrorContains(t, err, "lacks PrepareProposal or ProcessProposal")

	env := environment(t)
	env.NewConfigurator = module.NewConfigurator
	_, err = edited(unchanged)(env)
	require.ErrorContains(t, err, "with wiring.NewConfigurator")
}

func TestAHandlerOfProposalsThatIsNotDeclaredIsFound(t *testing.T) {
	withPrices := func(declared bool) func(app.Environment) (*app.App, error) {
		return edited(func(a *app.App, c *wiring.Config) {
			prepare := func(_ sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
				return &abci.ResponsePrepareProposal{Txs: slices.Insert(req.Txs, 0, []byte("prices"))}, nil
			}
			if a.SetPrepareProposal(prepare); declared {
				c.Handlers.PrepareProposal = prepare
			}
		})
	}
	changeovertest.Run(t, app.Release{Open: withPrices(true)}.NewApp)
	_, err := withPrices(false)(environment(t))
	require.ErrorContains(t, err, "give it as Config.Handlers.PrepareProposal")
}

func TestAJudgeOfProposalsThatIsNotDeclaredIsFound(t *testing.T) {
	strict := func(declared bool) func(app.Environment) (*app.App, error) {
		return edited(func(a *app.App, c *wiring.Config) {
			process := baseapp.NewDefaultProposalHandler(mempool.DefaultPriorityMempool(), a.BaseApp).ProcessProposalHandler()
			if a.SetProcessProposal(process); declared {
				c.Handlers.ProcessProposal = process
			}
		})
	}
	changeovertest.Run(t, app.Release{Open: strict(true)}.NewApp)
	_, err := strict(false)(environment(t))
	require.ErrorContains(t, err, "give it as Config.Handlers.ProcessProposal")
}

func TestLoadRefusesToReplaceAHandlerThatOnlyFilters(t *testing.T) {
	for name, prepare := range map[string]func(*baseapp.BaseApp) sdk.PrepareProposalHandler{
		"a filter": func(*baseapp.BaseApp) sdk.PrepareProposalHandler {
			return func(_ sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
				return &abci.ResponsePrepareProposal{Txs: slices.DeleteFunc(req.Txs, func(tx []byte) bool { return len(tx) > 1<<20 })}, nil
			}
		},
		"the SDK's, with a selector": func(app *baseapp.BaseApp) sdk.PrepareProposalHandler {
			proposals := baseapp.NewDefaultProposalHandler(app.Mempool(), app)
			proposals.SetTxSelector(baseapp.NewDefaultTxSelector())
			return proposals.PrepareProposalHandler()
		},
	} {
		_, err := edited(func(a *app.App, _ *wiring.Config) { a.SetPrepareProposal(prepare(a.BaseApp)) })(environment(t))
		require.ErrorContains(t, err, "give it as Config.Handlers.PrepareProposal", name)
	}
}

func TestAChainThatExecutesOptimisticallyConforms(t *testing.T) {
	changeovertest.Run(t, app.Release{Open: edited(func(a *app.App, _ *wiring.Config) { baseapp.SetOptimisticExecution()(a.BaseApp) })}.NewApp)
}

func TestAPostHandlerThatIsNotDeclaredStays(t *testing.T) {
	var heartbeats, others int
	changeovertest.Run(t, app.Release{Open: edited(func(a *app.App, _ *wiring.Config) {
		a.SetPostHandler(func(ctx sdk.Context, tx sdk.Tx, _, _ bool) (sdk.Context, error) {
			if types.IsFree(tx.GetMsgs()) {
				heartbeats++
			} else {
				others++
			}
			return ctx, nil
		})
	})}.NewApp)
	require.Positive(t, heartbeats)
	require.Positive(t, others)
}

func TestAPlanIsRefusedWhileVoteExtensionsMayBeCheckedAgainstStaking(t *testing.T) {
	a, err := open(environment(t))
	require.NoError(t, err)
	ctx := a.NewUncachedContext(false, cmtproto.Header{Height: 1})
	require.NoError(t, a.Consensus.ParamsStore.Set(ctx, cmtproto.ConsensusParams{Abci: &cmtproto.ABCIParams{VoteExtensionsEnableHeight: 1}}))
	plan, err := types.NewPlan(&types.StakingTerms{}, types.Rules{})
	require.NoError(t, err)
	msg := &types.MsgPlan{Authority: a.Staking.GetAuthority(), Plan: plan}
	_, err = a.MsgServiceRouter().Handler(msg)(ctx, msg)
	require.ErrorContains(t, err, "give Changeover.ValidatorStore() to")
}
