package courier

import (
	"encoding/base64"
	"fmt"
	"sync"
	"testing"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// The endpoint holds the first transaction for as long as that is valid, as one does that asks less than the validators.
func TestATransactionThatNoBlockTakesFreesItsSequence(t *testing.T) {
	t.Parallel()
	chain := ibcclienttest.Start(t, "alder-1")
	var first sync.Once
	var held string
	var body txtypes.TxBody
	endpoint := inFrontOf(t, chain.RPC, func(q *question) any {
		if q.Method != "broadcast_tx_sync" {
			return nil
		}
		first.Do(func() {
			var raw txtypes.TxRaw
			held = fmt.Sprint(q.Params["tx"])
			tx, _ := base64.StdEncoding.DecodeString(held)
			assert.NoError(t, raw.Unmarshal(tx))
			assert.NoError(t, body.Unmarshal(raw.BodyBytes))
		})
		height, _ := chain.Height(t.Context())
		if q.Params["tx"] == held && (body.TimeoutHeight == 0 || uint64(height) <= body.TimeoutHeight+1) {
			return coretypes.ResultBroadcastTx{}
		}
		return nil
	})
	h, err := dial(endpoints(t, chain.ID(), fundedKey, endpoint), func(a *ibcclient.Account) ibcclient.Submitter { return a })
	require.NoError(t, err)
	payment := &banktypes.MsgSend{FromAddress: h.sender.Address(), ToAddress: h.sender.Address(), Amount: sdk.NewCoins(sdk.NewInt64Coin(ibcclienttest.Denom, 1))}
	_, err = h.sender.Submit(t.Context(), payment)
	require.ErrorContains(t, err, "in no block yet")
	require.NotZero(t, body.TimeoutHeight, "it would be held for good")
	require.Equal(t, Refused, h.priceRisk().Cause)
	_, err = chain.WaitFor(t.Context(), int64(body.TimeoutHeight)+2)
	require.NoError(t, err)
	_, err = h.sender.Submit(t.Context(), payment)
	require.NoError(t, err)
	require.Zero(t, h.priceRisk())
}
