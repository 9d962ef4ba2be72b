package pool

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestInABacklogADepositDoesNotPassThePaymentThatFundsIt(t *testing.T) {
	for name, before := range map[string]uint64{"the payment can be brought forward": 1, "it is far down a busy account's line": 40} {
		t.Run(name, func(t *testing.T) {
			limits := testLimits
			limits.BlockBytes = 10 * len(pay(t, 1, 1))
			c := newChain(t, limits)
			for from := uint64(10); from < 40; from++ {
				c.submit(pay(t, from, 0))
			}
			c.submit(stream(t, before)...)
			funding := larkspurtest.Tx(t, people, 1, before, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(1000)))
			deposit := larkspurtest.Tx(t, people, 2, 0, govtypes.NewMsgDeposit(people.Address(2), 1, coins(people.Balance+1)))
			later := larkspurtest.Tx(t, people, 1, before+1, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(1)))
			c.submit(funding, deposit, later)
			var order [][]byte
			for blocks := 0; c.holds(IDOf(deposit)); blocks++ {
				require.LessOrEqual(t, blocks, int(before-1), "it waits for nothing else")
				block := c.proposal()
				order = append(order, block...)
				c.commit(block...)
			}
			at := slices.IndexFunc(order, func(tx []byte) bool { return slices.Equal(tx, deposit) })
			require.True(t, slices.ContainsFunc(order[:at], func(tx []byte) bool { return slices.Equal(tx, funding) }))
		})
	}
}

func TestAPeersDepositDoesNotPassThePaymentsThatWaitForTheApplication(t *testing.T) {
	m := newMemberOf(t, newSerialChain(t, true, unchanged))
	m.submit(pay(t, 1, 0))
	txs := [][]byte{pay(t, 3, 0), pay(t, 1, 1), vote(t, 1, 2), pay(t, 4, 0), vote(t, 2, 0)}
	peer := newMembers(t, 1)[0]
	line(m, peer)
	endBlock := sync.OnceFunc(m.Pool.app.Check())
	defer endBlock()
	m.Receive(p2p.Envelope{Src: m.Switch.Peers().Get(peer.Switch.NodeInfo().ID()), Message: &Message{Txs: txs}})
	require.Eventually(t, func() bool {
		m.Pool.mu.Lock()
		defer m.Pool.mu.Unlock()
		return len(m.slotOf(payments, "").line)+len(m.early) == len(txs)
	}, patience, time.Millisecond)
	endBlock()
	require.Eventually(t, func() bool { return len(m.Txs()) > len(txs) }, patience, time.Millisecond)
	require.Equal(t, txs, m.Txs()[1:])
}
