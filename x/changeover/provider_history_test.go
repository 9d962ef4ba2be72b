package changeover_test

import (
	"fmt"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// lap goes through all three sources, and ends on a provider as a new consumer.
func (h *providerStore) lap() {
	h.handOver(listOf(listedSet), listedSet)
	h.handOver(&types.StakingTerms{}, oldSet)
	h.handOverToProvider(fmt.Sprint(h.record().Record.Id), newSet)
}

// gasOf measures work by what it reads and writes, and undoes it.
func (c *chain) gasOf(work func(sdk.Context) error) float64 {
	ctx, _ := c.state().WithGasMeter(storetypes.NewInfiniteGasMeter()).CacheContext()
	require.NoError(c, work(ctx))
	return float64(ctx.GasMeter().GasConsumed())
}

// dearestBlock is the module's most work in any of the next blocks, which are enough for everything to have had its turn.
func (c *chain) dearestBlock() (gas float64) {
	module := c.app.Modules.Modules[types.ModuleName].(changeover.AppModule)
	module.Turns = nil // without the other modules
	for range 100 {
		c.block()
		gas = max(gas, c.gasOf(func(ctx sdk.Context) error {
			ctx = ctx.WithBlockHeight(c.height + 1)
			require.NoError(c, module.BeginBlock(ctx))
			_, err := module.EndBlock(ctx)
			return err
		}))
	}
	return gas
}

func TestPastHandoffsAddNothingToABlockOrAnUpdate(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	afterLaps := func(laps int) (block, update float64) {
		for range laps {
			h.lap()
		}
		for _, record := range h.record().Earlier {
			h.settle(record)
		}
		block = h.dearestBlock()
		msg := h.packet(h.record().Record.ChannelId, powers{"new4": 11}.updates())
		return block, h.gasOf(func(ctx sdk.Context) error { _, err := h.app.MsgServiceRouter().Handler(msg)(ctx, msg); return err })
	}
	// By then each block has a former consumer whose payment is due, which is as dear as one gets.
	firstBlock, firstUpdate := afterLaps(7)
	block, update := afterLaps(26)
	t.Logf("after 21 handoffs and after 99: %v and %v for a block, %v and %v for an update", firstBlock, block, firstUpdate, update)
	require.Less(t, block, 1.05*firstBlock)
	require.Less(t, update, 1.05*firstUpdate)
}

func TestThePastIsStillSeenTo(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	staked := h.height
	h.do(plan(t, terms("99"), types.Rules{}))
	h.do(&types.MsgCancel{Authority: governance})
	for range 7 {
		h.lap()
	}
	earlier := h.record().Earlier
	for _, record := range earlier {
		h.settle(record)
	}
	h.blocks(len(earlier) + 1)
	for _, record := range h.record().Earlier {
		require.Equal(t, providertypes.StageLeft, record.Stage)
		require.Equal(t, channeltypes.CLOSED, h.providerChannel(record).State)
	}

	// A payment that comes back is sent again, however many consumers ago it was owed.
	for _, record := range earlier {
		payout := sdk.MustAccAddressFromBech32(record.Offboarding.PayoutAccount)
		h.send(payment(payout))
		h.blocks(len(earlier) + 5)
		require.Zero(t, h.balance(payout), "consumer %s", record.Terms.ConsumerId)
	}

	h.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, staked, h.now)
	h.block()
	require.True(t, h.validator("old4").Jailed, "the first set's stake still answers for what it signed")

	h.now = h.now.Add(unbonding + time.Hour)
	h.blocks(22)
	var history types.QueryHistoryResponse
	h.query("/changeover.v1.Query/History", &types.QueryHistoryRequest{}, &history)
	require.Len(t, history.Changeovers, 22)
	for _, past := range history.Changeovers[1:] {
		require.Equal(t, types.PhaseSettled, past.Phase, "plan %d", past.Id)
	}
}
