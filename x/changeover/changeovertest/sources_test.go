package changeovertest_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/x/evidence"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/x/distribution"
	"github.com/cosmos/cosmos-sdk/x/slashing"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/changeovertest"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// turns has how many votes a module saw in each of its turns.
type turns []int

func (t *turns) take(ctx context.Context, stock appmodule.HasBeginBlocker) error {
	*t = append(*t, len(sdk.UnwrapSDKContext(ctx).VoteInfos()))
	return stock.BeginBlock(ctx)
}

type (
	ownDistribution struct {
		distribution.AppModule
		*turns
	}
	ownSlashing struct {
		slashing.AppModule
		*turns
	}
	ownEvidence struct {
		evidence.AppModule
		*turns
	}
)

func (m ownDistribution) BeginBlock(ctx context.Context) error { return m.take(ctx, m.AppModule) }
func (m ownSlashing) BeginBlock(ctx context.Context) error     { return m.take(ctx, m.AppModule) }
func (m ownEvidence) BeginBlock(ctx context.Context) error     { return m.take(ctx, m.AppModule) }

func TestWrappedModulesKeepTheirTurnsAndSeeNoStranger(t *testing.T) {
	var paying, counting, judging turns
	var chain *larkspur.App
	changeovertest.Run(t, edited(t, func(app *larkspur.App) {
		chain = app
		modules := app.Modules.Modules
		modules["distribution"] = ownDistribution{modules["distribution"].(distribution.AppModule), &paying}
		modules["slashing"] = ownSlashing{modules["slashing"].(slashing.AppModule), &counting}
		modules["evidence"] = ownEvidence{modules["evidence"].(evidence.AppModule), &judging}
	}, nothing))

	for _, taken := range []turns{paying, counting, judging} {
		require.Len(t, taken, int(chain.LastBlockHeight()))
	}
	require.NotContains(t, paying[1:], 0, "stakers are paid whoever signs")
	require.Equal(t, turns{0, 4, 0, 4}, slices.Compact(counting), "no commit, staking's, the list's, and staking's again")
}

// council returns its whole set in every block.
type council struct {
	module.AppModule
	members []abci.ValidatorUpdate
}

func (c *council) EndBlock(context.Context) ([]abci.ValidatorUpdate, error) { return c.members, nil }

func TestAStakedChainGoesToAModuleAndBack(t *testing.T) {
	var paying turns
	own := &council{}
	add := func(app *larkspur.App) []wiring.Extension {
		modules := app.Modules.Modules
		modules["distribution"] = ownDistribution{modules["distribution"].(distribution.AppModule), &paying}
		modules["council"], app.Modules.OrderEndBlockers = own, append(app.Modules.OrderEndBlockers, "council")
		return []wiring.Extension{&wiring.ModuleSource{
			Name: "council", LeavesFees: true,
			Current:   func(sdk.Context) ([]abci.ValidatorUpdate, error) { return own.members, nil },
			Liability: func(sdk.Context) (time.Duration, error) { return time.Hour, nil },
		}}
	}
	changeovertest.Run(t, editedWith(t, add, nothing, nothing), changeovertest.Source(func(_ sdk.Context, validators []abci.ValidatorUpdate) (types.Terms, error) {
		own.members = validators
		return &types.ModuleTerms{Module: "council"}, nil
	}))
	require.NotContains(t, paying[1:], 0, "stakers are paid whoever signs")
}
