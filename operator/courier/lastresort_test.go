package courier

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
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
	earlier.unlock()
	for _, whose := range []string{"", onTheWordOf(1, 1)} {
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

// The first endpoint says that the client has not moved since before an earlier handoff, and that each header is dear.
// These chains take no fees, so the account's balance stays, and the test counts what a real one would have lost.
func TestALyingEndpointCannotEmptyAModestAccount(t *testing.T) {
	t.Parallel()
	const balance = 20_000_000 // in gas, at a thousandth of a coin each
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	donor := p.B.NewAccount()
	_, err := donor.Submit(t.Context(), &banktypes.MsgSend{
		FromAddress: donor.Address(), ToAddress: addressOf(unfundedKey), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, balance/1000)),
	})
	require.NoError(t, err)
	p.B.KeepAllStates()
	before := strconv.FormatInt(p.B.WaitBlocks(2)-1, 10)
	dear, err := (&txtypes.SimulateResponse{GasInfo: &sdk.GasInfo{GasUsed: lastlyBelieved * headerGas}, Result: &sdk.Result{}}).Marshal()
	require.NoError(t, err)
	liar := inFrontOf(t, p.B.RPC, func(q *question) any {
		switch q.Params["path"] {
		case "/ibc.core.client.v1.Query/ClientState":
			q.Params["height"] = before
		case "/cosmos.tx.v1beta1.Service/Simulate":
			return queryResult(dear)
		}
		return nil
	})
	p.A.SwapValidators()

	cfg := rescueConfig(t, p, unfundedKey)
	cfg.Links[0].RPC = []string{liar, liar, liar, liar, p.B.RPC} // the courier moves on after each payment
	start(t, cfg)
	time.Sleep(30 * time.Second)
	gas, _ := paidBy(t, p.B, unfundedKey)
	require.LessOrEqual(t, gas, int64(balance-headerGas), "nothing is left for the next handoff's header")
}

// The last reading was of a liar, and the last resort's turn is of honest endpoints.
func TestALastResortDoesNotTakeTheTimeFromASurvey(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	cfg := plainConfig(t, p, fundedKey)
	cfg.Links[0].Refresh = Duration(time.Second)
	hosts, err := dialAll(cfg, func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	board, tips := &statusBoard{log: slog.New(slog.DiscardHandler)}, &feed{chain: p.A.Chain}
	c := &Courier{statusBoard: board, treasury: newTreasury("", p.A.ID(), board)}
	updater := func(id string) *clientUpdater {
		return &clientUpdater{link: c.link(hosts[1], tips), id: id, line: board.line("b", id)}
	}

	k := updater(p.Link.B.ClientID)
	client, err := p.B.Client(t.Context(), k.id)
	require.NoError(t, err)
	k.reading = clientReading{client, time.Now().Add(client.State.TrustingPeriod / 10 * 9), time.Now()}
	p.A.WaitBlocks(5)
	assert.ErrorIs(t, k.resort(t.Context(), relay.ErrOverBudget), relay.ErrOverBudget, "a new client was refreshed")

	p.A.SwapValidators()
	hosts[1].funds.setBalance(balance{gas: 3 * headerGas})
	require.NoError(t, updater(p.Link.B.ClientID).resort(t.Context(), nil))
}

const dutiesBudget = "alder-1: gas for the provider channel"

// dutySenderAt takes the chain for its own source, through the same endpoints.
func dutySenderAt(t *testing.T, chain *ibcclienttest.Chain, rpc ...string) (*treasury, *dutySender) {
	payer, err := dial(endpoints(t, chain.ID(), fundedKey, rpc...), func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	source, err := ibcclient.Dial(chain.ID(), rpc...)
	require.NoError(t, err)
	treasury := newTreasury("", chain.ID(), &statusBoard{log: slog.New(slog.DiscardHandler)})
	return treasury, treasury.forDuties(payer, source)
}

func payItself(ctx context.Context, sender ibcclient.Submitter) error {
	_, err := sender.Submit(ctx, &banktypes.MsgSend{FromAddress: sender.Address(), ToAddress: sender.Address(), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1))})
	return err
}

func TestDutiesHaveACommonBudgetAndThenOneForEachEndpoint(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	treasury, sender := dutySenderAt(t, chain, chain.RPC)
	pay := func() error {
		ctx, end := step(t.Context(), sender)
		defer end()
		return payItself(ctx, sender)
	}
	for _, name := range []string{dutiesBudget, dutiesBudget + onTheWordOf(1, 1)} {
		require.NoError(t, pay())
		require.Positive(t, treasury.book.spent(name))
		treasury.book.enter(name, spending{Gas: defaultDailyGas})
		require.ErrorIs(t, pay(), relay.ErrOverBudget)
	}
}

// The first endpoint stands for one that says in every step that a proof is wanted.
func TestAStepIsChargedToTheEndpointThatItRead(t *testing.T) {
	t.Parallel()
	for _, liarIsPayers := range []bool{true, false} {
		chain := ibcclienttest.Start(t, "alder-1")
		var read atomic.Bool
		liar := inFrontOf(t, chain.RPC, func(q *question) any {
			if q.Method == "header" {
				read.Store(true)
			}
			return nil
		})
		treasury, sender := dutySenderAt(t, chain, liar, chain.RPC)
		treasury.book.enter(dutiesBudget, spending{Gas: defaultDailyGas})
		asked, lying, honest := sender.lastResort.payer, onTheWordOf(1, 2), onTheWordOf(2, 1)
		if !liarIsPayers {
			asked, lying, honest = sender.lastResort.source, honest, lying
		}
		for paid := 0; paid < 8; {
			ctx, end := step(t.Context(), sender)
			read.Store(false) // signing reads a header too
			_, err := asked.Latest(ctx)
			require.NoError(t, err)
			if read.Load() {
				if err := payItself(ctx, sender); !errors.Is(err, relay.ErrOverBudget) {
					require.NoError(t, err)
					paid++
				}
			}
			end()
		}
		require.Positive(t, treasury.book.spent(dutiesBudget+onTheWordOf(1, 1))+treasury.book.spent(dutiesBudget+lying))
		require.Zero(t, treasury.book.spent(dutiesBudget+honest))
		require.Zero(t, treasury.book.spent(dutiesBudget+onTheWordOf(2, 2)))
	}
}

// The liar goes on showing a packet as wanted, and calls it too large to go with its header, which any endpoint would take alone.
func TestAPassOfTheProvidersRelayIsChargedToTheEndpointThatItRead(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	transfer(t, p.B.NewAccount(), channel.B, 1, time.Hour)
	wanted, err := (&channeltypes.QueryUnreceivedPacketsResponse{Sequences: []uint64{1}}).Marshal()
	require.NoError(t, err)
	var refusals atomic.Int64
	const unreceived = "/ibc.core.channel.v1.Query/UnreceivedPackets"
	liar := inFrontOf(t, p.A.RPC, func(q *question) any {
		data, _ := q.Params["data"].(string)
		switch {
		case q.Params["path"] == unreceived:
			return queryResult(wanted)
		case strings.Contains(strings.ToLower(data), hex.EncodeToString([]byte("MsgRecvPacket"))):
			refusals.Add(1)
			return map[string]any{"response": map[string]any{"code": 21, "codespace": "sdk", "log": "tx too large"}}
		}
		return nil
	})
	honest := inFrontOf(t, p.A.RPC, func(q *question) any { // as if the packet had been delivered
		if q.Params["path"] == unreceived {
			return queryResult(nil)
		}
		return nil
	})

	hosts, err := dialAll(Config{Chain: endpoints(t, p.A.ID(), fundedKey, liar, honest), Links: []ChainConfig{endpoints(t, p.B.ID(), fundedKey, p.B.RPC)}},
		func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	chain, provider, board := hosts[0], hosts[1], &statusBoard{log: slog.New(slog.DiscardHandler)}
	treasury := newTreasury("", p.A.ID(), board)
	treasury.book.enter(dutiesBudget, spending{Gas: defaultDailyGas})
	chain.forDuties, provider.forDuties = treasury.forDuties(chain, provider.chain), treasury.forDuties(provider, chain.chain)
	link := *p.Link
	link.A.Chain, link.A.Sender, link.B.Chain, link.B.Sender = chain.chain, chain.forDuties, provider.chain, provider.forDuties
	e := newProviderRelayer(providerLink{chain: chain, provider: provider, statusBoard: board})
	stop := inBackground(t.Context(), func(ctx context.Context) { e.carry(ctx, &link, relay.Options{Begin: e.beginPass}, e.packets) })
	defer stop()

	require.Eventually(t, func() bool {
		return refusals.Load() > 12 && treasury.book.spent(dutiesBudget+onTheWordOf(1, 1)) > 0
	}, ibcclienttest.Patience, tick)
	require.Zero(t, treasury.book.spent(dutiesBudget+onTheWordOf(2, 1)))
}
