package archive

import (
	"testing"
	"time"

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
