package changeover_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

var versionKey = []byte{9}

func (c *chain) moduleStore() storetypes.KVStore {
	return c.state().KVStore(c.app.CommitMultiStore().(storeKeys).StoreKeysByName()[types.StoreKey])
}

// asOfVersion1 leaves the state as release 0.1.0 would have.
func (c *chain) asOfVersion1() {
	c.moduleStore().Delete(versionKey)
	require.NoError(c, c.app.UpgradeKeeper.SetModuleVersionMap(c.state(), module.VersionMap{types.ModuleName: 1}))
}

// upgrade has the next block run Larkspur's handler.
func (c *chain) upgrade() {
	require.NoError(c, c.app.UpgradeKeeper.ScheduleUpgrade(c.state(), upgradetypes.Plan{Name: larkspur.UpgradeName, Height: c.height + 1}))
	c.block()
}

// asOfVersion2 leaves it as 0.2.0 would have.
func (c *chain) asOfVersion2() {
	c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(2))
	require.NoError(c, c.app.UpgradeKeeper.SetModuleVersionMap(c.state(), module.VersionMap{types.ModuleName: 2}))
}

var earlierVersions = []func(*chain){(*chain).asOfVersion1, (*chain).asOfVersion2}

func TestAnUpgradeMigratesWithAPlanPending(t *testing.T) {
	for _, rewind := range earlierVersions {
		c := newChain(t, oldSet)
		c.do(plan(t, listOf(listedSet), types.Rules{}))
		c.block()
		rewind(c)
		c.upgrade()
		versions, err := c.app.UpgradeKeeper.GetModuleVersionMap(c.state())
		require.NoError(t, err)
		require.EqualValues(t, types.ConsensusVersion, versions[types.ModuleName])
		require.Equal(t, sdk.Uint64ToBigEndian(types.ConsensusVersion), c.moduleStore().Get(versionKey))
		c.complete(listedSet)
	}
}

func TestASwapOfBinariesWithNoHandlerMigratesAndALaterHandlerChangesNothing(t *testing.T) {
	for _, rewind := range earlierVersions {
		c := newChain(t, oldSet)
		rewind(c)
		c.block()
		require.Equal(t, sdk.Uint64ToBigEndian(types.ConsensusVersion), c.moduleStore().Get(versionKey))
		c.upgrade()
		c.handOver(listOf(listedSet), listedSet)
	}
}

func TestAPlanOfVersion2KeepsItsRules(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, listOf(listedSet), shedSoon))
	c.asOfVersion2()
	c.upgrade()
	require.Equal(t, shedSoon.ShedAfter, c.status().Changeover.Plan.Rules.ShedAfter)
}

// That version stored its default, ten minutes, in each plan.
func TestAPlanOfVersion3StillShedsTheSilentAndPassesOverTheAbsent(t *testing.T) {
	all, present, _ := neighbours(16, 3, 5)
	c := neverJailing(t, oldSet)
	c.do(plan(t, listOf(all), shedTheSilent))
	c.down["old4"] = true
	c.startBeating(present)
	c.runFor(5 * time.Minute)
	c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(3))
	require.NoError(c, c.app.UpgradeKeeper.SetModuleVersionMap(c.state(), module.VersionMap{types.ModuleName: 3}))
	c.upgrade()
	c.runFor(5*time.Minute - 10*time.Second)
	require.Equal(t, types.PhaseAwaitingReadiness, c.phase())
	c.until(types.PhaseSwitched)
	require.False(t, c.sets[c.status().Changeover.HandoffHeight].HasAddress(consAddress("old4")))
	c.requireActive(present)
}

// upgradeFromVersion2 first takes the stakes out of the entries under a prefix.
func (f *followedChain) upgradeFromVersion2(prefix byte) {
	entries, stored := map[string]followtypes.Entry{}, storetypes.KVStorePrefixIterator(f.moduleStore(), []byte{prefix})
	for ; stored.Valid(); stored.Next() {
		var entry followtypes.Entry
		f.app.Codec.MustUnmarshal(stored.Value(), &entry)
		entries[string(stored.Key())] = entry
	}
	require.NoError(f, stored.Close())
	for key, entry := range entries {
		entry.Stake = 0
		f.moduleStore().Set([]byte(key), f.app.Codec.MustMarshal(&entry))
	}
	f.asOfVersion2()
	f.upgrade()
}

func TestOptInsThatWaitAtTheUpgradeAreProvenAgainWithNoNewSet(t *testing.T) {
	const waitingPrefix = 72
	f := planToFollow(t)
	f.optIn(founders...)
	f.run(founders...)
	f.upgradeFromVersion2(waitingPrefix)
	require.ElementsMatch(t, founders, f.proveOutdated())
	f.until(types.PhaseSwitched)
	f.requireSeats(founded)
}

func TestAFollowerOfVersion2KeepsItsSeatsWhileItsStakesAreProven(t *testing.T) {
	const entriesPrefix = 71
	f := followingFounders(t)
	f.upgradeFromVersion2(entriesPrefix)

	set := f.setProof()
	f.do(set)
	f.block()
	require.ElementsMatch(t, founders, f.proveOutdated())
	for range followDelay + followStep {
		f.block()
		f.requireSeats(founded)
		require.Empty(t, f.status().Alarm)
	}
	require.Equal(t, set.Height, f.followed()[0].Provider.Set.Height)
}

func TestTheStateOfALaterReleaseIsRefused(t *testing.T) {
	c := newChain(t, oldSet)
	c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(types.ConsensusVersion+1))
	_, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: c.height + 1, Time: c.now})
	require.ErrorContains(t, err, "run a later one")
}

func TestAPlanWithTheOldDefaultGetsTenMinutesBeforeItSheds(t *testing.T) {
	for name, migrate := range map[string]func(*chain){
		"by a handler":    func(c *chain) { c.asOfVersion1(); c.upgrade() },
		"with no handler": func(c *chain) { c.asOfVersion1(); c.block() },
	} {
		for was, want := range map[time.Duration]time.Duration{10 * time.Second: 10 * time.Minute, time.Minute: time.Minute} {
			t.Run(fmt.Sprint(name, ", from ", was), func(t *testing.T) {
				c := newChain(t, oldSet)
				c.do(plan(t, listOf(listedSet), types.Rules{ShedAfter: was}))
				c.down["old1"] = true
				c.blocks(8)
				migrate(c)
				c.blocks(8)
				require.Equal(t, want, c.status().Changeover.Plan.Rules.ShedAfter)
				c.requireActive(oldSet)
			})
		}
	}
}

func TestOnlyAnExportOfVersion1HasItsPlanChanged(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(plan(t, listOf(listedSet), shedSoon))
	c.block()
	sections, err := c.app.Modules.ExportGenesis(c.state(), c.app.Codec)
	require.NoError(t, err)
	var genesis types.GenesisState
	c.app.Codec.MustUnmarshalJSON(sections[types.ModuleName], &genesis)
	require.EqualValues(t, types.ConsensusVersion, genesis.Version)
	for version, want := range map[uint64]time.Duration{0: 10 * time.Minute, types.ConsensusVersion: 10 * time.Second} {
		genesis.Version = version
		sections[types.ModuleName] = c.app.Codec.MustMarshalJSON(&genesis)
		restarted := startChain(t, must(json.Marshal(sections)), c.state().ConsensusParams(), c.height+1, c.now)
		restarted.block()
		require.Equal(t, want, restarted.status().Changeover.Plan.Rules.ShedAfter)
	}
	genesis.Version = types.ConsensusVersion + 1
	require.ErrorContains(t, genesis.Validate(), "run a later one")
}
