package courier

import (
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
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
		hosts, err := dialAll(Config{Chain: endpoints(t, p.A.ID(), fundedKey, vouching), Links: []ChainConfig{endpoints(t, p.B.ID(), unfundedKey, rpc...)}},
			func(a *ibcclient.Account) ibcclient.Submitter { return a })
		require.NoError(t, err)
		err = hosts[1].checkFunds(t.Context())
		return hosts[1].funds.free(), err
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
	takeAll := func(f *funds, pair string) (gas int) {
		kept := map[string]uint64{"": reserveGas}[pair]
		for ; f.take(ibcclient.Trial{GasLimit: headerGas, Sequence: sequence}, kept, pair); sequence++ {
			f.book.enter(pair, spending{})
			gas += headerGas
		}
		return gas
	}
	f := open(25_000_000)
	require.Equal(t, 10_000_000, takeAll(f, ""), "common work stops at the reserve")
	require.Equal(t, reserveGas, takeAll(f, "liar"))
	f = open(25_000_000)
	require.Zero(t, takeAll(f, "")+takeAll(f, "liar"))
	require.Equal(t, reserveGas, takeAll(f, "another liar"))
	require.Equal(t, reserveGas, takeAll(f, "honest"))

	f.setBalance(balance{gas: 15_000_000, sequence: sequence})
	require.Equal(t, reserveGas, takeAll(f, "honest"))
}
