//go:build unix

package datadir

import (
	"encoding/base32"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"cosmossdk.io/log"
	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"example.org/changeover/internal/compat/cosmos"
)

// BenchmarkStockIAVL is the store's part in a busy default node, pruning and compaction included. An operation is a block.
// Run it with -benchtime 200x.
func BenchmarkStockIAVL(b *testing.B) {
	const accounts, payments, kept = 500_000, 500, 100
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	db, err := openAppDB(appdb.GoLevelDBBackend, b.TempDir())
	require.NoError(b, err)
	defer db.Close()
	stores, keys := cosmos.NewRootStore(db.(appdb.DB), log.NewNopLogger()), types.NewKVStoreKeys("acc", "bank", "records")
	stores.SetIAVLCacheSize(250_000)
	stores.SetIAVLDisableFastNode(true)
	stores.SetIAVLSyncPruning(true) // so that none is left undone at the end
	stores.SetPruning(pruningtypes.NewCustomPruningOptions(kept, 10))
	for _, key := range keys {
		stores.MountStoreWithDB(key, types.StoreTypeIAVL, nil)
	}
	require.NoError(b, stores.LoadLatestVersion())

	source := rand.NewChaCha8([32]byte{byte(rand.Uint32())})
	text := func(length int) []byte {
		noise := make([]byte, length*5/8)
		_, _ = source.Read(noise)
		return base32.StdEncoding.AppendEncode(nil, noise)
	}
	address := func(i uint64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(i<<32/accounts)), i*0x9e3779b97f4a7c15), i*0xbf58476d1ce4e5b9)
	}
	account := func(length int) []byte {
		return append([]byte("\n /cosmos.auth.v1beta1.BaseAccount\x12\x33\n-cosmos1"), text(length)...)
	}
	for i := range uint64(accounts) {
		stores.GetKVStore(keys["acc"]).Set(address(i), account(40))
		stores.GetKVStore(keys["bank"]).Set(address(i), []byte("1000000000000"))
	}
	stores.Commit()
	zipf, count := rand.NewZipf(rand.New(source), 1.1, 1, accounts-1), uint64(0)
	commitBlock := func() {
		block := stores.CacheMultiStore()
		auth, bank := block.GetKVStore(keys["acc"]), block.GetKVStore(keys["bank"])
		for range payments {
			parties := [][]byte{address(zipf.Uint64() * 1_234_567 % accounts), address(zipf.Uint64() * 1_234_567 % accounts)}
			for _, party := range parties {
				auth.Get(party)
				bank.Get(party)
				bank.Set(party, text(8))
			}
			auth.Set(parties[0], account(112))
			count++
			block.GetKVStore(keys["records"]).Set(binary.BigEndian.AppendUint64(nil, count), text(480))
		}
		block.Write()
		stores.WorkingHash()
		stores.Commit()
	}
	for range kept {
		commitBlock()
	}

	before := cpuTime()
	for b.Loop() {
		commitBlock()
	}
	b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N*payments), "cpu-µs/payment")
}

func cpuTime() time.Duration {
	var spent syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &spent)
	return time.Duration(spent.Utime.Nano() + spent.Stime.Nano())
}

// BenchmarkColdReads reads nodes at random from a database of 3.5 GB, with LevelDB's usual caches and with ours.
func BenchmarkColdReads(b *testing.B) {
	const nodes = 32_000_000
	key := func(i uint32) []byte {
		return binary.BigEndian.AppendUint32([]byte("s/k:bank/s\x00\x00\x00\x00\x00\x00\x00\x01"), i)
	}
	dir, usual := b.TempDir(), levelDBOptions(32*opt.MiB)
	db, err := leveldb.OpenFile(dir, usual)
	require.NoError(b, err)
	source, value, batch := rand.NewChaCha8([32]byte{}), make([]byte, 100), new(leveldb.Batch)
	for i := range uint32(nodes) {
		_, _ = source.Read(value)
		if batch.Put(key(i), value); batch.Len() == 1000 {
			require.NoError(b, db.Write(batch, nil))
			batch.Reset()
		}
	}
	require.NoError(b, db.Close())
	rest := make([]byte, 500<<20) // of a node's heap, which makes collections rare
	defer runtime.KeepAlive(rest)
	for name, options := range map[string]*opt.Options{"usual": usual, "ours": appDBOptions(dir)} {
		options.ReadOnly = true
		db, err := leveldb.OpenFile(dir, options)
		require.NoError(b, err)
		b.Run(name, func(b *testing.B) {
			before := cpuTime()
			for b.Loop() {
				_, err := db.Get(key(rand.Uint32N(nodes)), nil)
				require.NoError(b, err)
			}
			b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
		})
		require.NoError(b, db.Close())
	}
}
