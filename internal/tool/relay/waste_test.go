package relay_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// intercepted is a submitter with a test's own way to submit.
type intercepted struct {
	ibcclient.Submitter
	submit func(context.Context, ...sdk.Msg) (*ibcclient.Receipt, error)
}

func (i intercepted) Submit(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
	return i.submit(ctx, msgs...)
}

func TestWhatARivalHasCarriedIsLeftOut(t *testing.T) {
	for name, hasTxService := range map[string]bool{"simulating by the service": true, "simulating by the path": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			if hasTxService {
				p.B.ServeGRPC()
			}
			channel := openAndSend(t, p, 10)
			p.A.WaitBlocks(2)

			account := p.Link.B.Sender
			var rival sync.Once
			var paidFor atomic.Int64
			p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
				rival.Do(func() {
					_, err := account.Submit(t.Context(), msgs[:4]...) // the update and three packets
					assert.NoError(t, err)
				})
				receipt, err := account.Submit(ctx, msgs...)
				if err == nil {
					paidFor.Add(int64(len(msgs) - 1))
				}
				return receipt, err
			}}
			stop := p.Relay(p.Link, relay.Options{})
			p.A.WaitCleared(channel.A)
			require.Eventually(t, func() bool { return paidFor.Load() > 0 }, ibcclienttest.Patience, ibcclienttest.BlockTime)
			stop()
			require.EqualValues(t, 7, paidFor.Load())
		})
	}
}

// No refusal for a panic, or for a block's gas, names a message.
func TestABatchIsHalvedUntilItsDestinationTakesIt(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel := openAndSend(t, p, 20)

	account := p.Link.B.Sender
	p.Link.B.Sender = intercepted{account, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		if len(msgs) > 8 {
			return nil, sdkerrors.ErrInvalidGasLimit
		}
		for _, msg := range msgs {
			if receive, ok := msg.(*channeltypes.MsgRecvPacket); ok && receive.Packet.Sequence == 2 {
				return nil, sdkerrors.ErrPanic
			}
		}
		return account.Submit(ctx, msgs...)
	}}
	p.Relay(p.Link, relay.Options{})
	require.Eventually(t, func() bool { return p.A.Uncleared(channel.A) == 1 }, ibcclienttest.Patience, ibcclienttest.BlockTime)
}

// bills is a budget that pays for nothing, and keeps as many bills as it has room for.
type bills chan bill

type bill struct {
	msgs    int
	senders []string
}

func (bills) Allows(string) bool { return true }

func (b bills) Spend(trial ibcclient.Trial, senders []string) error {
	select {
	case b <- bill{len(trial.Msgs), senders}:
	default:
	}
	return relay.ErrOverBudget
}

// A stranger can make a client that needs more headers than a transaction holds. If those were charged to nobody, it could use up everybody's shares.
func TestHeadersThatGoAheadAreChargedToThoseWhoNeedThem(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	stranger := p.A.NewAccount()
	send(t, stranger, channel.A, stranger.Address(), 1, never)
	for range 5 { // a header for each, however many blocks go by meanwhile
		p.A.SwapValidators()
	}

	budget := make(bills, 1)
	p.Relay(p.Link, relay.Options{Budgets: map[string]relay.Budget{p.B.ID(): budget}})
	select {
	case first := <-budget:
		require.Equal(t, bill{msgs: 4, senders: []string{stranger.Address()}}, first)
	case <-time.After(ibcclienttest.Patience):
		require.Fail(t, "nothing was charged for")
	}
}
