package store_test

import (
	"bytes"
	"fmt"
	"os"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"

	"example.org/changeover/store"
)

// One application runs on either store, according to the database that it is given, and commits the same app hash.
func ExampleOption() {
	commit := func(db dbm.DB) []byte {
		app, bank := baseapp.NewBaseApp("example", log.NewNopLogger(), db, nil, store.Option(db)), storetypes.NewKVStoreKey("bank")
		defer app.Close()
		app.MountStores(bank)
		if err := app.LoadLatestVersion(); err != nil {
			panic(err)
		}
		state := app.CommitMultiStore()
		fmt.Printf("%T\n", state)
		state.GetKVStore(bank).Set([]byte("ann"), []byte("10coin"))
		return state.Commit().Hash
	}

	dir, err := os.MkdirTemp("", "chunked")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	chunked, err := store.Open(dir, dbm.NewMemDB())
	if err != nil {
		panic(err)
	}
	fmt.Println(bytes.Equal(commit(dbm.NewMemDB()), commit(chunked)))
	// Output:
	// *rootmulti.Store
	// *multistore.Store
	// true
}
