package branch

import (
	"math/rand/v2"
	"testing"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/dbadapter"
	"cosmossdk.io/store/types"
)

func TestAnOverlayBehavesAsTheSDKsCache(t *testing.T) {
	draws := rand.New(rand.NewPCG(1, 2))
	stockParent, ourParent := dbadapter.Store{DB: dbm.NewMemDB()}, dbadapter.Store{DB: dbm.NewMemDB()}
	for range 300 {
		stock, ours := cachekv.NewStore(stockParent), newOverlay(ourParent)
		for range draws.IntN(4 * fewKeys) {
			key, value := []byte{byte(draws.IntN(3 * fewKeys))}, make([]byte, draws.IntN(3))
			switch draw := draws.IntN(100); {
			case draw < 15: // as a module does that uses a context while it holds a branch of it
				stockParent.Set(key, value)
				ourParent.Set(key, value)
			case draw < 50:
				stock.Set(key, value)
				ours.Set(key, value)
			case draw < 65:
				stock.Delete(key)
				ours.Delete(key)
			case draw < 95:
				require.Equal(t, stock.Get(key), ours.Get(key))
				require.Equal(t, stock.Has(key), ours.Has(key))
			case draw < 97:
				require.Equal(t, listed(stock.ReverseIterator(key, nil)), listed(ours.ReverseIterator(key, nil)))
			default:
				stock.Write()
				ours.Write()
			}
		}
		require.Equal(t, listed(stockParent.Iterator(nil, nil)), listed(ourParent.Iterator(nil, nil)))
		require.Equal(t, listed(stock.Iterator(nil, nil)), listed(ours.Iterator(nil, nil)))
	}
}

func listed(entries types.Iterator) (all [][]byte) {
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		all = append(all, entries.Key(), entries.Value())
	}
	return all
}
