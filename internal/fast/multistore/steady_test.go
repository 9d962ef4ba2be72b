//go:build unix

package multistore_test

import (
	"context"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	heap "example.org/changeover/internal/standard/memory"
)

var (
	accounts         = flag.Uint64("accounts", 2_000_000, "in BenchmarkSteadyState's ledger")
	stateGB          = flag.Float64("gb", 1, "old records fill that ledger up to this size; its files take a little over half")
	paymentsPerBlock = flag.Int("payments", 2000, "in each of its blocks")
	newcomers        = flag.Uint64("newcomers", 0, "in a hundred of its payments are to a new account")
	pace             = flag.Duration("pace", 0, "between its blocks; with none, they wait for each checkpoint, so that its CPU is counted apart")
	serveMB          = flag.Int("serve", 0, "MB of chunks to read each second meanwhile, as for a joiner")
	behind           = flag.Int64("behind", 0, "have a twentieth of payments send a packet, and after each block prove one at up to so many blocks before")
	proven           = flag.String("proven", "ibc", "the store in which that proof is asked for")
	follow           = flag.Bool("follow", false, "then have a joiner copy a checkpoint and replay the changesets after it")
)

const (
	heapBytes    = 4000 << 20 // what the rest of a node leaves of its memory limit
	interval     = 100
	warmUpBlocks = 4*interval - 1
)

// BenchmarkSteadyState is the store's part in a busy node, minutes after its start. An operation is a block.
// Run it with -benchtime 1000x -cpu 4.
func BenchmarkSteadyState(b *testing.B) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 2))
	b.Run("skewed", func(b *testing.B) {
		zipf := rand.NewZipf(random, 1.1, 1, *accounts-1)
		benchmarkSteadyState(b, func() uint64 { return zipf.Uint64() * 1_234_567 % *accounts }) // The busy ones lie far apart.
	})
	b.Run("uniform", func(b *testing.B) { benchmarkSteadyState(b, func() uint64 { return random.Uint64N(*accounts) }) })
}

func benchmarkSteadyState(b *testing.B, draw func() uint64) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(heapBytes))
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	l := newLedger(b)
	heap.AskForHugePages(heapBytes)
	for range warmUpBlocks {
		l.runBlock(b, draw, &tally{}, true)
	}
	if *serveMB > 0 {
		defer l.serve(b)()
	}

	var t tally
	pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", "steady")))
	before, statsBefore, tick := measure(), l.DB().Stats(), time.Tick(*pace)
	for b.Loop() {
		if l.runBlock(b, draw, &t, tick == nil); tick != nil {
			<-tick
		}
	}
	after, stats := measure(), l.DB().Stats()
	each := func(total int64, unit string) {
		b.ReportMetric(float64(total)/float64(b.N**paymentsPerBlock), unit+"/payment")
	}
	each((after.cpu - before.cpu - t.drawing).Microseconds(), "cpu-µs")
	each(t.checkpointing.Microseconds(), "checkpoint-cpu-µs")
	each((after.collecting - before.collecting).Microseconds(), "gc-cpu-µs")
	each(t.reading.Microseconds(), "read-µs")
	each(t.writing.Microseconds(), "write-µs")
	each(t.committing.Microseconds(), "commit-µs")
	each(t.proving.Microseconds(), "prove-µs")
	each(int64(after.TotalAlloc-before.TotalAlloc), "B")
	each(int64(after.Mallocs-before.Mallocs), "allocs")
	each(stats.CacheMisses-statsBefore.CacheMisses, "misses")
	each(stats.WrittenBytes-statsBefore.WrittenBytes, "written-B")
	slices.Sort(t.blocks)
	b.ReportMetric(t.blocks[len(t.blocks)/2].Seconds()*1000, "median-block-ms")
	b.ReportMetric(slices.Max(t.blocks).Seconds()*1000, "slowest-block-ms")
	b.ReportMetric(t.slowestCommit.Seconds()*1000, "slowest-commit-ms")
	b.ReportMetric(float64(t.live>>20), "live-MB")
	b.ReportMetric(float64(t.unsaved>>20), "unsaved-MB")
	b.ReportMetric(float64(stats.FileBytes>>20), "file-MB")
	if *follow {
		pprof.Do(b.Context(), pprof.Labels("phase", "follow"), func(context.Context) { l.follow(b) })
	}
}

type tally struct {
	drawing, checkpointing                time.Duration // of CPU
	reading, writing, committing, proving time.Duration
	slowestCommit                         time.Duration
	blocks                                []time.Duration
	live, unsaved                         int64
}

func (l *ledger) runBlock(b *testing.B, draw func() uint64, t *tally, awaitCheckpoint bool) {
	lap := time.Now()
	took := func(total *time.Duration) time.Duration {
		d := time.Since(lap)
		*total, lap = *total+d, lap.Add(d)
		return d
	}
	l.accesses = l.accesses[:0]
	for range *paymentsPerBlock {
		l.pay(draw(), draw())
	}
	took(&t.drawing)
	began, block := lap, l.CacheMultiStore()
	for _, a := range l.accesses {
		if a.value == nil {
			block.GetKVStore(a.store).Get(a.key)
		} else {
			block.GetKVStore(a.store).Set(a.key, a.value)
		}
	}
	took(&t.reading)
	block.Write()
	l.WorkingHash()
	took(&t.writing)
	l.Commit()
	t.slowestCommit = max(t.slowestCommit, took(&t.committing))
	t.blocks, t.live = append(t.blocks, time.Since(began)), max(t.live, heap.LiveHeap())
	if *behind > 0 && l.LatestVersion() > warmUpBlocks {
		_, err := l.Query(&types.RequestQuery{Path: "/" + *proven + "/key", Data: packetKey(l.count), Height: l.LatestVersion() - 1 - rand.Int64N(*behind), Prove: true})
		require.NoError(b, err)
		took(&t.proving)
	}
	if stats := l.DB().Stats(); awaitCheckpoint && stats.Saving {
		t.unsaved = max(t.unsaved, stats.UnsavedBytes)
		before := measure()
		require.NoError(b, l.DB().Checkpoint())
		t.checkpointing += measure().cpu - before.cpu
	}
}

// copyTo fetches a checkpoint as a joiner does, and returns the chunks' names and how long the server took over them.
func copyTo(b *testing.B, importer *tree.Importer, pin *tree.Pin) (names []tree.Hash, bytes int, serving time.Duration) {
	require.NoError(b, importer.Target(pin.Manifest()))
	for piece := 0; piece < importer.Pieces(); {
		missing := importer.Missing(piece)
		if names = append(names, missing...); len(missing) == 0 {
			piece++
		}
		for _, name := range missing {
			began := time.Now()
			chunk, err := pin.AppendChunk(nil, name)
			bytes, serving = bytes+len(chunk), serving+time.Since(began)
			require.NoError(b, errors.Join(err, importer.Add(name, chunk)))
		}
	}
	require.NoError(b, importer.Finish())
	return names, bytes, serving
}

func (l *ledger) pinAndImporter(b *testing.B, version int64, dir string) (*tree.Pin, *tree.Importer) {
	pin, err := l.DB().Pin(version)
	require.NoError(b, err)
	importer, err := tree.OpenImporter(dir)
	require.NoError(b, err)
	return pin, importer
}

func (l *ledger) serve(b *testing.B) (stop func()) {
	pin, importer := l.pinAndImporter(b, l.LatestVersion(), b.TempDir())
	names, _, _ := copyTo(b, importer, pin)
	ctx, cancel := context.WithCancel(b.Context())
	var server errgroup.Group
	server.Go(func() error {
		limiter := rate.NewLimiter(rate.Limit(*serveMB<<20), 1<<20)
		for i := 0; ; i++ {
			if chunk, err := pin.AppendChunk(nil, names[i%len(names)]); err != nil || limiter.WaitN(ctx, len(chunk)) != nil {
				return err
			}
		}
	})
	return func() {
		cancel()
		require.NoError(b, server.Wait())
	}
}

func (l *ledger) follow(b *testing.B) {
	dir, first, last := b.TempDir(), l.DB().CheckpointVersions()[0], l.LatestVersion()
	pin, importer := l.pinAndImporter(b, first, dir)
	importer.KeepPages(tree.Options{})
	before := measure()
	_, bytes, serving := copyTo(b, importer, pin)
	b.ReportMetric(float64(bytes>>20), "served-MB")
	b.ReportMetric(serving.Seconds(), "serve-s")
	b.ReportMetric((measure().cpu - before.cpu - serving).Seconds(), "import-cpu-s")

	follower, err := tree.Open(dir, tree.Options{})
	require.NoError(b, err)
	follower.Inherit(importer)
	var changesets [][]byte
	for version := first + 1; version <= last; version++ {
		changeset, err := l.DB().Changeset(version)
		require.NoError(b, err)
		changesets = append(changesets, changeset)
	}
	require.NoError(b, l.Close())
	l.Store = nil
	runtime.GC()
	before, began := measure(), time.Now()
	for i, changeset := range changesets {
		require.NoError(b, follower.Apply(changeset, l.hashes[first+1+int64(i)]))
	}
	require.NoError(b, errors.Join(follower.Checkpoint(), follower.Close()))
	replayed := float64(len(changesets) * *paymentsPerBlock)
	b.ReportMetric(float64((measure().cpu-before.cpu).Microseconds())/replayed, "replay-cpu-µs/payment")
	b.ReportMetric(float64(time.Since(began).Microseconds())/replayed, "replay-µs/payment")
}

// An access with no value is a read.
type access struct {
	store      types.StoreKey
	key, value []byte
}

// A ledger has the keys that a payment touches in Larkspur, with values of their sizes.
type ledger struct {
	*multistore.Store
	auth, bank, records, ibc types.StoreKey
	count                    uint64
	hashes                   map[int64][]byte
	accesses                 []access // of the next block
}

func newLedger(b *testing.B) *ledger {
	store, err := multistore.Open(b.TempDir(), multistore.Options{CheckpointInterval: interval})
	require.NoError(b, err)
	l := &ledger{
		Store: store, hashes: map[int64][]byte{},
		auth: types.NewKVStoreKey("auth"), bank: types.NewKVStoreKey("bank"), records: types.NewKVStoreKey("records"), ibc: types.NewKVStoreKey("ibc"),
	}
	b.Cleanup(func() {
		if l.Store != nil {
			require.NoError(b, l.Close())
		}
	})
	l.SetPruning(pruningtypes.NewCustomPruningOptions(100, 10))
	for _, key := range []types.StoreKey{l.auth, l.bank, l.records, l.ibc} {
		l.MountStoreWithDB(key, types.StoreTypeIAVL, nil)
	}
	require.NoError(b, l.LoadLatestVersion())
	require.NoError(b, multistore.Seed(store, l.auth, 2**accounts, func(i uint64) (_, _ []byte) {
		if i >= *accounts {
			return numberKey(i - *accounts), address(i - *accounts)
		}
		return address(i), account(i, 0)
	}))
	require.NoError(b, multistore.Seed(store, l.bank, 2**accounts, func(i uint64) (_, _ []byte) {
		if i >= *accounts {
			return holderKey(i - *accounts), []byte{}
		}
		return balanceKey(i), []byte("1000000000000")
	}))
	key, value := record(0, 0, 0)
	accountBytes := len(address(0)) + len(account(0, 0)) + len(balanceKey(0)) + 13 + len(numberKey(0)) + len(address(0)) + len(holderKey(0))
	l.count = uint64(max(0, *stateGB*1e9-float64(*accounts)*float64(accountBytes))) / uint64(len(key)+len(value))
	require.NoError(b, multistore.Seed(store, l.records, l.count, func(i uint64) (_, _ []byte) { return record(i, i/32, i/32) }))
	l.Commit()
	return l
}

func (l *ledger) Commit() {
	id := l.Store.Commit()
	l.hashes[id.Version] = id.Hash
}

func (l *ledger) pay(sender, recipient uint64) {
	l.count++
	from := address(sender)
	l.accesses = append(l.accesses, access{l.auth, from, nil}, access{l.auth, address(recipient), nil}, access{l.auth, from, account(sender, l.count)})
	l.accesses = append(l.accesses, access{l.auth, numberKey(sender), from})
	for _, party := range []uint64{sender, recipient} {
		l.accesses = append(l.accesses, access{l.bank, holderKey(party), []byte{}})
		key := balanceKey(party)
		l.accesses = append(l.accesses, access{l.bank, key, nil}, access{l.bank, key, base32.HexEncoding.AppendEncode(nil, noise(party+l.count, 8))[:13]})
	}
	if l.count%100 < *newcomers {
		opened := slices.Concat(address(l.count * 7_654_321 % *accounts)[:5], noise(^l.count, 16))
		l.accesses = append(l.accesses, access{l.auth, opened, account(l.count, 0)}, access{l.auth, numberKey(*accounts + l.count), opened},
			access{l.bank, slices.Concat(opened, []byte("\x14ulark")), []byte("100")}, access{l.bank, slices.Concat([]byte("\x03ulark\x00"), opened), []byte{}})
	}
	if *behind > 0 && l.count%20 == 0 {
		l.accesses = append(l.accesses, access{l.ibc, packetKey(l.count), noise(l.count, 32)})
	}
	key, value := record(l.count, sender, recipient)
	l.accesses = append(l.accesses, access{l.records, key, value[:120]}) // a payment's is shorter than the old ones
}

func packetKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("commitments/ports/transfer/channels/channel-0/sequences/"), number)
}

func record(number, sender, recipient uint64) (key, value []byte) {
	return binary.BigEndian.AppendUint64([]byte{1}, number), base32.StdEncoding.AppendEncode(append(account(sender, 0), address(recipient)...), noise(number, 224))
}

func noise(seed uint64, length int) []byte {
	b, random := make([]byte, 0, length), rand.NewPCG(seed, 3)
	for len(b) < length {
		b = binary.BigEndian.AppendUint64(b, random.Uint64())
	}
	return b
}

func address(i uint64) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{1}, uint32(i<<32 / *accounts)), noise(i, 16)...)
}

func balanceKey(i uint64) []byte { return append(address(i), "\x14ulark"...) }

// The SDK writes these two indexes again with each account and balance.
func numberKey(i uint64) []byte { return binary.BigEndian.AppendUint64([]byte("accountNumber"), i) }
func holderKey(i uint64) []byte { return append([]byte("\x03ulark\x00"), address(i)...) }

// account has a public key once it has signed.
func account(i, sequence uint64) []byte {
	b := base32.StdEncoding.AppendEncode([]byte("\n /cosmos.auth.v1beta1.BaseAccount\x12\x33\n-cosmos1"), noise(i, 24))
	if sequence > 0 {
		b = append(append(b, "\x12F\n\x1f/cosmos.crypto.secp256k1.PubKey\x12#\n!"...), noise(^i, 32)...)
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, i), sequence)
}

type usage struct {
	runtime.MemStats
	cpu, collecting time.Duration
}

func measure() (u usage) {
	var spent syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &spent)
	runtime.ReadMemStats(&u.MemStats)
	u.cpu = time.Duration(spent.Utime.Nano() + spent.Stime.Nano())
	collector := []metrics.Sample{{Name: "/cpu/classes/gc/total:cpu-seconds"}}
	metrics.Read(collector)
	u.collecting = time.Duration(collector[0].Value.Float64() * float64(time.Second))
	return u
}
