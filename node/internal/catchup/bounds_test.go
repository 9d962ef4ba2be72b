package catchup

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/testing/testswitch"
)

// crowd is a message with so many items of a size at a path.
func crowd(items, size int, path ...protowire.Number) []byte {
	message := make([]byte, size)
	for _, field := range slices.Backward(path) {
		message = bytes.Repeat(protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), message), items)
		items = 1
	}
	return message
}

var listsOfABlock = map[string][]protowire.Number{
	"transactions": {3, 1, 2, 1}, "the last commit": {3, 1, 4, 4}, "the extended commit": {3, 2, 4},
	"evidence": {3, 1, 3, 1}, "a conflicting commit": {3, 1, 3, 1, 2, 1, 1, 2, 4}, "its validators": {3, 1, 3, 1, 2, 1, 2, 1}, "attackers": {3, 1, 3, 1, 2, 3},
}

func TestEveryListOfABlockIsCountedBeforeItIsDecoded(t *testing.T) {
	r, _ := emptyNode()
	filter := func(listed bool, message []byte) error {
		peer := mock.NewPeer(nil)
		r.peers[peer] = &peerState{probe: probe{open: 9}, report: Report{Listed: listed}}
		return r.FilterMsgBytes(comet.BlockSyncChannel, peer, message)
	}
	for name, path := range listsOfABlock {
		empty := crowd(500_000, 0, path...)
		assert.Error(t, filter(false, empty), name)
		assert.Equal(t, name == "transactions", filter(true, empty) == nil, name)
		assert.NoError(t, filter(false, crowd(10_000, 0, path...)), name)
	}
	assert.NoError(t, filter(false, crowd(200_000, 100, listsOfABlock["transactions"]...)), "a full block of short transactions")
}

// receiver is a reactor's way in, and nothing more.
type receiver struct {
	p2p.BaseReactor
	limits *Reactor
	heard  chan bool
}

func (r *receiver) GetChannels() []*p2p.ChannelDescriptor { return r.limits.GetChannels() }
func (r *receiver) InitPeer(peer p2p.Peer) p2p.Peer       { return r.limits.InitPeer(peer) }
func (r *receiver) Receive(p2p.Envelope)                  { r.heard <- true }
func (r *receiver) RemovePeer(p2p.Peer, any)              { r.heard <- false }

func TestOnlyAConfiguredPeerMaySendMoreThanTheChainsBlocksHold(t *testing.T) {
	settings := config.DefaultP2PConfig()
	settings.AllowDuplicateIP, settings.SendRate, settings.RecvRate = true, 1<<32, 1<<32
	for _, listed := range []bool{false, true} {
		heard := make(chan bool, 9)
		switches := p2p.MakeConnectedSwitches(settings, 2, func(_ int, sw *p2p.Switch) *p2p.Switch {
			r := &receiver{heard: heard}
			r.limits, _ = emptyNode()
			r.limits.listed, r.limits.states = func(p2p.ID) bool { return listed }, comet.NewStateStore(dbm.NewMemDB(), comet.StateStoreOptions{})
			r.BaseReactor = *p2p.NewBaseReactor("receiver", r)
			sw.AddReactor("receiver", r)
			return sw
		}, testswitch.Connect)
		for _, sw := range switches {
			t.Cleanup(func() { _ = sw.Stop() })
		}
		block := &blocksyncproto.BlockResponse{Block: &cmtproto.Block{Data: cmtproto.Data{Txs: [][]byte{make([]byte, 32<<20)}}}}
		require.True(t, comet.Peers(switches[0])[0].Send(p2p.Envelope{ChannelID: comet.BlockSyncChannel, Message: block}))
		select {
		case whole := <-heard:
			require.Equal(t, listed, whole)
		case <-time.After(2 * time.Minute):
			t.Fatal("the block neither came nor was refused")
		}
	}
}

func FuzzABlockThatIsLetInDecodesInBoundedMemory(f *testing.F) {
	for _, path := range listsOfABlock {
		f.Add(crowd(1000, 0, path[2:]...), uint8(255))
		f.Add(crowd(1000, 0, path[2:]...), uint8(2))
	}
	f.Fuzz(func(t *testing.T, part []byte, times uint8) {
		message := bytes.Repeat(part, 4*int(times))
		for _, field := range []protowire.Number{1, 3} { // as a block, in a response
			message = protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), message)
		}
		if checkLists(message, false) != nil {
			return
		}
		var before, after runtime.MemStats
		var decoded blocksyncproto.Message
		runtime.GC()
		runtime.ReadMemStats(&before)
		_ = decoded.Unmarshal(message)
		runtime.GC()
		runtime.ReadMemStats(&after)
		require.Less(t, int(after.HeapAlloc)-int(before.HeapAlloc), 32<<20+4*len(message))
		runtime.KeepAlive(&decoded)
	})
}
