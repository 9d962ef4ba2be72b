package archive

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"
)

func TestAJoinersArchiveIsCompletedAfterTheUnbondingPeriodIsLengthened(t *testing.T) {
	old := newChain(t, 500*time.Millisecond).start()
	eventually(t, "expiry", func() bool { return old.archive.Extent().Lowest > 10 })
	old.prune()
	joiner := old.snapshot().impatient()
	joiner.app.unbonding = time.Hour
	joiner.start(old).reach(joiner.indexedAfter + 1)
	require.Eventually(t, joiner.archive.Complete, 10*time.Second, 5*time.Millisecond, "it waits for headers that every node has dropped")
}

func TestAJoinerWaitsForHeadersThatItsPeerWasOnlyToldToDoWithout(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.reach(10)
	short := old.snapshot().impatient()
	short.config.Since = 5
	short.start(old).complete()
	require.EqualValues(t, 5, short.archive.Extent().Lowest)
	response, err := short.archive.reactor.answer(&peer{listed: true}, &Request{Top: 4, Count: 1})
	require.NoError(t, err)
	require.False(t, response.NoMore)
}

func TestAJoinerThatWasToldThatHeadersHadExpiredAsksAgain(t *testing.T) {
	old := newChain(t, time.Hour).start()
	old.reach(10)
	liar := old.snapshot()
	liar.tamper = func(r *Response) {
		if len(r.Blocks) > 0 {
			r.Blocks = r.Blocks[:min(int64(len(r.Blocks)), max(0, r.Blocks[0].Header.Height-5))]
			r.NoMore = len(r.Blocks) == 0
		}
	}
	liar.start(old).complete()
	joiner := old.snapshot().impatient().start(liar).complete()
	require.EqualValues(t, 6, joiner.archive.Extent().Lowest)

	require.NoError(t, joiner.Switch().DialPeersAsync([]string{p2p.IDAddressString(old.nodeKey.ID(), old.Config().P2P.ListenAddress)}))
	eventually(t, "the older headers", func() bool {
		extent := joiner.archive.Extent()
		return extent.Lowest == 1 && extent.PrioritiesDerived
	})
}
