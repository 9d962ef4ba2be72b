package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A node that was paused does not know at once that it is behind.
func TestAPeerThatMissedABlockCannotReviveWhatItFailed(t *testing.T) {
	members, failed, waiting := newMembers(t, 2), pay(t, 1, 1), pay(t, 3, 0)
	paused, current := members[0], members[1]
	paused.submit(spendAll(t), failed, pay(t, 1, 2), waiting)
	current.failUnlogged()
	connect(paused.Switch, current.Switch)
	current.await([][]byte{waiting})

	paused.failUnlogged()
	paused.submit(failed) // its wallet may
	current.await([][]byte{waiting, failed})
}

func TestWhatWaitedUncheckedWhileTheNodeCaughtUpIsNotRevived(t *testing.T) {
	m, waiting := newMembers(t, 1)[0], pay(t, 3, 0)
	m.behind.Store(true)
	m.meet()(&Message{Txs: [][]byte{pay(t, 1, 1), waiting}})
	m.failUnlogged()
	m.behind.Store(false)
	m.await([][]byte{waiting})
}

func TestAStockPeerIsSentNoPaymentWhileTheNodeIsBehind(t *testing.T) {
	m := newMembers(t, 1)[0]
	m.submit(pay(t, 1, 0))
	m.behind.Store(true)
	stock := m.meetStock()
	require.Never(t, func() bool { return stock.Size() > 0 }, 100*time.Millisecond, time.Millisecond)
	m.behind.Store(false)
	require.Eventually(t, func() bool { return stock.Size() == 1 }, patience, time.Millisecond)
}

func TestBlocksWhoseFailuresAreUnknownOrForgottenMayHaveFailedAnything(t *testing.T) {
	var f failures
	f.begin(10)
	require.True(t, f.mayBeAfter(9, ID{}))
	require.False(t, f.mayBeAfter(10, ID{}))
	for height := int64(11); height <= 13; height++ {
		f.begin(height)
		for i := range failuresKept {
			f.add(idNumbered(int(height)*failuresKept+i), height)
		}
	}
	require.True(t, f.mayBeAfter(10, ID{}))
	require.False(t, f.mayBeAfter(11, ID{}))
	require.True(t, f.mayBeAfter(11, idNumbered(12*failuresKept)))
	require.False(t, f.mayBeAfter(12, idNumbered(12*failuresKept)))
}
