package changeover_test

import (
	"bytes"
	"fmt"
	"testing"

	errorsmod "cosmossdk.io/errors"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/protoio"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover"
	"example.org/changeover/x/changeover/types"
)

func (c *chain) offer(tx []byte) *abci.ResponseCheckTx {
	answer, err := c.app.CheckTx(&abci.RequestCheckTx{Tx: tx})
	require.NoError(c, err)
	return answer
}

func TestABadHeartbeatIsRefusedByMempoolAndBlock(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.blocks(30)
	recent := h.height - 1
	sign := func(name, chain string, plan uint64, hash []byte) []byte {
		heartbeat, err := types.NewHeartbeat(consensusKey(name), chain, plan, recent, hash)
		require.NoError(t, err)
		return h.encode(heartbeat)
	}
	borrowed, unsigned := h.heartbeat("new1", recent), h.heartbeat("new1", recent)
	borrowed.Validator = h.heartbeat("new2", recent).Validator
	unsigned.Signature = nil
	var padded txtypes.Tx
	require.NoError(t, padded.Unmarshal(h.encode(h.heartbeat("new1", recent))))
	padded.Body.Memo = "free storage"
	future := h.heartbeat("new1", recent)
	future.Height += 100

	for name, c := range map[string]struct {
		tx   []byte
		want *errorsmod.Error
	}{
		"a stranger's":     {sign("stranger", chainID, 1, h.hashes[recent]), types.ErrForeignHeartbeat},
		"an old key's":     {sign("old1", chainID, 1, h.hashes[recent]), types.ErrForeignHeartbeat},
		"for another plan": {sign("new1", chainID, 2, h.hashes[recent]), types.ErrForeignHeartbeat},
		"another chain's":  {sign("new1", "other-1", 1, h.hashes[recent]), types.ErrHeartbeatSignature},
		"from other state": {sign("new1", chainID, 1, h.hashes[recent-1]), types.ErrWrongAppHash},
		"stale":            {h.encode(h.heartbeat("new1", recent-21)), types.ErrStaleHeartbeat},
		"from the future":  {h.encode(future), types.ErrStaleHeartbeat},
		"in another name":  {h.encode(borrowed), types.ErrHeartbeatSignature},
		"unsigned":         {h.encode(unsigned), types.ErrMalformedHeartbeat},
		"padded":           {h.app.Codec.MustMarshal(&padded), types.ErrMalformedHeartbeat},
	} {
		require.Equal(t, c.want.ABCICode(), h.offer(c.tx).Code, name)
		require.Equal(t, c.want.ABCICode(), h.block(c.tx)[0].Code, name)
	}
	require.Zero(t, h.status().Gate.ReadyPower)
}

func TestTheGateWaitsForABacklogToClear(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	report := func(name string) *types.MsgHeartbeat {
		heartbeat := h.heartbeat(name, h.height-1)
		heartbeat.Backlog = true
		return heartbeat
	}
	require.Equal(t, types.ErrHeartbeatSignature.ABCICode(), h.offer(h.encode(report("new1"))).Code, "nobody else can say so in its name")

	var reports [][]byte
	for name := range newSet {
		heartbeat := report(name)
		require.NoError(t, heartbeat.Sign(consensusKey(name), chainID))
		reports = append(reports, h.encode(heartbeat))
	}
	h.block(reports...)
	h.blocks(2)
	require.Equal(t, types.PhaseAwaitingReadiness, h.phase())
	require.EqualValues(t, handoff.Backlog, h.status().Gate.Reason)

	cleared := h.height
	h.startBeating(newSet)
	h.until(types.PhaseArmed)
	require.Less(t, h.height, cleared+10)
}

func TestAHeartbeatIsFreeCountsOnceAndExpires(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	first, second := h.encode(h.heartbeat("new1", h.height-2)), h.encode(h.heartbeat("new1", h.height-1))
	require.Zero(t, h.offer(first).Code)
	require.Equal(t, types.ErrEarlyHeartbeat.ABCICode(), h.offer(second).Code)

	results := h.block(first, first, second)
	require.Zero(t, results[0].Code)
	require.Equal(t, types.ErrEarlyHeartbeat.ABCICode(), results[1].Code)
	require.Equal(t, types.ErrEarlyHeartbeat.ABCICode(), results[2].Code)
	require.EqualValues(t, 40, h.status().Gate.ReadyPower)

	h.blocks(20)
	require.Zero(t, h.status().Gate.ReadyPower)
	require.Equal(t, types.ErrStaleHeartbeat.ABCICode(), h.block(first)[0].Code)
}

func TestNoHeartbeatIsWantedOnceTheNewSetRuns(t *testing.T) {
	h := switched(t, newSet)
	h.blocks(10)
	require.Zero(t, h.validatorStatus("new1").HeartbeatHeight)
	require.Equal(t, types.ErrForeignHeartbeat.ABCICode(), h.offer(h.encode(h.heartbeat("new1", h.height-1))).Code)
}

func TestAHeartbeatIsNotAVote(t *testing.T) {
	signBytes := (&types.MsgHeartbeat{PlanId: 1, Height: 5, AppHash: blockHash(5)}).SignBytes(chainID)
	read, _ := protoio.NewDelimitedReader(bytes.NewReader(signBytes), len(signBytes)).ReadMsg(&cmtproto.CanonicalVote{})
	require.Less(t, read, len(signBytes), "a vote's sign bytes are one delimited message")
}

// Gas counts what is read from the store, which is most of the cost.
func TestRefusingAForgedHeartbeatCostsTheSameForSetsOfAnySize(t *testing.T) {
	costs := func(size int) (gas []uint64) {
		old, next := powers{}, powers{}
		for i := range size {
			old[fmt.Sprint("old", i)], next[fmt.Sprint("new", i)] = 10, 10
		}
		h := shedding(t, old, "old0")
		h.proveSet("0", next)
		for _, victim := range []string{"nobody", "old0", "new0", "old1"} {
			forged := h.heartbeat(victim, h.height-2)
			forged.Leaving = victim == "old1"
			forged.Signature[0]++
			ctx := h.state().WithGasMeter(storetypes.NewInfiniteGasMeter())
			_, err := h.app.Modules.Modules[types.ModuleName].(changeover.AppModule).Keeper.Heartbeat(ctx, forged)
			require.Error(t, err)
			gas = append(gas, ctx.GasMeter().GasConsumed())
		}
		return gas
	}
	require.InEpsilonSlice(t, costs(4), costs(40), 0.01)
}

func TestADutySaysWhetherTheChainCountsAValidator(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	standing := func(name string) [3]bool {
		validatorStatus := h.validatorStatus(name)
		return [3]bool{validatorStatus.Awaited, validatorStatus.Counted, validatorStatus.Unplanned}
	}
	require.Equal(t, [3]bool{true, false, false}, standing("new1"))
	require.Equal(t, [3]bool{false, false, true}, standing("nobody"))
	h.block(h.encode(h.heartbeat("new1", h.height-2)))
	require.Equal(t, [3]bool{true, true, false}, standing("new1"))
	h.blocks(20)
	require.Equal(t, [3]bool{true, false, false}, standing("new1"), "its heartbeat has expired")
}

func TestABacklogIsForgottenWithItsPlan(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	c.blocks(3)
	heartbeat := c.heartbeat("listed1", c.height-1)
	heartbeat.Backlog = true
	require.NoError(t, heartbeat.Sign(consensusKey("listed1"), chainID))
	require.Zero(t, c.block(c.encode(heartbeat))[0].Code)
	stored := func() bool {
		const backlogged = 7
		key := c.app.CommitMultiStore().(storeKeys).StoreKeysByName()[types.StoreKey]
		return c.state().KVStore(key).Has(append([]byte{backlogged}, consAddress("listed1")...))
	}
	require.True(t, stored())
	c.do(&types.MsgCancel{Authority: governance})
	c.do(plan(t, listOf(listedSet), types.Rules{}))
	require.False(t, stored())
}
