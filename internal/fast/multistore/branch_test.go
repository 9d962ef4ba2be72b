package multistore_test

import (
	"fmt"
	"testing"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"cosmossdk.io/log"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/compat/cosmos"
)

// BenchmarkBranch is one of a payment's branches: it writes to two of a chain's seventeen stores.
func BenchmarkBranch(b *testing.B) {
	stock := cosmos.NewRootStore(dbm.NewMemDB(), log.NewNopLogger())
	for name, stores := range map[string]eitherStore{"stock": stock, "ours": openOurs(b, b.TempDir())} {
		mount(stores, "acc", "bank")
		for i := range 12 {
			stores.MountStoreWithDB(types.NewKVStoreKey(fmt.Sprint("other", i)), types.StoreTypeIAVL, nil)
		}
		require.NoError(b, stores.LoadLatestVersion())
		block, entry := stores.CacheMultiStore(), []byte("entry")
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				tx := block.CacheMultiStore()
				tx.GetKVStore(keys["acc"]).Set(entry, entry)
				tx.GetKVStore(keys["bank"]).Set(entry, entry)
				tx.Write()
			}
		})
	}
}
