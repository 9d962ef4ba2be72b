package relay_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// A pass holds eight packets, and no transaction is seen to be in its block until the ninth packet has been sent.
func TestABacklogsNextPassDoesNotWaitForTheLastOnesBlocks(t *testing.T) {
	t.Parallel()
	onEachProtocol(t, func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel) {
		const packets = 9
		send(t, p.A.NewAccount(), channel.A, newcomer(0), packets, never)
		p.A.WaitBlocks(2)

		var sent atomic.Int64
		allSent := make(chan struct{})
		account, release := p.Link.B.Sender, sync.OnceFunc(func() { close(allSent) })
		p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
			if _, header := msgs[len(msgs)-1].(*clienttypes.MsgUpdateClient); !header && sent.Add(1) == packets {
				release()
			}
			receipt, err := account.Submit(ctx, msgs...)
			select {
			case <-allSent:
			case <-ctx.Done():
			}
			return receipt, err
		}}
		stop := p.Relay(p.Link, relay.Options{MaxBatch: 1})
		p.A.WaitCleared(channel.A)
		stop()
		require.EqualValues(t, packets, p.B.Balance(newcomer(0), ibcclienttest.Voucher(channel.B)))
		require.EqualValues(t, packets, sent.Load(), "a packet was sent by two passes")
	})
}
