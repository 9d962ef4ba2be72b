package changeover_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover"
	"example.org/changeover/x/changeover/types"
)

// hubOf180 has powers that fall off as a real chain's do.
func hubOf180() powers {
	validators := powers{}
	for i := range int64(180) {
		validators[fmt.Sprint("v", i)] = 30_000_000 / (i + 1)
	}
	return validators
}

// switchTo sends heartbeats without asking when each is due, which is slow for so many.
func (c *chain) switchTo(validators powers) {
	for range 100 {
		c.blocks(2)
		status := c.status()
		if status.Changeover.Phase == types.PhaseSwitched {
			c.blocks(25) // until the heartbeats have expired
			return
		}
		for name := range validators {
			heartbeat := must(types.NewHeartbeat(consensusKey(name), chainID, status.Changeover.Id, c.height-1, c.hashes[c.height-1]))
			_, _ = c.app.MsgServiceRouter().Handler(heartbeat)(c.state(), heartbeat) // some come too soon
		}
	}
	c.Fatalf("never switched: %v", c.status().Gate)
}

func (c *chain) gasFor(msg sdk.Msg) uint64 {
	ctx := c.state().WithGasMeter(storetypes.NewInfiniteGasMeter())
	must(c.app.MsgServiceRouter().Handler(msg)(ctx, msg))
	return ctx.GasMeter().GasConsumed()
}

// ordinaryBlock runs the module's part of the next block, keeps nothing, and gives its reads and writes as gas.
func (c *chain) ordinaryBlock() func() uint64 {
	module := c.app.Modules.Modules[types.ModuleName].(changeover.AppModule)
	module.Turns = nil // without the other modules
	next := c.state().WithBlockHeight(c.height + 1).WithBlockTime(c.now.Add(time.Second)).WithVoteInfos(c.votes(c.height))
	return func() uint64 {
		ctx, _ := next.WithGasMeter(storetypes.NewInfiniteGasMeter()).CacheContext()
		require.NoError(c, module.BeginBlock(ctx))
		must(module.EndBlock(ctx))
		return ctx.GasMeter().GasConsumed()
	}
}

func following180(t testing.TB) *followedChain {
	validators := hubOf180()
	f := newChain(t, oldSet).connectFollowed("meridian-1", validators)
	f.plan(f.terms())
	for _, name := range slices.Sorted(maps.Keys(validators)) {
		f.gasFor(f.tagged(name, f.listing(name, name)))
	}
	f.blocks(followDelay)
	f.switchTo(validators)
	require.Equal(t, len(validators), f.sets[f.height].Size())
	return f
}

func TestFollowing180TakesBoundedGasAndWork(t *testing.T) {
	f := following180(t)
	ordinary, proof := f.ordinaryBlock()(), f.setProof()
	set, optIn := f.gasFor(proof), f.gasFor(f.tagged("v7", f.listing("v7", "another")))
	t.Logf("a set: %d bytes and %d gas; an opt-in: %d gas; an ordinary block: %d", proof.Size(), set, optIn, ordinary)
	require.Less(t, proof.Size(), 10_000)
	require.Less(t, set, uint64(600_000))
	require.Less(t, optIn, uint64(250_000))

	// What an operator leaves behind is kept for good, and no block reads it.
	for i := range 200 {
		f.gasFor(f.tagged("v7", f.listing("v7", fmt.Sprint("another", i))))
	}
	f.optIn("v7")
	f.blocks(2 * followStep)
	require.InEpsilon(t, ordinary, f.ordinaryBlock()(), 0.01)
}

func BenchmarkABlockOf180(b *testing.B) {
	run := func(name string, c *chain) {
		block := c.ordinaryBlock()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				block()
			}
		})
	}
	listed := newChain(b, oldSet)
	listed.do(plan(b, listOf(hubOf180()), types.Rules{}))
	listed.switchTo(hubOf180())
	run("list", listed)

	f := following180(b)
	run("follow", f.chain)
	f.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "v9", 1, f.height, f.now)
	f.blocks(4)
	run("follow, with one barred", f.chain)
}
