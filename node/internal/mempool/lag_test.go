package mempool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/tip"
)

// A laggard is a standard node's front end, whose standing the test sets.
type laggard struct {
	*Front
	isBehind, getsBlocks atomic.Bool
}

func newLaggard(t *testing.T) *laggard {
	l := &laggard{Front: afterBlock(t, nil)}
	l.OutwaitsPartition, l.lag.lags = true, l.getsBlocks.Load
	l.behind = func() error {
		if l.isBehind.Load() {
			return tip.ErrCatchingUp
		}
		return nil
	}
	runInBubble(t, l.Front)
	synctest.Wait()
	return l
}

func (l *laggard) becomes(behind, getsBlocks bool, lasting time.Duration) {
	l.isBehind.Store(behind)
	l.getsBlocks.Store(getsBlocks)
	time.Sleep(lasting)
	synctest.Wait()
}

func (l *laggard) send(t *testing.T, tx cmttypes.Tx) chan error {
	answered := make(chan error, 1)
	go func() {
		ctx, _, cancel := l.receive(t.Context())
		defer cancel()
		_, err := l.beginCalls(ctx, []Request{{Tx: tx}})[0].answerCall(ctx)
		answered <- err
	}()
	synctest.Wait()
	return answered
}

func TestAFollowerThatIsTwoBlocksBehindBlamesItselfForARefusal(t *testing.T) {
	for proven, adrift := range map[int64]bool{10: false, 11: false, 12: true} {
		now := tip.Snapshot{Block: tip.Block{Height: 10}, Standing: tip.Following}
		now.View.Proven = proven
		require.Equal(t, adrift, isAdrift(now), "with %d proven", proven)
	}
}

func TestANodeThatCannotKeepUpSendsItsClientsElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaggard(t)
		admitted := l.send(t, larkspurtest.Payment(t, people, 1, 2, 0))
		l.Backend = neverInTurn{l.Backend}
		unchecked := l.send(t, larkspurtest.Payment(t, people, 2, 1, 0))

		l.becomes(true, true, time.Second)
		late := l.send(t, larkspurtest.Payment(t, people, 3, 1, 0))
		require.Len(t, late, 1, "a new call is refused at once")
		require.ErrorIs(t, <-late, tip.ErrCatchingUp)

		l.becomes(true, true, longestLag)
		require.Len(t, admitted, 1)
		require.ErrorIs(t, <-admitted, errNoBlock)
		require.Len(t, unchecked, 1)
		require.ErrorIs(t, <-unchecked, errAdrift)

		l.becomes(false, false, time.Second)
		require.Empty(t, l.send(t, larkspurtest.Payment(t, people, 4, 1, 0)), "it has caught up, and takes calls again")
	})
}

func TestACallOutlastsAPartitionAndTheCatchingUpAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaggard(t)
		l.becomes(true, false, 10*time.Second)
		call := l.send(t, larkspurtest.Payment(t, people, 1, 2, 0))
		for range 2 {
			l.becomes(true, false, 15*time.Second)
			l.becomes(true, true, longestLag-time.Second)
			l.becomes(false, false, time.Second)
		}
		require.Empty(t, call)
	})
}
