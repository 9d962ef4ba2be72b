package load

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/internal/testnet"
)

// running is a load of two shards, most of it from one account.
type running struct {
	t        *testing.T
	dir      string
	progress []string
	shards   errgroup.Group
}

func startLoad(t *testing.T, network *testnet.Network, changes ...func(*Config)) *running {
	r := &running{t: t, dir: t.TempDir()}
	for shard, name := range []string{"load0", "load1"} {
		cfg := Config{
			Name: name, RecordDir: r.dir, StopFile: filepath.Join(r.dir, "stop"), ProgressFile: filepath.Join(r.dir, name),
			Seed: testnet.Seed, Shard: shard, Shards: 2, Accounts: testnet.Accounts, Records: testnet.Records,
			Chain: Chain{ID: testnet.ChainID, RPC: network.Gateway, Prefix: "cosmos", Denom: testnet.Denom, FeeDenom: testnet.Denom, GasPrice: 0.01},
			Rate:  40, Skew: 2, Cold: 0.1,
		}
		cfg.Expected, cfg.Chain.Nodes = time.Second, map[string]string{}
		for _, node := range network.Nodes {
			cfg.Chain.Nodes[node.Name] = node.RPC
		}
		for _, change := range changes {
			change(&cfg)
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

// finish checks that the record shows every ordinary wallet's payment saved once, and returns the attempts by reply.
func (r *running) finish() map[record.Reply][]record.Attempt {
	attempts := map[record.Reply][]record.Attempt{}
	require.NoError(r.t, os.WriteFile(filepath.Join(r.dir, "stop"), nil, 0o600))
	require.NoError(r.t, r.shards.Wait())
	pending, offered := map[record.Hash]bool{}, 0
	first, fixed := map[record.Hash]record.Hash{}, map[record.Hash]bool{}
	for _, entry := range testnet.Entries(r.t, r.dir) {
		switch {
		case entry.Tx != nil && entry.Tx.Fixed:
			fixed[record.HashOf(entry.Tx.Bytes)] = true
		case entry.Tx != nil && entry.Tx.Replaces != record.Hash{}:
			first[record.HashOf(entry.Tx.Bytes)] = entry.Tx.Replaces
		case entry.Tx != nil:
			pending[record.HashOf(entry.Tx.Bytes)] = true
			offered++
		case entry.Attempt != nil:
			attempts[entry.Attempt.Reply] = append(attempts[entry.Attempt.Reply], *entry.Attempt)
		case entry.Saved != nil && !fixed[entry.Saved.Tx]:
			payment := cmp.Or(first[entry.Saved.Tx], entry.Saved.Tx)
			require.Zero(r.t, entry.Saved.Code)
			require.True(r.t, pending[payment])
			delete(pending, payment)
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
	attempts := load.finish()
	require.Empty(t, attempts[record.Refused])
	require.Empty(t, attempts[record.RefusedFinal])
	require.NotEmpty(t, attempts[record.NoReply], "the partitions never bit")
}

func TestPaymentsThatANodeKeepsToItselfReachAValidator(t *testing.T) {
	network := testnet.Start(t, testnet.Options{Nodes: 2, NoTxGossip: true})
	heal := network.Wire.Partition("peer1")
	load := startLoad(t, network)
	testnet.Await(t, "the follower to accept payments", func() bool {
		for _, entry := range testnet.Entries(t, load.dir) {
			if entry.Attempt != nil && entry.Attempt.Reply == record.Accepted && entry.Node == "peer0" {
				return true
			}
		}
		return false
	})
	heal()
	load.awaitSaved(60)
	attempts := load.finish()
	require.Empty(t, attempts[record.Refused])
	require.Empty(t, attempts[record.RefusedFinal])
}

// shuffler proposes every third block backwards.
type shuffler struct{ abci.Application }

func (s shuffler) PrepareProposal(ctx context.Context, request *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if request.Height%3 == 0 {
		slices.Reverse(request.Txs)
	}
	return s.Application.PrepareProposal(ctx, request)
}

func TestAPaymentThatABlockHasOutOfTurnIsSentAgain(t *testing.T) {
	shuffle := func(app abci.Application) abci.Application { return shuffler{app} }
	load := startLoad(t, testnet.Start(t, testnet.Options{Nodes: 1, WrapApp: shuffle}))
	testnet.Await(t, "a refusal", func() bool { return ReadProgress(load.progress...).Refused > 0 })
	load.awaitSaved(40)
	require.NotEmpty(t, load.finish()[record.Refused])
}

// unevenRoad leads to a node, and holds up every third request for long enough that the next overtakes it.
func unevenRoad(t *testing.T, node string) (address string) {
	var requests atomic.Int64
	onward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	road := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1)%3 == 0 {
			time.Sleep(4 * overlapAfter)
		}
		onward.ServeHTTP(w, r)
	}))
	t.Cleanup(road.Close)
	return road.Listener.Addr().String()
}

// The node is stock, so saying that it takes any order shows what overtaking would cost.
func TestPaymentsOvertakeEachOtherOnlyOnTheWayToANodeThatTakesAnyOrder(t *testing.T) {
	for anyOrder, overtakes := range map[string]bool{"peer0": true, "another": false} {
		t.Run(anyOrder, func(t *testing.T) {
			network := testnet.Start(t, testnet.Options{Nodes: 1})
			road := unevenRoad(t, network.Nodes[0].RPC)
			load := startLoad(t, network, func(cfg *Config) { cfg.Chain.Nodes["peer0"], cfg.Chain.AnyOrder = road, []string{anyOrder} })
			load.awaitSaved(100)
			attempts := load.finish()
			require.Equal(t, overtakes, len(attempts[record.Refused])+len(attempts[record.RefusedFinal]) > 0)
		})
	}
}
