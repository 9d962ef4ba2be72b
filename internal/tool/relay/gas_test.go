package relay_test

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// openHanded is a budget that pays for everything.
type openHanded struct{}

func (openHanded) Allows(string) bool                    { return true }
func (openHanded) Spend(ibcclient.Trial, []string) error { return nil }

// Where two couriers serve a link, one often finds that the other has brought the header, and sends an acknowledgement alone.
func TestAnAcknowledgementThatNeedsNoHeaderCostsItsSenderNothing(t *testing.T) {
	for name, price := range map[string]sdk.DecCoin{"gas is free": {}, "gas has a price": sdk.NewDecCoinFromDec(ibcclienttest.Denom, math.LegacyNewDecWithPrec(1, 2))} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			p.A.TakeFees()
			channel, err := p.Link.OpenTransfer(t.Context())
			require.NoError(t, err)
			alice := p.A.NewAccount()
			send(t, alice, channel.A, alice.Address(), 1, never)

			courier, err := ibcclient.NewAccount(p.A.Chain, ibcclienttest.Key(30), ibcclient.AccountOptions{GasPrice: price})
			require.NoError(t, err)
			p.Link.A.Sender = intercepted{courier, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
				if headers := msgs[:len(msgs)-1]; len(headers) > 0 {
					if _, err := courier.Submit(t.Context(), headers...); err != nil {
						return nil, err
					}
				}
				return courier.Submit(ctx, msgs[len(msgs)-1])
			}}
			p.Relay(p.Link, relay.Options{Budgets: map[string]relay.Budget{p.A.ID(): openHanded{}}})
			cleared := func() bool {
				for began := time.Now(); p.A.Uncleared(channel.A) > 0 && time.Since(began) < 20*time.Second; {
					p.A.WaitBlocks(1)
				}
				return p.A.Uncleared(channel.A) == 0
			}
			assert.True(t, cleared(), "an ordinary transfer was never acknowledged")

			send(t, alice, channel.A, alice.Address(), 1, never)
			assert.True(t, cleared(), "the same sender's next transfer was not settled")
		})
	}
}

func TestOneEstimateThatFallsShortCostsASenderNothing(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel := openAndSend(t, p, 1)
	payer := p.Link.B.Sender
	var fellShort atomic.Bool
	p.Link.B.Sender = intercepted{payer, func(ctx context.Context, msgs ...sdk.Msg) (*ibcclient.Receipt, error) {
		if !fellShort.Swap(true) {
			return nil, sdkerrors.ErrOutOfGas
		}
		return payer.Submit(ctx, msgs...)
	}}
	p.Relay(p.Link, relay.Options{Budgets: map[string]relay.Budget{p.B.ID(): openHanded{}}})
	p.A.WaitCleared(channel.A)
}

// lastWarning is a log that keeps its last line about a sender.
type lastWarning struct{ atomic.Value }

func (w *lastWarning) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("sender=")) {
		w.Store(string(line))
	}
	return len(line), nil
}

func TestASenderIsShunnedForLongOnlyIfEveryEndpointRefusesItsPacket(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	openAndSend(t, p, 1)
	payer := p.Link.B.Sender
	for spare, term := range map[string]string{p.B.RPC: "for=1h", "127.0.0.1:1": "for=1m"} {
		link := *p.Link
		var err error
		link.B.Chain, err = ibcclient.Dial(p.B.ID(), p.B.RPC, spare)
		require.NoError(t, err)
		link.B.Sender = intercepted{payer, func(ctx context.Context, _ ...sdk.Msg) (*ibcclient.Receipt, error) {
			_, err := link.B.Chain.Latest(ctx)
			return nil, cmp.Or[error](err, sdkerrors.ErrOutOfGas)
		}}
		var warning lastWarning
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			relay.Run(ctx, &link, relay.Options{Budgets: map[string]relay.Budget{p.B.ID(): openHanded{}}, Log: slog.New(slog.NewTextHandler(&warning, nil))})
		})
		assert.Eventually(t, func() bool { return warning.Load() != nil }, ibcclienttest.Patience, ibcclienttest.BlockTime)
		stop()
		running.Wait()
		require.Contains(t, warning.Load(), term)
	}
}
