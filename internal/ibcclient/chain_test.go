package ibcclient_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/testport"
)

// liar forwards to an honest endpoint, and rewrites its answers.
func liar(t *testing.T, honest, pattern, replacement string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response, err := http.Post("http://"+honest, "application/json", r.Body)
		if !assert.NoError(t, err) {
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		_, _ = io.Copy(w, bytes.NewReader(regexp.MustCompile(pattern).ReplaceAll(body, []byte(replacement))))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestDeadAndLyingEndpointsAreLeftBehind(t *testing.T) {
	t.Parallel()
	honest := ibcclienttest.Start(t, "alder-1")
	key := []byte("nextClientSequence")
	read := func(endpoints ...string) (ibcclient.Proven, error) {
		chain, err := ibcclient.Dial(honest.ID(), endpoints...)
		require.NoError(t, err)
		tip, err := chain.Tip(t.Context())
		if err != nil {
			return ibcclient.Proven{}, err
		}
		return chain.Prove(t.Context(), tip, "ibc", key)
	}
	for name, bad := range map[string]string{
		"dead":          testport.Reserve(t),
		"another chain": ibcclienttest.Start(t, "birch-1").RPC,
		"false header":  liar(t, honest.RPC, `"app_hash":"....`, `"app_hash":"0000`),
		"false power":   liar(t, honest.RPC, `"voting_power":"1"`, `"voting_power":"2"`),
		"false value":   liar(t, honest.RPC, `"value":"AAAAAAAAAAA="`, `"value":"AAAAAAAAAAE="`),
		"false absence": liar(t, honest.RPC, `"value":"AAAAAAAAAAA="`, `"value":null`),
		"empty answers": liar(t, honest.RPC, `(?s)"result":.*`, `"result":{}}`),
	} {
		_, err := read(bad)
		require.Error(t, err, name)
		proven, err := read(bad, honest.RPC)
		require.NoError(t, err, name)
		require.Equal(t, make([]byte, 8), proven.Value, name)
	}
}

func TestAnAccountSurvivesOthersUsingItsKey(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	payee := chain.NewAccount().Address()
	before := chain.Balance(payee, ibcclienttest.Denom)
	pay := func(account *ibcclient.Account, amount int64) error {
		_, err := account.Submit(t.Context(), &banktypes.MsgSend{
			FromAddress: account.Address(), ToAddress: payee, Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, amount))})
		return err
	}
	var twins [2]*ibcclient.Account
	for i := range twins {
		var err error
		twins[i], err = ibcclient.NewAccount(chain.Chain, ibcclienttest.Key(0), ibcclient.AccountOptions{GasPrice: sdk.NewInt64DecCoin(ibcclienttest.Denom, 1)})
		require.NoError(t, err)
	}
	for i := range 6 {
		require.NoError(t, pay(twins[i%2], 1))
	}
	require.Equal(t, before+6, chain.Balance(payee, ibcclienttest.Denom))

	funds := chain.Balance(twins[0].Address(), ibcclienttest.Denom)
	require.ErrorIs(t, pay(twins[0], 1e15), sdkerrors.ErrInsufficientFunds)
	require.Equal(t, funds, chain.Balance(twins[0].Address(), ibcclienttest.Denom), "what was bound to fail cost no fee")
}

// A node that has just restarted wants the account number 0 of everyone, in the words that any node has for the account that is number 0.
func TestANodeThatWantsAccountNumberZeroHasNotRefusedForTheChain(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	for number, isTheChainsWord := range []bool{false, true} {
		key := ibcclienttest.Key(number)
		address := sdk.AccAddress(key.PubKey().Address())
		send := banktypes.NewMsgSend(address, address, sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1)))
		tx, err := ibcclient.Tx{ChainID: chain.ID(), AccountNumber: 7, Msgs: []sdk.Msg{send}, Gas: 200_000}.Sign(key)
		require.NoError(t, err)
		err = chain.Broadcast(t.Context(), tx)
		require.ErrorContains(t, err, "signature verification failed")
		_, refused := errors.AsType[*ibcclient.Refusal](err)
		require.Equal(t, isTheChainsWord, refused)
	}
}
