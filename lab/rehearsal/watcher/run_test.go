package watcher

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/testnet"
)

func start(t *testing.T, network *testnet.Network, trustingPeriod time.Duration) (followed func() []*record.Followed, stop func()) {
	cfg := Config{
		Name: "watcher0", RecordDir: t.TempDir(), ChainID: testnet.ChainID, RPC: network.Gateway,
		TrustingPeriod: trustingPeriod, TrustLevel: "1/3", MaxSleep: 300 * time.Millisecond,
	}
	followed = func() (all []*record.Followed) {
		for _, entry := range testnet.Entries(t, cfg.RecordDir) {
			all = append(all, entry.Followed)
		}
		return all
	}
	return followed, testnet.Go(t, func(ctx context.Context) error { return Run(ctx, cfg) })
}

func TestAWatcherFollowsTheChainAndWakesOnceMoreWhenStopped(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Options{Nodes: 1})
	followed, stop := start(t, network, time.Hour)
	testnet.Await(t, "some wakings", func() bool { return len(followed()) > 3 })
	tip := network.Height()
	stop()
	all := followed()
	require.GreaterOrEqual(t, all[len(all)-1].Height, tip)
	for _, f := range all {
		if f.Error == "" {
			require.Equal(t, network.Hash(f.Height), f.Hash)
		}
	}
}

func TestAWatcherWhoseTrustHasExpiredSaysSo(t *testing.T) {
	t.Parallel()
	followed, stop := start(t, testnet.Start(t, testnet.Options{Nodes: 1}), time.Nanosecond)
	defer stop()
	testnet.Await(t, "a refusal", func() bool {
		all := followed()
		return len(all) > 1 && all[len(all)-1].Error != ""
	})
	all := followed()
	require.Contains(t, all[len(all)-1].Error, "expired")
}
