package wiring_test

import (
	"context"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// governor stands in for x/gov, which carries proposals out as a block ends.
type governor func(context.Context) error

func (governor) IsAppModule()                         {}
func (governor) IsOnePerModuleType()                  {}
func (g governor) EndBlock(ctx context.Context) error { return g(ctx) }

func TestVotesAreRefusedUnlessGovernanceCountsThem(t *testing.T) {
	for refusal, wired := range map[string]struct{ inConfig, inGov bool }{
		"first give it a wiring.Electorate": {inGov: true},
		"tallied this proposal without":     {inConfig: true},
		"":                                  {true, true},
	} {
		app := newApp()
		authtypes.RegisterInterfaces(app.InterfaceRegistry)
		electorate := wiring.NewElectorate(app.Staking)
		var outcome error
		app.Modules.Modules["gov"] = governor(func(ctx context.Context) error {
			if wired.inGov {
				_, err := electorate.TotalBondedTokens(ctx)
				require.NoError(t, err)
			}
			list := &types.ListTerms{Validators: []types.ListedValidator{{PubKey: types.PublicKey{Ed25519: ed25519.GenPrivKey().PubKey().Bytes()}, Power: 1}}}
			plan, err := types.NewPlan(list, types.Rules{})
			require.NoError(t, err)
			plan.SignersVotes = "100"
			msg := &types.MsgPlan{Authority: app.Staking.GetAuthority(), Plan: plan}
			_, outcome = app.MsgServiceRouter().Handler(msg)(sdk.UnwrapSDKContext(ctx), msg)
			return context.Canceled
		})
		app.Modules.OrderEndBlockers = []string{"gov", stakingtypes.ModuleName}
		cfg := wiring.Config{
			App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: app.Keys,
			Modules: app.Modules, Basics: app.Basics, Configurator: app.Configurator, Handlers: wiring.DefaultHandlers(app.BaseApp),
			Staking: app.Staking, Distribution: &app.Distribution, Slashing: &app.Slashing,
			Evidence: app.Evidence, Consensus: &app.Consensus, Accounts: &app.Accounts, Bank: app.Bank,
		}
		if wired.inConfig {
			cfg.Electorate = electorate
		}
		changeover, err := wiring.Install(cfg)
		require.NoError(t, err)
		require.NoError(t, changeover.Load())

		params := cmttypes.DefaultConsensusParams().ToProto()
		params.Evidence.MaxAgeDuration = stakingtypes.DefaultUnbondingTime
		ctx := app.NewUncachedContext(false, cmtproto.Header{Height: 1}).WithConsensusParams(params)
		require.NoError(t, app.Consensus.ParamsStore.Set(ctx, params))
		genesis := app.Basics.DefaultGenesis(app.Codec)
		genesis[types.ModuleName] = app.Codec.MustMarshalJSON(&types.GenesisState{Version: types.ConsensusVersion, ActiveSet: types.ActiveSet{
			Validators: []types.Validator{{PubKey: types.PublicKey{Ed25519: ed25519.GenPrivKey().PubKey().Bytes()}, Power: 1}},
		}})
		_, err = app.Modules.InitGenesis(ctx, app.Codec, genesis)
		require.NoError(t, err)
		_, err = app.Modules.EndBlock(ctx)
		require.ErrorIs(t, err, context.Canceled)
		if refusal == "" {
			require.NoError(t, outcome)
		} else {
			require.ErrorContains(t, outcome, refusal)
		}
	}
}
