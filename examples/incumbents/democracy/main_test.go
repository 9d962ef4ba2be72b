package main

import (
	"bytes"
	"slices"
	"testing"

	"cosmossdk.io/log"
	evidencetypes "cosmossdk.io/x/evidence/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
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
	return changeovertest.Check(t.TempDir(), edited.NewApp, changeovertest.Incumbent(consumertest.Seat), changeovertest.UncheckedExtensions())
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

// accusing is an application whose blocks have more evidence in them.
type accusing struct {
	*ics.App
	accuse func(*abci.RequestFinalizeBlock)
}

func (a accusing) FinalizeBlock(block *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.accuse(block)
	return a.App.FinalizeBlock(block)
}

func TestLateEvidenceFromTheProvidersTimeUnseatsAStakerAndDoesNotShieldItsStake(t *testing.T) {
	var accused abci.Validator
	var seen []stakingtypes.Validator // before each accusation
	edited := daemon.Open(func(logger log.Logger, db dbm.DB, settings servertypes.AppOptions, options ...func(*baseapp.BaseApp)) (daemon.Chain, error) {
		chain, err := open(logger, db, settings, options...)
		app := chain.App.(*ics.App)
		var signed int64
		chain.App = accusing{app, func(block *abci.RequestFinalizeBlock) {
			if votes := block.DecidedLastCommit.Votes; len(seen) == 0 && len(votes) > 0 {
				accused, signed = votes[len(votes)-1].Validator, block.Height-1
			}
			ctx := app.NewUncachedContext(false, cmtproto.Header{Time: block.Time})
			stakers, _ := app.StakingKeeper.GetAllValidators(ctx) // the check would object to a lookup of a listed key
			i := slices.IndexFunc(stakers, func(v stakingtypes.Validator) bool {
				address, _ := v.GetConsAddr()
				return bytes.Equal(address, accused.Address)
			})
			if i < 0 {
				return
			}
			if offences := []int64{1, signed, 1, signed}; len(seen) < len(offences) {
				block.Misbehavior = append(block.Misbehavior, abci.Misbehavior{Type: abci.MisbehaviorType_DUPLICATE_VOTE, Validator: accused, Height: offences[len(seen)], Time: block.Time})
			}
			if seen = append(seen, stakers[i]); stakers[i].Jailed {
				info, _ := app.SlashingKeeper.GetValidatorSigningInfo(ctx, accused.Address)
				require.True(t, info.JailedUntil.Equal(evidencetypes.DoubleSignJailEndTime))
			}
		}}
		return chain, err
	})
	require.NoError(t, changeovertest.Check(t.TempDir(), edited.NewApp, changeovertest.Incumbent(consumertest.Seat), changeovertest.UncheckedExtensions()))
	require.Greater(t, len(seen), 4)
	require.True(t, seen[1].Jailed)
	require.Equal(t, seen[0].Tokens, seen[1].Tokens, "its stake here does not answer for the provider's time")
	require.True(t, seen[2].Tokens.LT(seen[1].Tokens), "but it does for its own")
	require.Equal(t, seen[2].Tokens, seen[4].Tokens, "once")
}

func TestTheConsumersAnteHandlerDoesNotConform(t *testing.T) {
	require.ErrorContains(t, check(t, func(*ics.App) {}), "take ICS's DisabledModulesDecorator")
}
