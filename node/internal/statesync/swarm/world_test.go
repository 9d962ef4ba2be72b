package swarm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

const (
	testChain  = "test"
	testLeaves = 60_000
	interval   = 10
)

var testOptions = tree.Options{CheckpointInterval: interval, KeepRecent: 5}

// chain is a real store that makes blocks when told to, with a header for each.
type chain struct {
	heldFrom atomic.Int64 // the last height from which any member was asked to keep blocks

	t       testing.TB
	db      *tree.DB
	random  *rand.Rand
	silence time.Duration // if set, how long its servers bear with a client that stalls
	// rpcHasHeaders is false where a test is of what peers do with them.
	rpcHasHeaders bool

	mu      sync.Mutex
	headers []*cmttypes.Header // from height 1
}

func key(i int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }

func newChain(t testing.TB, blocks int) *chain {
	db, err := tree.Open(t.TempDir(), testOptions)
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	c := &chain{t: t, db: db, random: rand.New(rand.NewPCG(1, 2))}
	db.AddTree("empty")
	require.NoError(t, db.AddTree("records").Build(testLeaves, func(from, to int64, emit func(key, value []byte)) {
		for i := from; i < to; i++ {
			emit(key(i), tmhash.Sum(key(i)))
		}
	}))
	c.advance(blocks)
	return c
}

func (c *chain) advance(blocks int) {
	for range blocks {
		before := c.db.Latest()
		header := &cmttypes.Header{
			Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: testChain, Height: before.Version + 1,
			AppHash: before.AppHash(), ValidatorsHash: tmhash.Sum(nil), ProposerAddress: tmhash.SumTruncated(nil),
		}
		if parent := c.Header(before.Version); parent != nil {
			header.LastBlockID.Hash = parent.Hash()
		}
		require.NoError(c.t, c.db.Tree("records").Set(key(c.random.Int64N(testLeaves)), key(c.random.Int64())))
		_, err := c.db.Commit()
		require.NoError(c.t, err)
		if header.Height%interval == 0 {
			require.NoError(c.t, c.db.Checkpoint()) // which waits for the pruning too
		}
		c.mu.Lock()
		c.headers = append(c.headers, header)
		c.mu.Unlock()
	}
}

func (c *chain) Header(height int64) *cmttypes.Header {
	c.mu.Lock()
	defer c.mu.Unlock()
	if height < 1 || height > int64(len(c.headers)) {
		return nil
	}
	return c.headers[height-1]
}

func (c *chain) tip(context.Context) (*cmttypes.Header, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.headers[len(c.headers)-1], nil
}

func (c *chain) unverifiedHeaders(_ context.Context, top, count int64) (headers []*cmttypes.Header) {
	for i := int64(0); i < count && c.rpcHasHeaders; i++ {
		headers = append(headers, c.Header(top-i))
	}
	return headers
}

type host struct {
	*chain
	validating bool
}

func (h host) Validating() (bool, float64)             { return h.validating, 1e9 }
func (h host) Hold(_ string, _ netip.Addr, from int64) { h.heldFrom.Store(from) }
func (host) LastBlock() (int64, time.Time)             { return 0, time.Time{} }
func (host) Friend(netip.Addr) bool                    { return false }

// member is a server on a real port, and the folder of a node that may join.
type member struct {
	*Server
	chain    *chain
	address  string
	dir      string
	db       *tree.DB
	room     int64
	progress *swarmseam.Progress
	stranger bool // those who join have not listed it
	sawLie   atomic.Bool
	needs    swarmseam.Extensions
	listedAt func(p2p.ID, string) bool
	// meddle, if set, answers in place of the honest handler.
	meddle atomic.Pointer[meddler]
}

type meddler func(w http.ResponseWriter, r *http.Request, honest http.Handler)

func (c *chain) member(validating bool) *member {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	m := &member{Server: NewServer(testChain, host{c, validating}, time.Hour), chain: c, address: listener.Addr().String(), dir: c.t.TempDir(), room: 1e9, progress: &swarmseam.Progress{}}
	m.validating.Store(validating)
	m.silence = cmp.Or(c.silence, m.silence)
	honest := m.Handler()
	go m.Serve(c.t.Context(), listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the test
		if meddle := m.meddle.Load(); meddle != nil {
			(*meddle)(w, r, honest)
		} else {
			honest.ServeHTTP(w, r)
		}
	}))
	c.t.Cleanup(m.closeStore)
	return m
}

func (c *chain) validator(meddle meddler) *member {
	m := c.member(true)
	if m.Offer(c.db); meddle != nil {
		m.meddle.Store(&meddle)
	}
	return m
}

func (m *member) Open() (_ *tree.DB, err error) {
	if m.db == nil {
		m.db, err = tree.Open(m.dir, testOptions)
	}
	return m.db, err
}

func (m *member) Import() (*tree.Importer, error) {
	m.closeStore()
	return tree.OpenImporter(m.dir)
}

func (m *member) CheckSpace(bytes int64) error {
	if bytes > m.room {
		return swarmseam.ErrNoSpace
	}
	return nil
}

// Write takes the client's log.
func (m *member) Write(line []byte) (int, error) {
	m.sawLie.CompareAndSwap(false, bytes.Contains(line, []byte("A peer has lied")))
	return len(line), nil
}

func (m *member) closeStore() {
	if m.Offer(nil); m.db != nil {
		_ = m.db.Close()
		m.db = nil
	}
}

// join syncs as a node does, until it has a state, runs out of room, or ctx ends.
func (m *member) join(ctx context.Context, peers ...*member) (*Client, error) {
	var addresses, listed []string
	for _, peer := range peers {
		if peer != m {
			addresses = append(addresses, peer.address)
		}
		if peer != m && !peer.stranger {
			listed = append(listed, peer.address)
		}
	}
	m.closeStore()
	m.progress.Receive(-int(m.progress.Read().Received))
	m.progress.Report(0, 0, 0)
	client, err := NewClient(Config{Store: m, Server: m.Server, Search: swarmseam.Search{
		Chain: testChain, Peers: func() []string { return slices.Clone(addresses) }, Listed: func() []string { return listed }, Tip: m.chain.tip,
		Header:   func(_ context.Context, height int64) (*cmttypes.Header, error) { return m.chain.Header(height), nil },
		Progress: m.progress, Log: log.NewTMLogger(m), Extensions: m.needs,
		UnverifiedHeaders: m.chain.unverifiedHeaders, ListedAt: m.listedAt,
	}})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for len(client.peers.usable()) < len(addresses) && wait.Sleep(ctx, 5*time.Millisecond) {
		continue
	}
	for ; ctx.Err() == nil; wait.Sleep(ctx, 20*time.Millisecond) {
		if _, err = client.Sync(ctx); err == nil || err == swarmseam.ErrNoSpace { //nolint:errorlint // it is our own
			return client, err
		}
	}
	return client, fmt.Errorf("%w, after: %w", ctx.Err(), err)
}

// requireAtTip reads every key, since no hash covers the ways to them.
func (m *member) requireAtTip() {
	t, want := m.chain.t, m.chain.db.Latest().Version-headersAhead
	require.Equal(t, want, m.db.Latest().Version)
	truth, err := m.chain.db.View(want)
	require.NoError(t, err)
	require.Equal(t, truth.Manifest(), m.db.Latest())
	for i := range int64(testLeaves) {
		got, _ := m.db.Tree("records").Get(key(i))
		if value, _ := truth.Tree("records").Get(key(i)); value == nil || !slices.Equal(value, got) {
			t.Fatalf("record %d is %X, and should be %X", i, got, value)
		}
	}
}
