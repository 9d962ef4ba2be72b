package relay_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/assert"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
	"example.org/changeover/internal/wait"
)

// The first batch fails. The next three together take longer than a pass waits after a failure.
func TestBatchesWaitTheirTurnAndGoOnAfterAFailure(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel := openAndSend(t, p, 4)
	p.A.WaitBlocks(2)

	account := p.Link.B.Sender
	var submissions atomic.Int64
	p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		switch n := submissions.Add(1); n {
		case 1:
			return nil, channeltypes.ErrRedundantTx
		case 2, 3, 4:
			assert.NoError(t, wait.For(ctx, 3500*time.Millisecond), "the pass was given up")
			assert.Equal(t, n, submissions.Load(), "a later batch went ahead")
		}
		return account.Submit(ctx, msgs...)
	}}
	p.Relay(p.Link, relay.Options{MaxBatch: 1})
	p.A.WaitCleared(channel.A)
}
