package changeover_test

import (
	"fmt"
	"testing"

	storetypes "cosmossdk.io/store/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// requirePriorities holds the module's records against CometBFT's arithmetic, for the three heights that a joining node needs.
// Every test's chain does that after each block, for as long as the module knows them.
func (c *chain) requirePriorities() {
	c.Helper()
	for height := c.height; height <= c.height+2; height++ {
		if known := c.recordedPriorities(height); known != nil {
			require.Equal(c, types.PrioritiesOf(c.sets[height]), types.PrioritiesOf(known), "height %d", height)
		}
	}
}

// recordedPriorities returns nil if the module does not know them.
func (c *chain) recordedPriorities(height int64) *cmttypes.ValidatorSet {
	records := c.moduleStore().ReverseIterator(types.PrioritiesKey(0), types.PrioritiesKey(height+1))
	defer records.Close()
	if !records.Valid() {
		return nil
	}
	var record types.ProposerPriorities
	require.NoError(c, record.Unmarshal(records.Value()))
	return record.After(height-int64(sdk.BigEndianToUint64(records.Key()[1:])), c.sets[height])
}

func (c *chain) priorityRecords() (keys [][]byte) {
	records := storetypes.KVStorePrefixIterator(c.moduleStore(), []byte{types.PrioritiesPrefix})
	defer records.Close()
	for ; records.Valid(); records.Next() {
		keys = append(keys, records.Key())
	}
	return keys
}

func (c *chain) requireToKnowPriorities() {
	c.Helper()
	for height := c.height; height <= c.height+2; height++ {
		require.NotNil(c, c.recordedPriorities(height), "height %d", height)
	}
}

func TestPrioritiesAreKnownFromGenesisThroughAChangeInEveryBlock(t *testing.T) {
	c := newChain(t, oldSet)
	for i := range 40 {
		name := fmt.Sprint("old", 1+i%3)
		c.do(stakingtypes.NewMsgDelegate(account(name).String(), operator(name).String(), stake(int64(1+i%2))))
		c.block()
		require.NotEqual(t, c.sets[c.height+1].Hash(), c.sets[c.height+2].Hash())
		c.requireToKnowPriorities()
		require.LessOrEqual(t, len(c.priorityRecords()), 3)
	}
}

func TestPrioritiesAreWrittenOnlyAtCheckpointsWhileTheSetStays(t *testing.T) {
	c := newChain(t, oldSet)
	for c.height < types.PrioritiesEvery+3 {
		c.block()
		c.requireToKnowPriorities()
	}
	require.Equal(t, [][]byte{types.PrioritiesKey(1), types.PrioritiesKey(types.PrioritiesEvery)}, c.priorityRecords())
}

// So it is on a chain that adopts the module, or upgrades from 0.1.0.
func TestUnknownPrioritiesBecomeKnownWithADisjointSwap(t *testing.T) {
	c := newChain(t, oldSet)
	for _, key := range c.priorityRecords() {
		c.moduleStore().Delete(key)
	}
	c.do(stakingtypes.NewMsgDelegate(account("old1").String(), operator("old1").String(), stake(3)))
	c.blocks(5)
	require.Empty(t, c.priorityRecords())

	c.handOver(listOf(listedSet), listedSet)
	c.blocks(2)
	c.requireToKnowPriorities()
}

// A stock node that state-syncs takes them from /validators, which works them out from the last set that CometBFT has stored.
func TestCometBFTCanWorkThePrioritiesOutThroughoutAnOverlap(t *testing.T) {
	next := powers{"new1": 30, "new2": 10, "new3": 30, "new4": 30, "new5": 10, "new6": 30, "old4": 10} // which has a late rescaling
	for _, known := range []bool{true, false} {
		t.Run(fmt.Sprint("known: ", known), func(t *testing.T) {
			c := newChain(t, oldSet)
			for _, key := range c.priorityRecords() {
				if !known {
					c.moduleStore().Delete(key)
				}
			}
			c.overlapWith(listOf(next), next)
			var updates int
			for range 40 {
				c.block()
				height, served := c.height+2, c.sets[c.updated]
				if height > c.updated {
					served = served.CopyIncrementProposerPriority(int32(height - c.updated))
				} else {
					updates++
				}
				require.Equal(t, types.PrioritiesOf(c.sets[height]), types.PrioritiesOf(served), "height %d", height)
			}
			require.Equal(t, known, updates < 3, "%d blocks had an update", updates)
			require.Equal(t, c.sets[c.height-40].Hash(), c.sets[c.height+2].Hash())
		})
	}
}

// A shadow fork puts other validators under a state.
func TestRecordsOfAnotherSetsPrioritiesAreDropped(t *testing.T) {
	c := newChain(t, oldSet)
	foreign := types.PrioritiesOf(listedSet.set())
	encoded, err := foreign.Marshal()
	require.NoError(t, err)
	c.moduleStore().Set(types.PrioritiesKey(1), encoded)
	c.do(stakingtypes.NewMsgDelegate(account("old1").String(), operator("old1").String(), stake(3)))
	c.block()
	require.Empty(t, c.priorityRecords())
}

// BenchmarkPriorities is the work of one change of set, so many heights after the last record.
func BenchmarkPriorities(b *testing.B) {
	validators := powers{}
	for i := range 180 {
		validators[fmt.Sprint("v", i)] = int64(1000 + i*i)
	}
	record := types.PrioritiesOf(validators.set())
	members := validators.validators()
	for _, since := range []int64{0, types.PrioritiesEvery - 1} {
		b.Run(fmt.Sprint(since), func(b *testing.B) {
			for b.Loop() {
				set := record.After(since, cmttypes.NewValidatorSet(members))
				require.NoError(b, set.UpdateWithChangeSet([]*cmttypes.Validator{cmttypes.NewValidator(members[0].PubKey, 7)}))
				set.IncrementProposerPriority(1)
				next := types.PrioritiesOf(set)
				b.ReportMetric(float64(next.Size()), "bytes")
			}
		})
	}
}
