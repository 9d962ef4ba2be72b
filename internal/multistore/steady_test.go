//go:build unix

package multistore_test

import (
	"encoding/base32"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/types"

	heap "example.org/changeover/internal/memory"
	"example.org/changeover/internal/multistore"
)

const (
	accounts         = 2_000_000
	paymentsPerBlock = 4000
	// What the rest of a node leaves of its memory limit, and what it throws away for each payment.
	heapBytes, garbageBytes = 4000 << 20, 75 << 10
)

// BenchmarkSteadyState is the store's part in a busy node, minutes after its start. An operation is a block, and two are made
// each second. It then has another store replay their changesets. Run it with -benchtime 240x -cpu 4.
func BenchmarkSteadyState(b *testing.B) {
	// The n-th busiest account is drawn about as often as 1/n, as in a rehearsal. The busy ones lie far apart.
	b.Run("skewed", func(b *testing.B) {
		benchmarkSteadyState(b, func(r *rand.Rand) uint64 { return uint64(math.Pow(accounts, r.Float64())) * 1_234_567 % accounts })
	})
	b.Run("uniform", func(b *testing.B) {
		benchmarkSteadyState(b, func(r *rand.Rand) uint64 { return r.Uint64N(accounts) })
	})
}

func benchmarkSteadyState(b *testing.B, draw func(*rand.Rand) uint64) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapBytes))
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	l, follower := newLedger(b), newLedger(b)
	heap.AskForHugePages(heapBytes)

	var executing, committing, slowest time.Duration
	var live int64
	random := rand.New(rand.NewPCG(1, 2))
	before, pace := measure(), time.Tick(time.Second/2)
	for b.Loop() {
		began, block := time.Now(), l.CacheMultiStore()
		for range paymentsPerBlock {
			l.pay(block, draw(random), draw(random))
		}
		executed := time.Now()
		block.Write()
		l.WorkingHash()
		executing, committing = executing+executed.Sub(began), committing+time.Since(executed)
		l.Commit()
		slowest = max(slowest, time.Since(began))
		makeGarbage(paymentsPerBlock * garbageBytes)
		live = max(live, heap.LiveHeap())
		<-pace
	}
	after, stats := measure(), l.DB().Stats()
	each := func(total float64, unit string) { b.ReportMetric(total/float64(b.N*paymentsPerBlock), unit+"/payment") }
	each(float64((after.cpu - before.cpu).Microseconds()), "cpu-µs")
	each(float64(executing.Microseconds()), "execute-µs")
	each(float64(committing.Microseconds()), "write-µs")
	each(float64(after.TotalAlloc-before.TotalAlloc)-float64(b.N*paymentsPerBlock*garbageBytes), "B")
	each(float64(stats.CacheMisses), "misses")
	b.ReportMetric(float64(slowest.Milliseconds()), "slowest-block-ms")
	b.ReportMetric(float64(live>>20), "live-MB")
	b.ReportMetric(float64(stats.WrittenBytes>>20), "written-MB")
	runtime.GC()
	b.ReportMetric(float64(measure().HeapObjects), "objects")

	var changesets, hashes [][]byte
	for version := int64(2); version <= l.LatestVersion(); version++ {
		changeset, err := l.DB().Changeset(version)
		require.NoError(b, err)
		changesets, hashes = append(changesets, changeset), append(hashes, l.hashes[version])
	}
	require.NoError(b, l.Close())
	l.Store = nil
	before, began := measure(), time.Now()
	for i := range min(len(changesets), 100) {
		require.NoError(b, follower.DB().Apply(changesets[i], hashes[i]))
	}
	require.NoError(b, follower.DB().Checkpoint())
	replayed := float64(min(len(changesets), 100) * paymentsPerBlock)
	b.ReportMetric(float64((measure().cpu-before.cpu).Microseconds())/replayed, "replay-cpu-µs/payment")
	b.ReportMetric(float64(time.Since(began).Microseconds())/replayed, "replay-µs/payment")
}

// A ledger has the keys that a payment touches in Larkspur, with values of their sizes.
type ledger struct {
	*multistore.Store
	auth, bank, records types.StoreKey
	count               uint64
	hashes              map[int64][]byte
}

func newLedger(b *testing.B) *ledger {
	store, err := multistore.Open(b.TempDir(), multistore.Options{KeepChangesets: time.Hour})
	require.NoError(b, err)
	l := &ledger{
		Store: store, hashes: map[int64][]byte{},
		auth: types.NewKVStoreKey("auth"), bank: types.NewKVStoreKey("bank"), records: types.NewKVStoreKey("records"),
	}
	b.Cleanup(func() {
		if l.Store != nil {
			require.NoError(b, l.Close())
		}
	})
	l.SetPruning(pruningtypes.NewCustomPruningOptions(100, 10))
	for _, key := range []types.StoreKey{l.auth, l.bank, l.records} {
		l.MountStoreWithDB(key, types.StoreTypeIAVL, nil)
	}
	require.NoError(b, l.LoadLatestVersion())
	require.NoError(b, multistore.Seed(store, l.auth, accounts, func(i uint64) (_, _ []byte) { return address(i), account(i, 0) }))
	require.NoError(b, multistore.Seed(store, l.bank, accounts, func(i uint64) (_, _ []byte) { return balanceKey(i), []byte("1000000000000") }))
	l.Commit()
	return l
}

func (l *ledger) Commit() {
	id := l.Store.Commit()
	l.hashes[id.Version] = id.Hash
}

func (l *ledger) pay(block types.CacheMultiStore, sender, recipient uint64) {
	l.count++
	auth, bank := block.GetKVStore(l.auth), block.GetKVStore(l.bank)
	auth.Get(address(sender))
	auth.Get(address(recipient))
	auth.Set(address(sender), account(sender, l.count))
	for _, party := range []uint64{sender, recipient} {
		bank.Get(balanceKey(party))
		bank.Set(balanceKey(party), base32.HexEncoding.AppendEncode(nil, noise(party+l.count, 8))[:13])
	}
	record := base32.StdEncoding.AppendEncode(append(account(sender, 0), address(recipient)...), noise(l.count, 224))
	block.GetKVStore(l.records).Set(binary.BigEndian.AppendUint64([]byte{1}, l.count), record)
}

func noise(seed uint64, length int) []byte {
	b, random := make([]byte, 0, length), rand.NewPCG(seed, 3)
	for len(b) < length {
		b = binary.BigEndian.AppendUint64(b, random.Uint64())
	}
	return b
}

func address(i uint64) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{1}, uint32(i*2000)), noise(i, 16)...)
}

func balanceKey(i uint64) []byte { return append(address(i), "\x14ulark"...) }

// account has a public key once it has signed.
func account(i, sequence uint64) []byte {
	b := base32.StdEncoding.AppendEncode([]byte("\n /cosmos.auth.v1beta1.BaseAccount\x12\x33\n-cosmos1"), noise(i, 24))
	if sequence > 0 {
		b = append(append(b, "\x12F\n\x1f/cosmos.crypto.secp256k1.PubKey\x12#\n!"...), noise(^i, 32)...)
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, i), sequence)
}

var garbage []byte

func makeGarbage(bytes int) {
	const piece = 8 << 10
	for range bytes / piece {
		garbage = make([]byte, piece)
	}
}

type usage struct {
	runtime.MemStats
	cpu time.Duration
}

func measure() (u usage) {
	var spent syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &spent)
	runtime.ReadMemStats(&u.MemStats)
	u.cpu = time.Duration(spent.Utime.Nano() + spent.Stime.Nano())
	return u
}
