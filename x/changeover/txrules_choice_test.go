package changeover_test

import (
	"encoding/json"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// restartChoosing opens the chain's data with a release that has made a choice of the rules, or none.
func (c *chain) restartChoosing(rules *bool) {
	require.NoError(c, c.restartWith(func(cfg *wiring.Config) { cfg.TxRules = rules }))
}

// hasTxRules tells by a transaction that cannot pay its fee. Without the rules the same bytes can still run later, as on any chain.
func (c *chain) hasTxRules() bool {
	w := c.wallet(direct, 1)
	w.Fee = sdk.NewCoins(stake(101))
	result := c.block(w.Tx(c, paymentBy(w)))[0]
	require.Equal(c, sdkerrors.ErrInsufficientFunds.ABCICode(), result.Code)
	require.Equal(c, c.sequenceOf(w) == 1, types.UsedSequence(result))
	return types.UsedSequence(result)
}

func (c *chain) exportedTxRules() bool {
	var genesis types.GenesisState
	c.app.Codec.MustUnmarshalJSON(must(c.app.Modules.ExportGenesis(c.state(), c.app.Codec))[types.ModuleName], &genesis)
	return genesis.TxRules
}

func TestAChainKeepsItsLastChoiceOfTheRulesForTransactions(t *testing.T) {
	c := newChain(t, oldSet)
	for _, chosen := range []bool{true, false, true} {
		c.restartChoosing(&chosen)
		require.Equal(t, chosen, c.hasTxRules())
		c.restartChoosing(nil)
		require.Equal(t, chosen, c.hasTxRules())
		require.Equal(t, chosen, c.exportedTxRules())
	}
}

func TestAChainFromBeforeTheChoiceKeepsTheRulesForTransactions(t *testing.T) {
	c := newChain(t, oldSet)
	c.restartChoosing(new(false))
	require.False(t, c.hasTxRules()) // so that nothing is stored, as in 0.3.0
	c.restartChoosing(nil)
	c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(3))
	require.True(t, c.hasTxRules())
}

func TestAGenesisHasTheRulesForTransactionsOnlyIfItSaysSoOrIsFromBeforeTheChoice(t *testing.T) {
	for section, want := range map[string]bool{"": false, `{"version": "4", "tx_rules": true}`: true, `{"version": "3"}`: true} {
		var state map[string]json.RawMessage
		require.NoError(t, json.Unmarshal(genesisOf(t, oldSet), &state))
		if section != "" { // or else it is the default, which an upgrade gives a new adopter too
			state[types.ModuleName] = []byte(section)
		}
		c := newChain(t, oldSet)
		c = startChainWith(t, (*chain).openUndecided, must(json.Marshal(state)), c.state().ConsensusParams(), 1, c.now)
		c.blocks(2)
		require.Equal(t, want, c.hasTxRules(), section)
	}
}

func (c *chain) openUndecided() error { return c.restartWith(func(*wiring.Config) {}) }
