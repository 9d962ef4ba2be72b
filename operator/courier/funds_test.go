package courier

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// endow gives the unfunded key the price of so much gas, and has it pay fees.
func endow(t *testing.T, chain *ibcclienttest.Chain, gas int64) {
	donor := chain.NewAccount()
	_, err := donor.Submit(t.Context(), &banktypes.MsgSend{
		FromAddress: donor.Address(), ToAddress: addressOf(unfundedKey), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, gas/1000)),
	})
	require.NoError(t, err)
	chain.TakeFees()
	chain.WaitBlocks(2)
}

// saysBalance tampers with nothing else.
func saysBalance(t *testing.T, coins int64) func(*question) any {
	answer, err := (&banktypes.QueryBalanceResponse{Balance: new(sdk.NewCoin(ibcclienttest.Denom, sdkmath.NewInt(coins)))}).Marshal()
	require.NoError(t, err)
	return func(q *question) any {
		if q.Params["path"] == "/cosmos.bank.v1beta1.Query/Balance" {
			return queryResult(answer)
		}
		return nil
	}
}

func (f *funds) setBalance(b balance) { f.hear(reading{balance: b}) }

// payerOnB is the unfunded key's account there, with the given endpoints of each chain.
func payerOnB(t *testing.T, p *ibcclienttest.Pair, ofA, ofB []string) *host {
	hosts, err := dialAll(Config{Chain: endpoints(t, p.A.ID(), fundedKey, ofA...), Links: []ChainConfig{endpoints(t, p.B.ID(), unfundedKey, ofB...)}},
		func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	return hosts[1]
}

// takeAll signs for headers on a pair's word, or for common work, until it is refused. No block has them.
func takeAll(f *funds, pair string) (gas int) {
	kept := map[string]uint64{"": reserveGas}[pair]
	for f.take(ibcclient.Trial{GasLimit: headerGas, Sequence: uint64(len(f.offers))}, kept, pair) {
		gas += headerGas
	}
	return gas
}

// The liar says that the account is rich, that the client lacks an earlier handoff, and that each header is dear.
func TestTheNextHandoffIsPaidForThoughALiarHasTakenAllThatItCan(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	endow(t, p.B, 14_000_000)
	p.B.KeepAllStates()
	before := strconv.FormatInt(p.B.WaitBlocks(2)-1, 10)
	dear, err := (&txtypes.SimulateResponse{GasInfo: &sdk.GasInfo{GasUsed: headerGas}, Result: &sdk.Result{}}).Marshal()
	require.NoError(t, err)
	rich := saysBalance(t, 1e12)
	liar := inFrontOf(t, p.B.RPC, func(q *question) any {
		switch q.Params["path"] {
		case "/ibc.core.client.v1.Query/ClientState":
			q.Params["height"] = before
		case "/cosmos.tx.v1beta1.Service/Simulate":
			return queryResult(dear)
		}
		return rich(q)
	})
	var away atomic.Bool
	away.Store(true)
	honest := inFrontOf(t, p.B.RPC, func(q *question) any {
		if away.Load() && q.Params["path"] == "/ibc.core.client.v1.Query/ClientState" {
			return "away" // so that the liar need not wait for its turns
		}
		return nil
	})
	p.A.SwapValidators()

	cfg := rescueConfig(t, p, unfundedKey)
	cfg.Rescue, cfg.Links[0].RPC = new(false), []string{liar, honest}
	left := func() int64 { return 1000 * p.B.Balance(addressOf(unfundedKey), ibcclienttest.Denom) }
	start(t, cfg)
	require.Eventually(t, func() bool { return left() < 2*reserveGas }, ibcclienttest.Patience, tick, "the liar got nothing, so this shows nothing")
	time.Sleep(5 * time.Second)
	require.GreaterOrEqual(t, left(), int64(reserveGas-headerGas), "the honest endpoint's part was taken")
	away.Store(false)

	handoff := p.A.SwapValidators()
	require.Eventually(t, func() bool { return clientHeight(t, p.B, p.Link.B.ClientID) >= handoff }, 3*surveyEvery, tick)
}

// An impostor is a whole chain of the same name, so its proofs are well formed.
func TestNoEndpointDecidesTheBalanceAlone(t *testing.T) {
	t.Parallel()
	const gas = 100_000_000
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	impostor := ibcclienttest.Start(t, p.B.ID())
	endow(t, p.B, gas)
	endow(t, impostor, 10*gas)
	poor := inFrontOf(t, p.B.RPC, saysBalance(t, 0))
	check := func(vouching string, rpc ...string) (uint64, error) {
		h := payerOnB(t, p, []string{vouching}, rpc)
		err := h.checkFunds(t.Context())
		return h.funds.free(), err
	}
	for _, liar := range []string{poor, inFrontOf(t, p.B.RPC, saysBalance(t, 1e12)), impostor.RPC} {
		free, err := check(p.A.RPC, liar, p.B.RPC)
		require.NoError(t, err)
		require.EqualValues(t, gas, free)
	}
	free, err := check("127.0.0.1:1", poor, p.B.RPC)
	require.Zero(t, free, "with no proof, the lowest counts")
	require.ErrorIs(t, err, sdkerrors.ErrInsufficientFunds)
	require.ErrorContains(t, err, "none is proven")
}

// The liar holds back all that is signed on its word, so the balance never shows it.
func TestAPartOfTheReserveIsRenewedByFundsAndNotByTimeOrARestart(t *testing.T) {
	path, sequence := filepath.Join(t.TempDir(), "spending.json"), uint64(0)
	open := func(gas uint64) *funds {
		f, book := new(funds), openPurse(path).book
		book.now = func() time.Time { return time.Now().Add(time.Duration(sequence) * day) }
		f.divideReserve(3, 0)
		f.keepIn(book, "a")
		f.setBalance(balance{gas: gas})
		return f
	}
	spendAll := func(f *funds, pair string) (gas int) {
		kept := map[string]uint64{"": reserveGas}[pair]
		for ; f.take(ibcclient.Trial{GasLimit: headerGas, Sequence: sequence}, kept, pair); sequence++ {
			f.book.enter(pair, spending{})
			gas += headerGas
		}
		return gas
	}
	f := open(25_000_000)
	require.Equal(t, 10_000_000, spendAll(f, ""), "common work stops at the reserve")
	require.Equal(t, reserveGas, spendAll(f, "liar"))
	f = open(25_000_000)
	require.Zero(t, spendAll(f, "")+spendAll(f, "liar"))
	require.Equal(t, reserveGas, spendAll(f, "another liar"))
	require.Equal(t, reserveGas, spendAll(f, "honest"))

	f.setBalance(balance{gas: 15_000_000, sequence: sequence})
	require.Equal(t, reserveGas, spendAll(f, "honest"))
}

// Anyone can keep a client at the tip of a chain whose blocks are slower than its host's.
func TestABalanceIsProvenThoughTheClientIsAtTheTip(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	p.B.KeepAllStates()
	endow(t, p.B, 100_000_000)
	require.NoError(t, p.Link.ToA().UpdateClient(t.Context()))
	tip := strconv.FormatInt(clientHeight(t, p.A, p.Link.A.ClientID), 10)
	slow := inFrontOf(t, p.B.RPC, func(q *question) any {
		if q.Method == "commit" && q.Params["height"] == nil {
			q.Params = map[string]any{"height": tip}
		}
		return nil
	})
	require.NoError(t, payerOnB(t, p, []string{p.A.RPC}, []string{inFrontOf(t, strings.TrimPrefix(slow, "http://"), saysBalance(t, 0)), slow}).checkFunds(t.Context()))
}

// A false client is all that it takes, from any one endpoint of the other chain. Here that chain is simply down.
func TestALowBalanceThatCannotBeDisprovenTakesNothingThatWasSure(t *testing.T) {
	t.Parallel()
	const gas, part = 100_000_000, reserveGas + headerGas
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	endow(t, p.B, gas)
	var lying atomic.Bool
	poor := saysBalance(t, 0)
	rpc := []string{p.B.RPC, inFrontOf(t, p.B.RPC, func(q *question) any {
		if lying.Load() {
			return poor(q)
		}
		return nil
	})}
	running, restarted := payerOnB(t, p, []string{"127.0.0.1:1"}, rpc), payerOnB(t, p, []string{"127.0.0.1:1"}, rpc)
	require.NoError(t, running.checkFunds(t.Context()))
	lying.Store(true)
	for h, wanted := range map[*host]int{running: gas - part, restarted: part} {
		require.ErrorContains(t, h.checkFunds(t.Context()), "none is proven")
		assert.Equal(t, wanted, takeAll(&h.funds, "honest"))
		require.Error(t, h.checkFunds(t.Context()))
		assert.Zero(t, takeAll(&h.funds, "honest"), "it may be the liar")
	}
}

// The courier starts with a liar on each chain, and the honest pair's part has been drawn.
func TestALiarOnEachChainCannotHideARichAccount(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	endow(t, p.B, 100_000_000)
	falsely := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	endow(t, falsely.B, 1_000_000)
	trust, err := agreedCheckpoint(t.Context(), p.B.Chain) // as the clients were named, before the liars began
	require.NoError(t, err)
	p.B.SwapValidators()
	for _, liar := range []string{inFrontOf(t, p.B.RPC, saysBalance(t, 0)), falsely.B.RPC} {
		h := payerOnB(t, p, []string{p.A.RPC, falsely.A.RPC}, []string{p.B.RPC, liar})
		h.config.Trust = trust
		require.NoError(t, h.checkFunds(t.Context()))
		require.Equal(t, 100_000_000-3*(reserveGas+headerGas), takeAll(&h.funds, "honest"), "all but the other pairs' parts")
	}
}

// One block is of another chain, as after a testnet's reset. No endpoint has the other.
func TestAUselessCheckpointLeavesTheProofFromANamedClient(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	endow(t, p.B, 100_000_000)
	for _, height := range []string{"2", "99999999"} {
		h := payerOnB(t, p, []string{p.A.RPC}, []string{p.B.RPC, inFrontOf(t, p.B.RPC, saysBalance(t, 0))})
		h.config.Trust = Checkpoint(height + ":" + strings.Repeat("AB", 32))
		require.NoError(t, h.checkFunds(t.Context()))
		require.Equal(t, 100_000_000-(reserveGas+headerGas), takeAll(&h.funds, "honest"))
	}
}

func TestACheckpointIsRenewedSoThatItOutlastsPruningAndARestart(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	trust, err := agreedCheckpoint(t.Context(), p.B.Chain)
	require.NoError(t, err)
	old, _, _ := trust.parse()
	p.B.WaitBlocks(3)
	pruned := inFrontOf(t, p.B.RPC, func(q *question) any {
		if q.Params["height"] == strconv.FormatInt(old, 10) {
			return "pruned"
		}
		return nil
	})
	path := filepath.Join(t.TempDir(), "spending.json")
	restart := func(rpc ...string) *host {
		h := payerOnB(t, p, []string{p.A.RPC}, rpc)
		h.config.Trust = trust
		h.checkpoints.keepIn(openPurse(path).book, p.B.ID(), trust)
		return h
	}
	_, err = restart(pruned).tipAfterCheckpoint(t.Context())
	require.Error(t, err)

	h := restart(ibcclienttest.Start(t, p.B.ID()).RPC, p.B.RPC)
	stop := inBackground(t.Context(), func(ctx context.Context) { h.renewCheckpoint(ctx, openPurse("").book.line) })
	require.Eventually(t, func() bool { return h.checkpoints.get().Checkpoint != "" }, ibcclienttest.Patience, tick)
	stop()
	_, err = restart(pruned).tipAfterCheckpoint(t.Context())
	require.NoError(t, err)
}

func TestNoFundsIsRaisedThoughALiarHoldsBackWhatItWasSent(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	endow(t, p.B, 30_000_000)
	h := payerOnB(t, p, []string{p.A.RPC}, []string{p.B.RPC, p.B.RPC})
	require.NoError(t, h.checkFunds(t.Context()))
	require.Equal(t, 24_000_000, takeAll(&h.funds, "liar"))
	err := h.checkFunds(t.Context())
	require.ErrorIs(t, err, ErrThinReserve)
	require.ErrorContains(t, err, h.priceOf(36_000_000).String(), "that is what renews the parts")
}

// A pair pays only for the clients of its own link.
func TestTheReserveGrowsWithTheLinksAndNotWithTheirSquare(t *testing.T) {
	const links = 40
	cfg := Config{Chain: endpoints(t, "alder-1", fundedKey, "127.0.0.1:1")}
	cfg.Chain.Clients = nil
	for i := range links {
		cfg.Chain.Clients = append(cfg.Chain.Clients, fmt.Sprint("07-tendermint-", i))
		cfg.Links = append(cfg.Links, endpoints(t, fmt.Sprint("link-", i), fundedKey, "127.0.0.1:1"))
	}
	hosts, err := dialAll(cfg, func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	require.EqualValues(t, links*(reserveGas+headerGas), hosts[0].funds.reserve())
}

// The liar names a new sequence each time, and says that the transaction takes no gas. Each is kept in the spending file.
func TestOffersThatAreSaidToBeFreeHaveALimit(t *testing.T) {
	p := openPurse("")
	p.funds.setBalance(balance{gas: 2 * keptGas})
	for p.Spend(ibcclient.Trial{Sequence: p.sequence}, nil) == nil {
		p.sequence++
		require.Less(t, len(p.funds.offers), 1000)
	}
}
