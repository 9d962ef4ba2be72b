package changeovertest_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/wiring/lookups"
)

type proposers interface {
	GetValidatorByConsAddr(context.Context, sdk.ConsAddress) (stakingtypes.Validator, error)
}

func adapterOf(app *larkspur.App) *lookups.Validators {
	validators := &lookups.Validators{Keeper: app.StakingKeeper}
	validators.Follow(app.Changeover)
	return validators
}

// As Juno's does, this one only logs that it has not found the proposer, and keeps the tip.
func TestAFeeMarketThatLooksTheProposerUpIsFoundAndMended(t *testing.T) {
	tipped := map[string]int{}
	feeMarket := func(asks func(*larkspur.App) proposers) edit {
		return func(app *larkspur.App) {
			staking := asks(app)
			app.SetPostHandler(func(ctx sdk.Context, _ sdk.Tx, _, _ bool) (sdk.Context, error) {
				if ctx.ExecMode() == sdk.ExecModeFinalize {
					proposer, _ := staking.GetValidatorByConsAddr(ctx, ctx.BlockHeader().ProposerAddress)
					tipped[proposer.OperatorAddress]++
				}
				return ctx, nil
			})
		}
	}
	err := changeovertest.Check(t.TempDir(), edited(t, feeMarket(func(app *larkspur.App) proposers { return app.StakingKeeper }), nothing))
	require.ErrorContains(t, err, "asked x/staking for a listed validator")
	require.ErrorContains(t, err, "a lookups.Validators")
	require.Positive(t, tipped[""])

	clear(tipped)
	changeovertest.Run(t, edited(t, feeMarket(func(app *larkspur.App) proposers { return adapterOf(app) }), nothing))
	require.Zero(t, tipped[""])
	require.Positive(t, tipped[sdk.ValAddress(authtypes.NewModuleAddress("gov")).String()], "this list names no payees")
	require.Len(t, tipped, 5, "and the four staked operators")
}

func TestAnOracleWeighsEveryCommitInFullAcrossBothHandoffs(t *testing.T) {
	totals := map[string]bool{}
	changeovertest.Run(t, edited(t, func(app *larkspur.App) {
		validators := adapterOf(app)
		app.SetPreBlocker(func(ctx sdk.Context, _ *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
			sum := math.ZeroInt()
			for _, vote := range ctx.VoteInfos() {
				voter, err := validators.ValidatorByConsAddr(ctx, vote.Validator.Address)
				require.NoError(t, err)
				require.Equal(t, vote.Validator.Power, voter.GetConsensusPower(sdk.DefaultPowerReduction))
				address, err := voter.GetConsAddr()
				require.NoError(t, err)
				require.Equal(t, vote.Validator.Address, address)
				sum = sum.Add(voter.GetTokens())
			}
			if total, err := validators.TotalBondedTokens(ctx); len(ctx.VoteInfos()) > 0 {
				require.NoError(t, err)
				require.Equal(t, sum, total)
				bonded, err := validators.GetBondedValidatorsByPower(ctx)
				require.NoError(t, err)
				require.Len(t, bonded, len(ctx.VoteInfos()))
				require.True(t, bonded[0].Tokens.GTE(bonded[1].Tokens))
				totals[total.String()] = true
			}
			return app.Modules.PreBlock(ctx)
		})
	}, nothing))
	require.Subset(t, totals, map[string]bool{"400000000": true, "46000000": true}, "staking's, and the list's")
}

func extending(check func(*larkspur.App, sdk.Context, abci.ExtendedCommitInfo) error) edit {
	return func(app *larkspur.App) {
		app.SetExtendVoteHandler(func(sdk.Context, *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) {
			return &abci.ResponseExtendVote{VoteExtension: []byte("a price")}, nil
		})
		app.SetPrepareProposal(func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
			return &abci.ResponsePrepareProposal{Txs: req.Txs}, check(app, ctx, req.LocalLastCommit)
		})
	}
}

func TestAValidatorStoreThatIsDiscardedIsFound(t *testing.T) {
	discards := edited(t, extending(func(app *larkspur.App, _ sdk.Context, _ abci.ExtendedCommitInfo) error {
		_ = app.Changeover.ValidatorStore()
		return nil
	}), nothing)
	require.ErrorContains(t, changeovertest.Check(t.TempDir(), discards), "has looked no voter up")
	changeovertest.Run(t, discards, changeovertest.UncheckedExtensions())

	changeovertest.Run(t, edited(t, extending(func(app *larkspur.App, ctx sdk.Context, commit abci.ExtendedCommitInfo) error {
		if ctx.BlockHeight() == 1 {
			return nil
		}
		return baseapp.ValidateVoteExtensions(ctx, adapterOf(app), 0, "", commit)
	}), nothing))
}

// As on Babylon, a staked validator registers a second key, and signs its extensions with that.
func TestAChainWhoseValidatorsNeedKeysOfItsOwnIsTakenAsFarAsTheList(t *testing.T) {
	home, registered := t.TempDir(), map[string]bool{}
	newApp := edited(t, func(app *larkspur.App) {
		require.FileExists(t, filepath.Join(home, "config", "priv_validator_key.json"))
		require.FileExists(t, filepath.Join(home, "config", "second_key"))
		app.SetVerifyVoteExtensionHandler(func(_ sdk.Context, req *abci.RequestVerifyVoteExtension) (*abci.ResponseVerifyVoteExtension, error) {
			if string(req.VoteExtension) != string(req.ValidatorAddress) {
				return nil, errors.New("no second key")
			}
			return &abci.ResponseVerifyVoteExtension{Status: abci.ResponseVerifyVoteExtension_ACCEPT}, nil
		})
		_ = app.Changeover.ValidatorStore()
	}, nothing)
	err := changeovertest.Check(home, newApp, changeovertest.UncheckedExtensions(),
		changeovertest.Home(func(home string, key crypto.PrivKey) error {
			return os.WriteFile(filepath.Join(home, "config", "second_key"), key.Bytes(), 0o600)
		}),
		changeovertest.Stakers(func(_ codec.Codec, _ map[string]json.RawMessage, keys []crypto.PrivKey) {
			for _, key := range keys {
				registered[key.PubKey().Address().String()] = true
			}
		}),
		changeovertest.Extensions(func(voter crypto.PrivKey, _ *abci.RequestExtendVote) ([]byte, error) {
			if address := voter.PubKey().Address(); registered[address.String()] {
				return address, nil
			}
			return nil, nil
		}))
	require.Regexp(t, "(?s)handing over to a list.* VerifyVoteExtension rejected.*no second key", err)
}
