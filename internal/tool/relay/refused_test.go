package relay_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

func TestManyRefusedPacketsDoNotStarveALaterOne(t *testing.T) {
	t.Parallel()
	const bad = 100
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel := openAndSend(t, p, bad+1)
	p.A.WaitBlocks(2)
	account := p.Link.B.Sender
	var refusals, refusalsBefore atomic.Int64
	p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		culprit := slices.IndexFunc(msgs, func(msg sdk.Msg) bool {
			receive, ok := msg.(*channeltypes.MsgRecvPacket)
			return ok && receive.Packet.Sequence <= bad
		})
		if culprit >= 0 {
			refusals.Add(1)
			return nil, fmt.Errorf("failed to execute message; message index: %d: it is bad", culprit)
		}
		refusalsBefore.Store(refusals.Load())
		return account.Submit(ctx, msgs...)
	}}
	p.Relay(p.Link, relay.Options{})
	require.Eventually(t, func() bool { return refusalsBefore.Load() > 0 || refusals.Load() >= 2*bad }, ibcclienttest.Patience, 50*time.Millisecond)
	require.Positive(t, refusalsBefore.Load(), "the refused packets were tried again and again, ahead of one that never was")
	require.Eventually(t, func() bool { return p.A.Uncleared(channel.A) == bad }, ibcclienttest.Patience, 50*time.Millisecond)
}
