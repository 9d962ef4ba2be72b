package courier

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"sync/atomic"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/relay"
)

// The first endpoint has had the common budget spent, and its own, before the handoff. It goes on showing the client as it once was.
func TestTheHandoffHeaderIsPaidForThoughALiarHasSpentAllThatItCan(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.KeepAllStates()
	before := strconv.FormatInt(p.B.WaitBlocks(2)-1, 10)
	liar := inFrontOf(t, p.B.RPC, func(q *question) any {
		if q.Params["path"] == "/ibc.core.client.v1.Query/ClientState" {
			q.Params["height"] = before
		}
		return nil
	})
	cfg := rescueConfig(t, p, fundedKey)
	cfg.Links[0].RPC = []string{liar, p.B.RPC}
	earlier, err := New(cfg, Options{})
	require.NoError(t, err)
	for _, whose := range []string{"", ", on the word of endpoint 1"} {
		earlier.treasury.book.enter(fmt.Sprintf("%s: gas for clients of %s%s", p.B.ID(), p.A.ID(), whose), spending{Gas: refreshGas})
	}

	handoff := p.A.SwapValidators()
	_, stop := start(t, cfg)
	awaitClientAt(t, p, handoff)
	p.B.WaitBlocks(40)
	stop()
	gas, _ := paidBy(t, p.B, fundedKey)
	require.Less(t, gas, int64(headerGas), "it was paid for more than once")
}

func dutySenderAt(t *testing.T, chain *ibcclienttest.Chain, rpc ...string) (*treasury, *dutySender) {
	payer, err := dial(endpoints(t, chain.ID(), fundedKey, rpc...), func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	treasury := newTreasury("", &feed{chain: chain.Chain}, &statusBoard{log: slog.New(slog.DiscardHandler)})
	return treasury, treasury.forDuties(payer)
}

func payItself(ctx context.Context, sender ibcclient.Submitter) error {
	_, err := sender.Submit(ctx, &banktypes.MsgSend{FromAddress: sender.Address(), ToAddress: sender.Address(), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1))})
	return err
}

func TestDutiesHaveACommonBudgetAndThenOneForEachEndpoint(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	treasury, sender := dutySenderAt(t, chain, chain.RPC)
	for _, whose := range []string{"", ", on the word of endpoint 1"} {
		name := "alder-1: gas for the provider channel" + whose
		require.NoError(t, payItself(t.Context(), sender))
		require.Positive(t, treasury.book.spent(name))
		treasury.book.enter(name, spending{Gas: defaultDailyGas})
	}
	require.ErrorIs(t, payItself(t.Context(), sender), relay.ErrOverBudget)
}

// The first endpoint stands for one that says in every step that a proof is wanted.
func TestAStepIsChargedToTheEndpointThatItRead(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	var read atomic.Bool
	liar := inFrontOf(t, chain.RPC, func(q *question) any {
		if q.Method == "header" {
			read.Store(true)
		}
		return nil
	})
	treasury, sender := dutySenderAt(t, chain, liar, chain.RPC)
	const name = "alder-1: gas for the provider channel"
	treasury.book.enter(name, spending{Gas: defaultDailyGas})
	for range 6 {
		step := sender.step(t.Context())
		_, err := sender.lastResort.chain.Latest(step)
		require.NoError(t, err)
		if read.Swap(false) {
			_ = payItself(step, sender)
		}
	}
	require.Positive(t, treasury.book.spent(name+", on the word of endpoint 1"))
	require.Zero(t, treasury.book.spent(name+", on the word of endpoint 2"))
}
