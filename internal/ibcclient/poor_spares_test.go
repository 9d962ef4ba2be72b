package ibcclient_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

type rpcCall struct {
	ID     int            `json:"id"`
	Method string         `json:"method"`
	Params map[string]any `json:"params"`
}

// proxyOf passes on the calls that intercept does not answer, as that has left them.
func proxyOf(t *testing.T, node *ibcclienttest.Chain, intercept func(http.ResponseWriter, *rpcCall) (answered bool)) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call rpcCall
		if json.NewDecoder(r.Body).Decode(&call) != nil || intercept(w, &call) {
			return
		}
		body, _ := json.Marshal(call)
		if response, err := http.Post("http://"+node.RPC, "application/json", bytes.NewReader(body)); err == nil {
			defer response.Body.Close()
			_, _ = io.Copy(w, response.Body)
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func accountOn(t *testing.T, chain *ibcclient.Chain, options ibcclient.AccountOptions) *ibcclient.Account {
	account, err := ibcclient.NewAccount(chain, ibcclienttest.Key(0), options)
	require.NoError(t, err)
	return account
}

func payOnce(t *testing.T, account *ibcclient.Account) error {
	_, err := account.Submit(t.Context(), &banktypes.MsgSend{
		FromAddress: account.Address(), ToAddress: account.Address(), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1)),
	})
	return err
}

func TestAnEndpointThatLagsByALifetimeGetsNoExpiredTransaction(t *testing.T) {
	t.Parallel()
	const shown, lifetime = 20, 100
	node := ibcclienttest.Start(t, "alder-1")
	_, err := node.WaitFor(t.Context(), shown+lifetime+1)
	require.NoError(t, err)
	chain, err := ibcclient.Dial(node.ID(), proxyOf(t, node, func(_ http.ResponseWriter, call *rpcCall) bool {
		if call.Method == "header" && call.Params["height"] == nil {
			call.Params["height"] = strconv.Itoa(shown)
		}
		return false
	}))
	require.NoError(t, err)
	require.NoError(t, payOnce(t, accountOn(t, chain, ibcclient.AccountOptions{Lifetime: lifetime})))
}

func TestATransactionIsOfferedToAnEndpointThatIsBehind(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	mute := func(w http.ResponseWriter, call *rpcCall) bool {
		if call.Method != "broadcast_tx_sync" {
			return false
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,"result":{"code":0}}`, call.ID)
		return true
	}
	chain, err := ibcclient.Dial(node.ID(), proxyOf(t, node, mute), proxyOf(t, node, mute), node.RPC)
	require.NoError(t, err)
	chain.SetBehind(1, true)
	chain.SetBehind(2, true)
	require.NoError(t, payOnce(t, accountOn(t, chain, ibcclient.AccountOptions{})))
}

func TestALimitedEndpointIsWaitedForOnlyIfItIsNeeded(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	answersAfterRefusals := func(ctx context.Context, otherIsDown bool) bool {
		const refusals = 2
		var calls atomic.Int32
		failing := func(status int, fails func() bool) string {
			return proxyOf(t, node, func(w http.ResponseWriter, _ *rpcCall) bool {
				failed := fails()
				if failed {
					w.WriteHeader(status)
				}
				return failed
			})
		}
		chain, err := ibcclient.Dial(node.ID(),
			failing(http.StatusTooManyRequests, func() bool { return calls.Add(1) <= refusals }),
			failing(http.StatusBadGateway, func() bool { return otherIsDown }))
		require.NoError(t, err)
		_, err = chain.Height(ctx)
		require.NoError(t, err)
		require.Zero(t, chain.Preferred(), "it has lost its turn, and the other may be a liar")
		return calls.Load() > refusals
	}
	require.False(t, answersAfterRefusals(t.Context(), false), "it was waited for beside a good endpoint")
	require.True(t, answersAfterRefusals(t.Context(), true))
	require.True(t, answersAfterRefusals(ibcclient.InTurn(t.Context()), false))
}

func TestALimitedEndpointIsNotLeftForASpareThatIsBehind(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	var refused, spareAsked atomic.Bool
	limited := proxyOf(t, node, func(w http.ResponseWriter, _ *rpcCall) bool {
		if refused.Swap(true) {
			return false
		}
		w.Header().Set("Retry-After", "11") // longer than an endpoint has to answer
		w.WriteHeader(http.StatusTooManyRequests)
		return true
	})
	chain, err := ibcclient.Dial(node.ID(), limited, proxyOf(t, node, func(http.ResponseWriter, *rpcCall) bool {
		spareAsked.Store(true)
		return false
	}))
	require.NoError(t, err)
	chain.SetBehind(1, true)
	_, err = chain.Height(t.Context())
	require.NoError(t, err)
	require.False(t, spareAsked.Load())
}

// The endpoint's index never has the transaction, which has expired by the time it is offered again.
func TestATransactionThatRanUnseenIsNotCalledPassedOver(t *testing.T) {
	t.Parallel()
	node := ibcclienttest.Start(t, "alder-1")
	var offered atomic.Bool
	chain, err := ibcclient.Dial(node.ID(), proxyOf(t, node, func(w http.ResponseWriter, call *rpcCall) bool {
		if call.Method == "tx" {
			call.Params["hash"] = make([]byte, 32)
		}
		if call.Method != "broadcast_tx_sync" || !offered.Swap(true) {
			return false
		}
		node.WaitBlocks(6)
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,"result":{"codespace":"sdk","code":%d}}`, call.ID, sdkerrors.ErrTxTimeoutHeight.ABCICode())
		return true
	}))
	require.NoError(t, err)
	account := accountOn(t, chain, ibcclient.AccountOptions{Lifetime: 100})
	require.ErrorContains(t, payOnce(t, account), "in no block")
	require.False(t, account.PassedOver(time.Hour))
}
