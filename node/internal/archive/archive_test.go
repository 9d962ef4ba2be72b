package archive

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/light"
	lighthttp "github.com/cometbft/cometbft/light/provider/http"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// lightBlock asks the node as a light client would.
func (n *testNode) lightBlock(height int64) *cmt.LightBlock {
	n.t.Helper()
	block, err := lighthttp.NewWithClient(testChainID, n.rpc).LightBlock(n.t.Context(), height)
	require.NoError(n.t, err, "height %d", height)
	return block
}

// answers returns all that the node says about each height, from the first to last.
func (n *testNode) answers(last int64) []string {
	n.reach(last + 1)
	ctx := n.t.Context()
	var answers []string
	for height := int64(1); height <= last; height++ {
		answers = append(answers, fmt.Sprintf("%s %s %s %s",
			must(cmtjson.Marshal(must(n.rpc.Commit(ctx, &height)))),
			must(cmtjson.Marshal(must(n.rpc.Header(ctx, &height)))),
			must(cmtjson.Marshal(must(n.rpc.Validators(ctx, &height, nil, nil)))),
			must(n.rpc.BlockchainInfo(ctx, height, height)).BlockMetas[0].BlockID))
	}
	return answers
}

func TestAJoinerAnswersAsTheOldSetDidAfterItHasGone(t *testing.T) {
	old := newChain(t, time.Hour).start()
	want := old.answers(2*maxBlocks + 10)
	old.prune()
	require.Equal(t, want, old.answers(int64(len(want))), "pruning changed an answer")

	joiner := old.snapshot().start(old).complete()
	handoff := old.handOver(joiner)
	old.stop()
	joiner.prune()
	require.Equal(t, want, joiner.answers(int64(len(want))))
	_, err := joiner.rpc.Block(t.Context(), &handoff)
	require.ErrorContains(t, err, "not available", "the block itself is gone")

	skip := func(from, to int64) error {
		trusted, next := joiner.lightBlock(from), joiner.lightBlock(to)
		return light.Verify(trusted.SignedHeader, joiner.lightBlock(from+1).ValidatorSet, next.SignedHeader, next.ValidatorSet,
			time.Hour, time.Now(), time.Minute, light.DefaultTrustLevel)
	}
	require.Error(t, skip(1, joiner.height()))
	require.NoError(t, skip(1, handoff))
	require.NoError(t, skip(handoff, joiner.height()))
}

func TestOnlyHandoffsOutliveTheWindow(t *testing.T) {
	old := newChain(t, 500*time.Millisecond).start()
	old.submit([]byte("send 1"))
	old.submit(deliveryTx(testPacket(true, 1)))
	heir := old.snapshot()
	heir.config.Patience = time.Millisecond
	handoff := old.handOver(heir.start(old).complete())
	old.stop()
	heir.prune()
	eventually(t, "expiry", func() bool { return heir.archive.Extent().Lowest > handoff+10 })

	late := heir.snapshot()
	late.config.Patience = 200 * time.Millisecond
	for _, node := range []*testNode{heir, late.start(heir).complete()} {
		block, successors := node.lightBlock(handoff), must(node.rpc.Validators(t.Context(), new(handoff+1), nil, nil))
		require.EqualValues(t, block.NextValidatorsHash, cmt.NewValidatorSet(successors.Validators).Hash())
		_, err := node.rpc.Commit(t.Context(), new(handoff-1))
		require.ErrorContains(t, err, "not available")
		require.Len(t, node.findTxs(testPacket(false, 1)), 1, "an uncleared send never expires")
		require.False(t, must(node.archive.store.holdsPacket(testPacket(true, 1).ID)))
	}
}

// So it is after a restart from an export, for a node that does not believe what its genesis file says of the first height.
func TestAJoinerFetchesAHandoffFromBeforeItsFirstHeader(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.reach(3)
	heir := old.snapshot().start(old).complete()
	handoff := old.handOver(heir)
	old.stop()
	heir.reach(handoff + 5)

	late := heir.snapshot()
	late.config.Since, late.config.HandoffCopies = handoff+3, t.TempDir()
	late.start(heir).complete()
	eventually(t, "the handoff header", func() bool {
		_, err := late.rpc.Commit(t.Context(), &handoff)
		return err == nil
	})
}

func TestNoBlockIsMissedAcrossACrash(t *testing.T) {
	node := newChain(t, time.Hour).start()
	node.reach(5)
	for range 3 {
		node.app.failCommit.Store(true)
		eventually(t, "a crash between executing and committing", func() bool { return !node.app.failCommit.Load() })
		node.stop()
		node.start().reach(node.height() + 3)
		require.Equal(t, Extent{Lowest: 1, BlocksComplete: true, PacketsComplete: true, PrioritiesDerived: true, DeliveriesFetched: true}, node.archive.Extent().withoutTip())
	}
	want := node.answers(node.height())
	node.prune()
	require.Equal(t, want, node.answers(int64(len(want))))
}

func (e Extent) withoutTip() Extent {
	e.Executed = 0
	return e
}

func TestANodeThatBeginsToArchiveUsesItsOwnBlocks(t *testing.T) {
	node := newChain(t, time.Hour)
	node.off = true
	want := node.start().answers(maxBlocks + 10)
	node.stop()
	node.off = false
	node.start().complete().prune()
	require.Equal(t, want, node.answers(int64(len(want))))
}

func TestFillingResumesAfterARestartAndAfterAJump(t *testing.T) {
	var floor, highestServed atomic.Int64
	source := newChain(t, time.Hour)
	source.tamper = func(r *Response) {
		if len(r.Blocks) > 0 && r.Blocks[0].Header.Height < floor.Load() {
			r.Blocks = nil
		} else if len(r.Blocks) > 0 {
			highestServed.Store(max(highestServed.Load(), r.Blocks[0].Header.Height))
		}
	}
	floor.Store(2 * maxBlocks)
	source.start().reach(2 * maxBlocks)
	joiner := source.snapshot().start(source)
	joiner.reach(joiner.height() + 1)
	eventually(t, "a first stretch", func() bool { return joiner.archive.Extent().Lowest <= floor.Load() })
	joiner.stop()
	require.False(t, joiner.archive.Complete())

	lowest := joiner.archive.Extent().Lowest
	floor.Store(0)
	highestServed.Store(0)
	joiner.start(source).complete().stop()
	require.Less(t, highestServed.Load(), lowest, "it fetched again what it had")

	source.submit([]byte("send 1"))
	joiner.restoreFrom(source, source.height())
	joiner.start(source).complete()
	last := source.height()
	require.Equal(t, source.answers(last), joiner.answers(last))
	require.Len(t, joiner.findTxs(testPacket(false, 1)), 1)
}

func TestALiarIsDroppedAndAnHonestPeerFinishesTheJob(t *testing.T) {
	lies := map[string]func(*Response){
		"a header": func(r *Response) {
			for i := range r.Blocks {
				r.Blocks[i].Header.AppHash = []byte("forged")
			}
		},
		"a packet": func(r *Response) {
			for _, emission := range r.Emissions {
				emission.Packets[0].Data = []byte("forged")
			}
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			liar := newChain(t, time.Hour)
			var lying atomic.Bool
			liar.tamper = func(r *Response) {
				if lying.Load() {
					lie(r)
				}
			}
			liar.start().submit(deliveryTx(testPacket(true, 1)))
			honest := liar.snapshot().start(liar).complete()
			lying.Store(true)

			joiner := liar.snapshot().start(liar)
			peers := joiner.archive.reactor.peers
			eventually(t, "the liar's ban", func() bool {
				peers.mutex.Lock()
				defer peers.mutex.Unlock()
				return peers.liars.Contains(liar.nodeKey.ID())
			})
			require.False(t, joiner.archive.Complete())

			joiner.dial(honest)
			last := liar.height()
			require.Equal(t, liar.answers(last), joiner.complete().answers(last))
			packet := testPacket(true, 1)
			require.Equal(t, packet.event(), joiner.findTxs(packet)[0].TxResult.Events[0])
		})
	}
}

func TestAWithheldPacketKeepsTheArchiveIncomplete(t *testing.T) {
	var refusals atomic.Int64
	source := newChain(t, time.Hour)
	source.tamper = func(r *Response) {
		if len(r.Emissions) > 0 && refusals.Add(1) > 0 {
			r.Emissions = nil
		}
	}
	source.start().submit([]byte("send 1"))
	joiner := source.snapshot().start(source)
	eventually(t, "several refusals", func() bool { return refusals.Load() > 3 })
	require.False(t, joiner.archive.Complete())
	_, err := joiner.rpc.TxSearch(t.Context(), hermesQuery(testPacket(false, 1)), false, nil, nil, "")
	require.ErrorContains(t, err, "catching up", "it must not say that there is no such packet")
	joiner.reach(source.submit([]byte("send-later 2")) + 1)
	require.Empty(t, joiner.findTxs(testPacket(false, 2)), "it knows that this one is in no transaction")
	require.False(t, joiner.archive.Complete())
	refusals.Store(-1000)
	require.Len(t, joiner.complete().findTxs(testPacket(false, 1)), 1)
}

// crash leaves a block that the next start executes before anything else runs, as an upgrade does.
func (n *testNode) crash() {
	n.app.failCommit.Store(true)
	eventually(n.t, "a crash between executing and committing", func() bool { return !n.app.failCommit.Load() })
	n.stop()
}

func TestANodeThatBeginsToArchivePrunesNothingThatItHasYetToTakeIn(t *testing.T) {
	node := newChain(t, time.Millisecond)
	node.off, node.app.unbonding = true, time.Hour
	node.start().reach(node.submit([]byte("send 1")) + 20)
	node.crash()
	node.off = false
	node.app.retain.Store(node.height())
	node.start()
	require.True(t, node.BlockStore().Base() == 1 || node.archive.Extent().Lowest == 1, "its oldest blocks are lost")
	require.Len(t, node.complete().findTxs(testPacket(false, 1)), 1)
	eventually(t, "pruning", func() bool { return node.BlockStore().Base() > 1 })
}
