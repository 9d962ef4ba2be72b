package relay_test

import (
	"context"
	"sync/atomic"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/relay"
)

// The first plan has four batches. None is confirmed until a fifth is sent, which only a second plan can have.
func TestABacklogIsPlannedAheadAndNothingIsSentTwice(t *testing.T) {
	t.Parallel()
	onEachProtocol(t, func(t *testing.T, p *ibcclienttest.Pair, channel ibcclient.Channel) {
		sendEach(t, p.A, p.A.NewAccount(), channel.A, 7*batch, func(int, *transfertypes.MsgTransfer) {})
		account, fifth := p.Link.B.Sender, make(chan struct{})
		var batches, sent atomic.Int64
		p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
			if batches.Add(1) == 5 {
				close(fifth)
			}
			for _, msg := range msgs {
				if _, isHeader := msg.(*clienttypes.MsgUpdateClient); !isHeader {
					sent.Add(1)
				}
			}
			receipt, err := account.Submit(ctx, msgs...)
			select {
			case <-fifth:
			case <-ctx.Done():
			}
			return receipt, err
		}}
		stop := p.Relay(p.Link, relay.Options{MaxBatch: batch})
		p.A.WaitCleared(channel.A)
		stop()
		require.EqualValues(t, 7*batch, p.B.Balance(newcomer(0), ibcclienttest.Voucher(channel.B)))
		require.EqualValues(t, 7*batch, sent.Load())
	})
}
