package changeover_test

import (
	"testing"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// restartWithoutProvider opens the chain's data with a release that leaves Config.Provider out.
func (c *chain) restartWithoutProvider() error { return c.restartWith(func(*wiring.Config) {}) }

func (c *chain) restartWith(edit func(*wiring.Config)) error {
	app, configurator, err := larkspur.Ordinary(log.NewNopLogger(), c.db, "", baseapp.SetChainID(chainID))
	require.NoError(c, err)
	keys := map[string]*storetypes.KVStoreKey{}
	for name, key := range app.CommitMultiStore().(storeKeys).StoreKeysByName() {
		keys[name] = key.(*storetypes.KVStoreKey)
	}
	config := wiring.Config{
		App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: keys, Modules: app.Modules, Basics: app.Basics, Configurator: configurator,
		Staking: app.StakingKeeper, Distribution: &app.DistrKeeper, Slashing: &app.SlashingKeeper,
		Evidence: app.EvidenceKeeper, Consensus: &app.ConsensusKeeper, Accounts: &app.AccountKeeper, Bank: app.BankKeeper,
	}
	edit(&config)
	app.Changeover, err = wiring.Install(config)
	require.NoError(c, err)
	c.app = app
	return app.Changeover.Load()
}

func TestAChainThatIsDoneWithProvidersMakesBlocksWithoutTheirCode(t *testing.T) {
	for name, past := range map[string]func(*providerStore){
		"control: no plan named one": func(*providerStore) {},
		"one was left long ago":      func(h *providerStore) { h.handOverToProvider("0", newSet) },
		"a cancelled plan named one": func(h *providerStore) {
			h.do(plan(h, terms("0"), types.Rules{}))
			h.do(&types.MsgCancel{Authority: governance})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newChain(t, oldSet).connectProvider()
			past(h)
			h.handOver(listOf(listedSet), listedSet)
			h.handOver(&types.StakingTerms{}, oldSet)
			clear(h.beating)
			h.now = h.now.Add(2 * unbonding)
			h.blocks(5)
			require.Equal(t, types.PhaseSettled, h.phase())

			h.courier = nil
			require.NoError(t, h.restartWithoutProvider())
			h.blocks(5)
			h.requireActive(oldSet)
		})
	}
}

func TestAReleaseWithoutProvidersIsRefusedWhileOneIsNeeded(t *testing.T) {
	for name, h := range map[string]*providerStore{"it is planned": planned(t, types.Rules{}), "it is in power": switched(t, newSet)} {
		h.block()
		require.ErrorContains(t, h.restartWithoutProvider(), "keep Config.Provider", name)
	}
}
