package relay

import (
	"context"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/wait"
)

// delayPoll is also the least that is waited, since To's clock trails ours by a block or two.
const delayPoll = 2 * time.Second

// outwaitDelay is for a connection that takes a proof only once its header has been in the client for some time.
// So the header goes alone, and the proofs wait. The delay is read again and again, in case an endpoint lied.
func (c *relayer) outwaitDelay(ctx context.Context, updates []sdk.Msg, since *time.Time) error {
	if err := ibcclient.SubmitUpdates(ctx, c.To.Sender, updates); err != nil {
		return err
	}
	if since.IsZero() {
		*since = time.Now()
	}
	for wait.Sleep(ctx, delayPoll) {
		connection, err := c.To.Chain.Connection(ctx, c.To.ConnectionID)
		if err != nil || uint64(time.Since(*since)) >= connection.DelayPeriod {
			break
		}
	}
	return ctx.Err()
}
