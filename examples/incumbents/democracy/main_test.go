package main

import (
	"testing"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	consumertypes "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
	"github.com/stretchr/testify/require"

	"incumbents/consumertest"
	"incumbents/daemon"
	ics "incumbents/ics/consumer-democracy"

	"example.org/changeover/x/changeover/changeovertest"
)

func check(t *testing.T, edit func(*ics.App)) error {
	edited := daemon.Open(func(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (daemon.Chain, error) {
		app := build(logger, db, settings, options...)
		edit(app)
		return adopt(app)
	})
	return changeovertest.Check(t.TempDir(), edited.NewApp, changeovertest.Incumbent(consumertest.Seat))
}

func TestStakersEarnInEveryBlockAndTheProviderInItsOwn(t *testing.T) {
	var stakers sdk.DecCoins
	var provider sdk.Coins
	require.NoError(t, check(t, func(app *ics.App) {
		require.NoError(t, allowUnjailing(app))
		app.SetEndBlocker(func(ctx sdk.Context) (sdk.EndBlock, error) {
			ended, err := app.EndBlocker(ctx)
			earned := app.DistrKeeper.GetTotalRewards(ctx)
			owed := app.BankKeeper.GetAllBalances(ctx, authtypes.NewModuleAddress(consumertypes.ConsumerToSendToProviderName))
			if _, providers := app.ConsumerKeeper.GetCCValidator(ctx, ctx.BlockHeader().ProposerAddress); ctx.BlockHeight() > 1 {
				require.True(t, earned.AmountOf("stake").GT(stakers.AmountOf("stake")), "block %d", ctx.BlockHeight())
				require.Equal(t, providers, !owed.Equal(provider), "block %d", ctx.BlockHeight())
			}
			stakers, provider = earned, owed
			return ended, err
		})
	}))
}

// x/evidence would never slash the stake behind it.
func TestAKeyThatWasTombstonedUnderTheProviderIsJailedOnceSeated(t *testing.T) {
	var offender sdk.ConsAddress
	var jailed bool
	err := check(t, func(app *ics.App) {
		require.NoError(t, allowUnjailing(app))
		app.SetEndBlocker(func(ctx sdk.Context) (sdk.EndBlock, error) {
			if offender == nil {
				representatives, err := app.StakingKeeper.GetAllValidators(ctx)
				require.NoError(t, err)
				offender, err = representatives[0].GetConsAddr()
				require.NoError(t, err)
				require.NoError(t, app.SlashingKeeper.Hooks().AfterValidatorBonded(ctx, offender, nil))
				require.NoError(t, app.SlashingKeeper.Tombstone(ctx, offender))
			}
			jailed, _ = app.StakingKeeper.IsValidatorJailed(ctx, offender)
			return app.EndBlocker(ctx)
		})
	})
	require.NoError(t, err)
	require.True(t, jailed)
}

func TestTheConsumersAnteHandlerDoesNotConform(t *testing.T) {
	require.ErrorContains(t, check(t, func(*ics.App) {}), "take ICS's DisabledModulesDecorator")
}
