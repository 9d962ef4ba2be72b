package pool

import (
	"testing"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node/internal/mempool/typed"
)

func TestAPaymentBehindAnyOtherFeeIsLeftToAFullCheck(t *testing.T) {
	c, first := newChain(t, testLimits), pay(t, 1, 0) // for a fee of 10
	c.submit(first)
	before := c.get(IDOf(first))
	before.typed = true
	for fee, inFull := range map[int64]bool{9: true, 10: false, 11: true} {
		next, ok := typed.Parse(larkspurtest.Edited(t, people, 1, pay(t, 1, 1), func(_ *txtypes.TxBody, auth *txtypes.AuthInfo) {
			auth.Fee.Amount = coins(fee)
		}))
		require.True(t, ok)
		require.Equal(t, inFull, c.mayFollowOtherFee(claim{before.claims[0].account, 1}, &next.Fee), "a fee of %d", fee)
	}
}
