package tip

import (
	"testing"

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
