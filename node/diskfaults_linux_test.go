package node_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"example.org/changeover/internal/larkspur/larkspurtest"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/node"
)

// serial is what differs between files of one kind.
var serial = regexp.MustCompile(`[0-9A-Fa-f]{16,}|\d+`)

// faults fails one call at a time, and each kind of file once.
type faults struct {
	calls []uint32

	mutex  sync.Mutex
	armed  bool
	failed []string
}

func (f *faults) fails(name string, call uint32) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	kind := serial.ReplaceAllString(name, "N")
	if !f.armed || !slices.Contains(f.calls, call) || slices.Contains(f.failed, kind) {
		return false
	}
	f.armed, f.failed = false, append(f.failed, kind)
	return true
}

// during returns the kind of file that has failed meanwhile, if any.
func (f *faults) during(work func()) (kind string) {
	f.mutex.Lock()
	f.armed = true
	f.mutex.Unlock()
	work()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.armed {
		f.armed = false
		return ""
	}
	return f.failed[len(f.failed)-1]
}

func TestOneFailedCallOnAnyFileCostsARunningNodeOnlyTime(t *testing.T) { failEachCall(t, false) }

// The chain needs the node's vote. The node may restart, or exit and be started again, but never stand still, answer wrongly or lose a block.
func failEachCall(t *testing.T, starting bool) {
	t.Parallel()
	for name, calls := range map[string][]uint32{
		"read": {unix.SYS_READ, unix.SYS_PREAD64}, "write": {unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_FTRUNCATE}, "sync": {unix.SYS_FSYNC, unix.SYS_FDATASYNC},
	} {
		for _, store := range []node.StoreKind{node.ChunkedStore, node.StockStore} {
			t.Run(fmt.Sprint(name, " ", store), func(t *testing.T) { failEachFile(t, &faults{calls: calls}, store, starting) })
		}
	}
}

func failEachFile(t *testing.T, faults *faults, store node.StoreKind, starting bool) {
	nodes := newNetwork(t, 2, 0)
	witness, victim := nodes[0], nodes[1]
	victim.useStore(store)
	require.NoError(t, os.WriteFile(victim.path(watchReads), nil, 0o600))
	newVolatileDisk(victim).failCalls(faults.fails)
	t.Cleanup(func() { faults.during(func() {}); t.Log("failed in turn:", faults.failed) })
	start(nodes...)
	victim.awaitReady(snapshotEvery + 2)

	var paid cmttypes.Txs
	supervised := func(what string, done func() bool) {
		require.Eventually(t, func() bool {
			if len(victim.exited) > 0 {
				victim.kill()
				start(victim)
			}
			return done()
		}, patience, patience/5000, "it never came to "+what)
	}
	round := func() {
		if starting {
			victim.kill()
			start(victim)
		}
		tx := cmttypes.Tx(larkspurtest.Tx(t, people, 1, uint64(len(paid)), &records.MsgPay{Sender: people.Address(1).String(), Recipient: people.Address(0).String(), Amount: ulark(1)[0]}))
		paid = append(paid, tx)
		saved := func() bool { _, err := witness.Tx(t.Context(), tx.Hash(), false); return err == nil }
		supervised("accept a payment", func() bool {
			res, err := victim.BroadcastTxSync(t.Context(), tx)
			return err == nil && res.Code == 0 || saved()
		})
		supervised("have it committed", saved)
		goal := witness.status().Height + 2
		if !starting {
			goal += snapshotEvery
		}
		supervised("go on", func() bool { now := victim.status(); return now.Stage == nodestatus.Ready && now.Height >= goal })
		for _, tx := range []cmttypes.Tx{paid[0], tx} {
			want := witness.awaitResult(tx)
			got := want
			supervised("find a payment", func() bool {
				var err error
				got, err = victim.Tx(t.Context(), tx.Hash(), false)
				return err == nil || strings.Contains(err.Error(), "not found")
			})
			require.Equal(t, want, got)
		}
	}
	for quiet := 0; quiet < 2; quiet++ { // the second round is for a failure that came at the end of one
		if faults.during(round) != "" {
			quiet = -1
		}
	}
	require.Empty(t, victim.logLines("data is damaged", "state is wrong"))
	_, err := victim.Block(t.Context(), new(int64(1)))
	require.NoError(t, err)
}

func TestOneFailedSyncInBlockSyncCostsANodeOnTheChunkedStoreOnlyTime(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	if knownbug.Open(t, "B176", "(?s)exited before it came to catch up.*panic: commit: sync .*input/output error") {
		return
	}
	const behind, failing = 50, 5
	validator, victim := nodes[0], nodes[1]
	victim.useStore(node.ChunkedStore)
	var syncs atomic.Int64
	newVolatileDisk(victim).failCalls(func(name string, call uint32) bool {
		isSync := call == unix.SYS_FSYNC || call == unix.SYS_FDATASYNC
		return isSync && strings.HasPrefix(name, "data/chunked.db/log-") && syncs.Add(1) == failing
	})
	start(validator)
	validator.awaitReady(behind)

	start(victim)
	victim.await("catch up", func() bool {
		now := victim.status()
		return syncs.Load() > failing && now.Stage == nodestatus.Ready && now.Height >= behind
	})
}
