package load

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"changeover/audit/record"
	"changeover/rehearsal/internal/testnet"
)

// running is a load of two shards, most of it from one account.
type running struct {
	t        *testing.T
	dir      string
	progress []string
	shards   errgroup.Group
}

func startLoad(t *testing.T, network *testnet.Network) *running {
	r := &running{t: t, dir: t.TempDir()}
	for shard, name := range []string{"load0", "load1"} {
		cfg := Config{
			Name: name, RecordDir: r.dir, StopFile: filepath.Join(r.dir, "stop"), ProgressFile: filepath.Join(r.dir, name),
			Seed: testnet.Seed, Shard: shard, Shards: 2, Accounts: testnet.Accounts, Records: testnet.Records,
			Chain: Chain{ID: testnet.ChainID, RPC: network.Gateway, Denom: testnet.Denom, GasPrice: 0.01},
			Rate:  40, Skew: 2, Cold: 0.1,
		}
		r.progress = append(r.progress, cfg.ProgressFile)
		r.shards.Go(func() error { return Run(t.Context(), cfg) })
	}
	return r
}

func (r *running) awaitSaved(more int64) {
	want := ReadProgress(r.progress...).Saved + more
	testnet.Await(r.t, "payments to be saved", func() bool { return ReadProgress(r.progress...).Saved >= want })
}

// finish checks that the record shows every payment saved once, and none refused.
func (r *running) finish() (attempts []record.Entry) {
	require.NoError(r.t, os.WriteFile(filepath.Join(r.dir, "stop"), nil, 0o600))
	require.NoError(r.t, r.shards.Wait())
	pending, offered := map[record.Hash]bool{}, 0
	for _, entry := range testnet.Entries(r.t, r.dir) {
		switch {
		case entry.Tx != nil:
			pending[record.HashOf(entry.Tx.Bytes)] = true
			offered++
		case entry.Attempt != nil:
			require.NotEqual(r.t, record.Refused, entry.Attempt.Reply, entry.Attempt.Log)
			attempts = append(attempts, entry)
		case entry.Saved != nil:
			require.Zero(r.t, entry.Saved.Code)
			require.True(r.t, pending[entry.Saved.Tx])
			delete(pending, entry.Saved.Tx)
		}
	}
	require.Empty(r.t, pending)
	require.EqualValues(r.t, offered, ReadProgress(r.progress...).Offered)
	return attempts
}

func TestNoPaymentIsRefusedOrLostAsEachNodeIsCutOff(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Nodes: 3})
	load := startLoad(t, network)
	for _, node := range network.Nodes {
		load.awaitSaved(40)
		heal := network.Wire.Partition(node.Name)
		load.awaitSaved(60)
		heal()
	}
	var unanswered int
	for _, entry := range load.finish() {
		if entry.Attempt.Reply == record.NoReply {
			unanswered++
		}
	}
	require.Positive(t, unanswered, "the partitions never bit")
}

func TestPaymentsThatANodeKeepsToItselfReachAValidator(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Nodes: 2, NoTxGossip: true})
	heal := network.Wire.Partition("node1")
	load := startLoad(t, network)
	testnet.Await(t, "the follower to accept payments", func() bool {
		for _, entry := range testnet.Entries(t, load.dir) {
			if entry.Attempt != nil && entry.Attempt.Reply == record.Accepted && entry.Node == "node0" {
				return true
			}
		}
		return false
	})
	heal()
	load.awaitSaved(60)
	load.finish()
}
