package ibcclient_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func payItself(t *testing.T, chain *ibcclient.Chain, options ibcclient.AccountOptions) error {
	account, err := ibcclient.NewAccount(chain, ibcclienttest.Key(0), options)
	require.NoError(t, err)
	_, err = account.Submit(t.Context(), &banktypes.MsgSend{FromAddress: account.Address(), ToAddress: account.Address(), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1))})
	return err
}

// reply is the answer of a stock node, which is a code, or of one of ours, which is an error.
func reply(w http.ResponseWriter, request []byte, code int, text string) {
	var call struct{ ID int }
	_ = json.Unmarshal(request, &call)
	if code > 0 {
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,"result":{"code":%d,"codespace":"sdk","log":%q}}`, call.ID, code, text)
	} else {
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,"error":{"code":-32603,"message":"Internal error","data":%q}}`, call.ID, text)
	}
}

const notKept = "this node has not kept the transaction"

func TestARefusalThatMayPassIsTakenToTheNextEndpoint(t *testing.T) {
	t.Parallel()
	host := ibcclienttest.Start(t, "alder-1")
	for text, code := range map[string]int{
		"insufficient fees":                   13,
		"no room":                             20,
		"mempool is full: number of txs 5000": 0,
		notKept + ", which the application refuses for now (sdk 13): insufficient fees":              0,
		notKept + ": the mempool has no room":                                                        0,
		"catching up, or cut off, so " + notKept + ": account sequence mismatch, expected 99, got 0": 0,
	} {
		refuses := func(w http.ResponseWriter, request []byte) bool {
			broadcast := bytes.Contains(request, []byte("broadcast_tx"))
			if broadcast {
				reply(w, request, code, text)
			}
			return broadcast
		}
		require.NoError(t, payItself(t, meddledWith(t, host, refuses, host.RPC), ibcclient.AccountOptions{}), text)
		alone := meddledWith(t, host, refuses).Broadcast(t.Context(), []byte("tx"))
		require.Error(t, alone)
		if strings.HasSuffix(text, "fees") {
			require.ErrorIs(t, alone, sdkerrors.ErrInsufficientFee)
		} else if !strings.HasPrefix(text, "catching") {
			require.True(t, ibcclient.FoundNoRoom(alone), text)
		}
	}
}

// The transaction has been taken, and runs. It is offered again before the index shows it.
func TestAFeeThatIsRefusedLaterIsNotTakenForFailure(t *testing.T) {
	t.Parallel()
	var broadcasts atomic.Int64
	chain := meddledWith(t, ibcclienttest.Start(t, "alder-1"), func(w http.ResponseWriter, request []byte) bool {
		switch {
		case bytes.Contains(request, []byte("broadcast_tx")) && broadcasts.Add(1) > 1:
			reply(w, request, 0, notKept+", which the application refuses for now (sdk 13): insufficient fees")
		case bytes.Contains(request, []byte(`"method":"tx"`)) && broadcasts.Load() < 2:
			reply(w, request, 0, "tx not found")
		default:
			return false
		}
		return true
	})
	require.NoError(t, payItself(t, chain, ibcclient.AccountOptions{}))
}

func TestNoIndexIsNotTakenForNotYet(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, payItself(t, ibcclienttest.StartUnindexed(t, "alder-1").Chain, ibcclient.AccountOptions{}), ibcclient.ErrNoIndex)
}

func TestAFeeIsOfferedInACoinOfTwoLetters(t *testing.T) {
	t.Parallel()
	price, err := ibcclient.ParseGasPrice("100000000au")
	require.NoError(t, err)
	host := ibcclienttest.Start(t, "alder-1")
	var offered atomic.Bool
	chain := meddledWith(t, host, func(_ http.ResponseWriter, request []byte) bool {
		offered.CompareAndSwap(false, asksFor(request, "\x02au\x12\x09100000000")) // as the fee for one gas is encoded
		return false
	})
	_ = payItself(t, chain, ibcclient.AccountOptions{GasPrice: price}) // this chain has no such coin
	require.True(t, offered.Load())
}
