//go:build slow

package relayer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/relay"
	"example.org/changeover/lab/rehearsal/scenario"
)

type unreachable struct{ ibcclient.Submitter }

func (unreachable) Submit(context.Context, ...sdk.Msg) (*ibcclient.Receipt, error) {
	return nil, errors.New("unreachable")
}

// Hermes judges a channel by its first uncleared packet alone. If that one was received and awaits
// its acknowledgement, Hermes does not see those behind it.
func TestHermesDeliversWhatWasSentWhileItWasStopped(t *testing.T) {
	t.Run("by itself", func(t *testing.T) { require.Empty(t, startHermesLate(t, false)) })
	t.Run("behind a packet that awaits its acknowledgement", func(t *testing.T) { t.Log(startHermesLate(t, true)) })
}

// startHermesLate sends two packets before Hermes starts, and requires it to clear both. It returns what the relayer logged.
func startHermesLate(t *testing.T, firstIsReceived bool) string {
	t.Parallel()
	pair := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := pair.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	payer, payee := pair.A.NewAccount(), pair.B.NewAccount().Address()
	arrived := func() int64 { return pair.B.Balance(payee, ibcclienttest.Voucher(channel.B)) }
	send := func() {
		_, err := payer.Submit(t.Context(), ibcclienttest.Transfer(channel.A, payer.Address(), payee, time.Hour))
		require.NoError(t, err)
	}

	send()
	if firstIsReceived {
		pair.Link.A.Sender = unreachable{pair.Link.A.Sender}
		stop := pair.Relay(pair.Link, relay.Options{})
		require.Eventually(t, func() bool { return arrived() == 1 }, ibcclienttest.Patience, watchEvery)
		stop()
	}
	send()
	pair.A.WaitBlocks(2)
	require.Equal(t, 2, pair.A.Uncleared(channel.A))

	r := hermesFor(t, pair)
	var log bytes.Buffer
	r.log = slog.New(slog.NewTextHandler(&log, nil))
	cleared := func(context.Context) bool { return pair.A.Uncleared(channel.A) == 0 }
	ctx, cancel := context.WithTimeout(t.Context(), ibcclienttest.Patience)
	defer cancel()
	require.NoError(t, runUntil(ctx, r.work, cleared))
	require.EqualValues(t, 2, arrived())
	require.True(t, cleared(ctx))
	return log.String()
}

func hermesFor(t *testing.T, pair *ibcclienttest.Pair) *relayer {
	reach := func(c *ibcclienttest.Chain) Chain {
		return Chain{ID: c.ID(), RPC: c.RPC, GRPC: c.ServeGRPC(), GasPrice: "0.001" + ibcclienttest.Denom, BlockTime: ibcclienttest.BlockTime}
	}
	r, err := newRelayer(Config{
		Style: scenario.Hermes, Key: ibcclienttest.Key(0).Key, Hermes: "../../../.tools/hermes", Home: t.TempDir(),
		Chain: reach(pair.A), Links: []Link{{Chain: reach(pair.B), ConnectionID: pair.Link.A.ConnectionID}},
	})
	require.NoError(t, err)
	return r
}

// These are ibc-go's own chains, with none of our node. They make over five blocks a second, and keep 100 states.
// A packet now and then keeps the channel's worker alive, and it falls further behind with every block.
func TestHermesKeepsUpWithAQuickChain(t *testing.T) {
	if knownbug.Open(t, "K13", "packets were never settled") {
		return
	}
	pair := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := pair.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	payer, r := pair.A.NewAccount(), hermesFor(t, pair)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { assert.NoError(t, runUntil(ctx, r.work, func(context.Context) bool { return false })) })

	send := func() {
		_, err := payer.Submit(t.Context(), ibcclienttest.Transfer(channel.A, payer.Address(), payer.Address(), time.Hour))
		require.NoError(t, err)
	}
	send()
	pair.A.WaitCleared(channel.A)
	for range 20 {
		send()
		pair.A.WaitBlocks(20)
	}
	if !assert.Eventually(t, func() bool { return pair.A.Uncleared(channel.A) == 0 }, 30*time.Second, watchEvery) {
		t.Logf("%d of 21 packets were never settled", pair.A.Uncleared(channel.A))
	}
}
