package larkspur_test

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	dbm "github.com/cosmos/cosmos-db"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"

	"cosmossdk.io/collections"
	"cosmossdk.io/math"
	"cosmossdk.io/store/rootmulti"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

func TestBothStoresReachTheSameAppHashFromOneGenesis(t *testing.T) {
	chunked, err := multistore.Open(t.TempDir(), tree.Options{})
	require.NoError(t, err)
	defer chunked.Close()
	appState := larkspurtest.Genesis(t, people, ed25519.GenPrivKeyFromSecret(nil).PubKey()).AppState
	stock, ours := startChain(t, appState, 5), startChainOn(t, chunked.Beside(dbm.NewMemDB()), appState, 5)
	require.Same(t, chunked, ours.CommitMultiStore())
	for sequence := range uint64(3) {
		require.Equal(t, stock.LastCommitID(), ours.LastCommitID())
		tx := larkspurtest.Tx(t, people, 0, sequence, pay(people.Address(1), 25))
		require.Equal(t, stock.block(tx), ours.block(tx))
	}
}

// The population is written beneath the keepers, so it must be what they would have written, indexes included.
func TestThePopulationIsWhatTheKeepersWouldWrite(t *testing.T) {
	c := newChain(t)
	stores := c.CommitMultiStore().(*rootmulti.Store)
	contents := func() map[string]string {
		all := map[string]string{}
		for _, name := range []string{"acc", "bank"} {
			entries := stores.GetKVStore(stores.StoreKeysByName()[name]).Iterator(nil, nil)
			for ; entries.Valid(); entries.Next() {
				all[name+string(entries.Key())] = string(entries.Value())
			}
			require.NoError(t, entries.Close())
		}
		return all
	}
	seeded := contents()
	balance := func(i uint64) collections.Pair[sdk.AccAddress, string] {
		return collections.Join(people.Address(i), larkspur.Denom)
	}
	for i := range people.Accounts {
		require.NoError(t, c.AccountKeeper.Accounts.Remove(c.ctx(), people.Address(i)))
		require.NoError(t, c.BankKeeper.Balances.Remove(c.ctx(), balance(i)))
	}
	require.Len(t, contents(), len(seeded)-int(people.Leaves()-people.Records))
	for i := range people.Accounts {
		c.AccountKeeper.SetAccount(c.ctx(), authtypes.NewBaseAccount(people.Address(i), nil, population.AccountNumber(i), 0))
		require.NoError(t, c.BankKeeper.Balances.Set(c.ctx(), balance(i), math.NewInt(people.Balance)))
	}
	require.Equal(t, seeded, contents())
}
