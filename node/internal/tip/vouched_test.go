package tip

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABlockIsVouchedForBySignaturesOrByTheNextAndNeverBeforeItsCommit(t *testing.T) {
	chain := New(4)
	step := func(do func(), vouched int64) {
		t.Helper()
		before, next := chain.Vouched(), chain.NextVouched()
		do()
		require.Equal(t, vouched, chain.Now().Vouched)
		select {
		case <-next:
			require.NotEqual(t, before, vouched)
		default:
			require.Equal(t, before, vouched)
		}
	}
	step(func() { chain.Executing(5) }, 4)
	step(func() { chain.Commit(Block{Height: 5}) }, 4)
	step(func() { chain.Executing(6) }, 5)
	step(func() { chain.Vouch(6) }, 5)
	step(func() { chain.Commit(Block{Height: 6}) }, 6)
	step(func() { chain.Executing(7) }, 6)
	step(func() { chain.Commit(Block{Height: 7}) }, 6)
	step(func() { chain.Vouch(6) }, 6)
	step(func() { chain.Vouch(7) }, 7)
	require.NoError(t, chain.AwaitVouched(t.Context(), 7))
}

func TestAQuorumThatHadTimeAndDidNotComeIsNotWaitedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := New(4)
		waitsAfter := func(pause time.Duration) bool {
			time.Sleep(pause)
			height := chain.Last().Height + 1
			chain.Executing(height)
			chain.Commit(Block{Height: height, Committed: time.Now()})
			_, signing := chain.Newest()
			return signing
		}
		chain.Vouch(4)
		require.True(t, waitsAfter(5*time.Second))
		require.True(t, waitsAfter(50*time.Millisecond), "the block may only have overtaken the signatures")
		require.False(t, waitsAfter(5*time.Second))
		require.False(t, waitsAfter(50*time.Millisecond))
		chain.Vouch(chain.Last().Height)
		require.True(t, waitsAfter(5*time.Second))
	})
}
