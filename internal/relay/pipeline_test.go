package relay_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/relay"
)

func TestALaterPassOvertakesASlowOneAndSendsNoneOfItsMessages(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.A.KeepAllStates()
	p.B.KeepAllStates()
	channel := openAndSend(t, p, 3)
	p.A.WaitBlocks(2)

	account, resume := p.Link.B.Sender, make(chan struct{})
	var held atomic.Bool
	var mu sync.Mutex
	offered := map[uint64]int{}
	p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		mu.Lock()
		for _, msg := range msgs {
			if recv, ok := msg.(*channeltypes.MsgRecvPacket); ok {
				offered[recv.Packet.Sequence]++
			}
		}
		mu.Unlock()
		if !held.Swap(true) {
			select {
			case <-resume:
			case <-ctx.Done():
			}
		}
		return account.Submit(ctx, msgs...)
	}}
	p.Relay(p.Link, relay.Options{Pipeline: ibcclienttest.BlockTime})
	require.Eventually(t, held.Load, ibcclienttest.Patience, time.Millisecond)

	payer, payee := p.A.NewAccount(), p.B.NewAccount().Address()
	send(t, payer, channel.A, payee, 2, never)
	require.Eventually(t, func() bool { return p.B.Balance(payee, ibcclienttest.Voucher(channel.B)) == 2 }, ibcclienttest.Patience, ibcclienttest.BlockTime)
	mu.Lock()
	whileHeld := [3]int{offered[1], offered[2], offered[3]}
	mu.Unlock()
	require.Equal(t, [3]int{1, 1, 1}, whileHeld)

	close(resume)
	p.A.WaitCleared(channel.A)
}
