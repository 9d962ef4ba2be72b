package comet_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abciclient "github.com/cometbft/cometbft/abci/client"
	"github.com/cometbft/cometbft/abci/example/kvstore"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// syncer is block sync by itself, from genesis. The test plays its one peer.
type syncer struct {
	p2p.BaseReactor // in the place of consensus
	sm.EmptyEvidencePool

	t       *testing.T
	source  chain
	reactor *comet.BlockSyncReactor
	blocks  *store.BlockStore

	verifying func()
	left      atomic.Bool
}

type supplier struct{ p2p.Peer }

func (supplier) ID() p2p.ID { return "supplier" }

func (s *syncer) SwitchToConsensus(sm.State, bool) { s.left.Store(true) }

func (s *syncer) CheckEvidence(cmttypes.EvidenceList) error {
	s.verifying()
	return nil
}

func syncing(t *testing.T, test func(*testing.T, *syncer)) {
	source := build(t)
	source.runTo(t, 10)
	state, err := sm.MakeGenesisState(source.GenesisDoc())
	require.NoError(t, err)
	first := source.BlockStore().LoadBlock(1)
	state.AppHash, state.LastResultsHash, state.Version.Consensus = first.AppHash, first.LastResultsHash, first.Version
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		s := &syncer{t: t, source: source, blocks: store.NewBlockStore(dbm.NewMemDB()), verifying: func() {}}
		states := sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})
		require.NoError(t, states.Save(state))
		app := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, kvstore.NewInMemoryApplication()), proxy.NopMetrics())
		executor := sm.NewBlockExecutor(states, log.NewNopLogger(), app, &mempool.NopMempool{}, s, s.blocks)
		s.reactor = comet.NewBlockSync(state, executor, s.blocks, true, comet.NopBlockSyncMetrics(), 0)
		require.NoError(t, comet.SteadyBlockSync(s.reactor))
		network := p2p.NewSwitch(cmtconfig.TestP2PConfig(), nil)
		network.AddReactor("BLOCKSYNC", s.reactor)
		network.AddReactor("CONSENSUS", s)
		require.NoError(t, s.reactor.Start())
		defer func() {
			require.NoError(t, s.reactor.Stop())
			time.Sleep(time.Minute) // its requesters sleep between looks
		}()
		time.Sleep(5 * time.Second) // it first waits for peers
		test(t, s)
	})
}

// supply claims to be far ahead, and sends some blocks.
func (s *syncer) supply(from, to int64) {
	s.reactor.Receive(p2p.Envelope{Src: supplier{}, Message: &blocksyncproto.StatusResponse{Base: 1, Height: 1000}})
	time.Sleep(100 * time.Millisecond)
	for height := from; height <= to; height++ {
		block, err := s.source.BlockStore().LoadBlock(height).ToProto()
		require.NoError(s.t, err)
		s.reactor.Receive(p2p.Envelope{Src: supplier{}, Message: &blocksyncproto.BlockResponse{Block: block}})
	}
	time.Sleep(100 * time.Millisecond)
}

// Package catchup ends block sync by what it tells it of peers' heights, so nothing else may.
func TestBlockSyncLastsUntilNoPeerIsAhead(t *testing.T) {
	for _, supplied := range []int64{0, 8} {
		syncing(t, func(t *testing.T, s *syncer) {
			s.supply(1, supplied+1)
			require.Equal(t, supplied, s.blocks.Height())
			for range 100 {
				s.reactor.RemovePeer(supplier{}, nil)
				s.supply(1, 0)
				time.Sleep(time.Second)
			}
			require.False(t, s.left.Load())

			s.reactor.RemovePeer(supplier{}, nil)
			s.reactor.Receive(p2p.Envelope{Src: supplier{}, Message: &blocksyncproto.StatusResponse{}})
			time.Sleep(2 * time.Second)
			require.True(t, s.left.Load())
		})
	}
}

func TestBlockSyncOutlivesAPeerThatLeavesWhileItsBlockIsVerified(t *testing.T) {
	syncing(t, func(t *testing.T, s *syncer) {
		s.verifying = func() {
			s.reactor.RemovePeer(supplier{}, nil)
			time.Sleep(time.Millisecond)
		}
		for height := int64(1); height <= 3; height++ {
			s.supply(height, height+1)
			require.Equal(t, height, s.blocks.Height())
		}
	})
}
