package main

import (
	"testing"

	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"
)

func TestOnlySoManySendsWaitAndTheAccountWithMostGivesWay(t *testing.T) {
	w := newWaiting()
	enter := func(account byte, nonce uint64) *waiter {
		msg := &vmtypes.MsgEthereumTx{From: common.Address{account}.Bytes()}
		msg.FromEthereumTx(ethtypes.NewTx(&ethtypes.LegacyTx{Nonce: nonce}))
		return w.enter(msg)
	}
	waits := func(one *waiter) bool {
		select {
		case <-one.woken:
			return false
		default:
			return true
		}
	}
	var flood []*waiter
	for range mostWaiting + 1 {
		flood = append(flood, enter(1, 5))
	}
	require.True(t, waits(flood[mostWaiting-1]))
	require.False(t, waits(flood[mostWaiting]))

	other, earlier := enter(2, 0), enter(1, 0)
	require.True(t, waits(other) && waits(earlier))
	require.False(t, waits(flood[mostWaiting-1]) || waits(flood[mostWaiting-2]))
	require.Same(t, earlier, w.byAccount()[common.Address{1}][0])

	for _, one := range append(flood, other, earlier) {
		w.leave(one)
	}
	require.Empty(t, w.byAccount())
	require.Zero(t, w.count)
}
