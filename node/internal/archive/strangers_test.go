package archive

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
)

// dial connects to a peer without listing it. CometBFT hangs up on an honest peer whose block comes just after
// block sync has ended, and PEX would dial it again. So does this, but after no other hang-up.
func (n *testNode) dial(other *testNode) {
	from, address := n.Switch(), must(other.NodeInfo().NetAddress())
	require.NoError(n.t, from.DialPeerWithAddress(address))
	var redialling sync.WaitGroup
	n.t.Cleanup(redialling.Wait)
	redialling.Go(func() {
		due := false
		for ctx := n.t.Context(); wait.Sleep(ctx, time.Second); {
			if due || n.dropped.take(other.nodeKey.ID()) || other.dropped.take(n.nodeKey.ID()) {
				due = from.DialPeerWithAddress(address) != nil
			}
		}
	})
}

// droppedByBlockSync holds the IDs of such peers.
type droppedByBlockSync struct{ ids sync.Map }

func (d *droppedByBlockSync) take(id p2p.ID) bool {
	_, dropped := d.ids.LoadAndDelete(id)
	return dropped
}

// hangUpWatcher is a reactor only so that it is told why each peer goes.
type hangUpWatcher struct {
	p2p.BaseReactor
	dropped *droppedByBlockSync
}

func watchHangUps(dropped *droppedByBlockSync) p2p.Reactor {
	w := &hangUpWatcher{dropped: dropped}
	w.BaseReactor = *p2p.NewBaseReactor("HangUps", w)
	return w
}

var blockSyncsReasons = regexp.MustCompile("unsolicited BlockResponse|^error with peer")

func (w *hangUpWatcher) RemovePeer(peer p2p.Peer, reason any) {
	if blockSyncsReasons.MatchString(fmt.Sprint(reason)) {
		w.dropped.ids.Store(peer.ID(), nil)
	}
}

// stranger returns a node with a whole archive, which from then on edits what it serves.
func (n *testNode) stranger(tamper func(*Response)) *testNode {
	stranger := n.snapshot()
	stranger.tamper = tamper
	return stranger.start(n).complete()
}

func TestAStrangerWhoNeverAnswersIsNotGivenWork(t *testing.T) {
	source := newChain(t, time.Hour)
	source.start().submit([]byte("send 1"))
	var tried, reliedOn atomic.Int64
	silent := source.stranger(func(r *Response) {
		if tried.Add(1); len(r.Blocks) > 1 || len(r.Emissions) > 0 {
			reliedOn.Add(1)
		}
		r.ID = 0
	})
	joiner := source.snapshot().start()
	silent.dial(joiner)
	eventually(t, "a second request", func() bool { return tried.Load() > 1 })
	source.dial(joiner) // which is a stranger too
	joiner.complete()
	require.Zero(t, reliedOn.Load())
}

func TestAStrangersWordDoesNotShowThatNobodyHasAPacket(t *testing.T) {
	source := newChain(t, time.Hour)
	source.start().submit([]byte("send 1"))
	var refusals atomic.Int64
	withholder := source.stranger(func(r *Response) {
		if len(r.Emissions) > 0 {
			r.Emissions = nil
			refusals.Add(1)
		}
	})
	joiner := source.snapshot()
	joiner.config.Patience = time.Millisecond
	withholder.dial(joiner.start())
	eventually(t, "several refusals", func() bool { return refusals.Load() > 3 || joiner.archive.Complete() })
	require.False(t, joiner.archive.Complete())
	source.dial(joiner)
	require.Len(t, joiner.complete().findTxs(testPacket(false, 1)), 1)
}

func TestAPeerMaySendOneLargeResponseForEachRequest(t *testing.T) {
	r, connection := &reactor{}, mock.NewPeer(nil)
	asked := newPeer(connection, false)
	connection.Set(peerKey, asked)
	response := &Message{Response: &Response{ID: 1, Emissions: []Emission{{Tx: &ProvenTx{Bytes: make([]byte, 2*maxRequest)}}}}}
	encoded := must(response.Marshal())

	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := asked.ask(impatient, Request{})
	require.ErrorIs(t, err, errNoAnswer)
	require.NoError(t, r.FilterMsgBytes(Channel, connection, encoded), "an honest peer may be late")
	require.Error(t, r.FilterMsgBytes(Channel, connection, encoded))
}

func TestAStrangerWhoIsAFewBlocksBehindIsStillAskedForPackets(t *testing.T) {
	const lag = 10
	source := newChain(t, time.Hour)
	var withholding atomic.Bool
	source.tamper = func(r *Response) {
		if withholding.Load() {
			r.Emissions = nil
		}
	}
	source.start().reach(source.submit([]byte("send 1")) + 2*lag)
	behind := source.snapshot()
	var joiner atomic.Pointer[testNode]
	behind.tamper = func(r *Response) {
		if asking := joiner.Load(); asking != nil && len(r.Blocks) > 0 && r.Blocks[0].Header.Height > asking.height()-lag {
			r.Blocks, r.Sets = nil, nil
		}
	}
	behind.start(source).complete()
	withholding.Store(true)

	joiner.Store(source.snapshot().start(source))
	joiner.Load().reach(source.height() + 1)
	eventually(t, "every block", func() bool { return joiner.Load().archive.Extent().BlocksComplete })
	source.stop() // so that the lag is the same however busy the machine is
	joiner.Load().dial(behind)
	require.Len(t, joiner.Load().complete().findTxs(testPacket(false, 1)), 1)
}
