package archive

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (n *testNode) dial(other *testNode) {
	require.NoError(n.t, n.Switch().DialPeerWithAddress(must(other.NodeInfo().NetAddress())))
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
