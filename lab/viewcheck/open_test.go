package viewcheck

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/x/changeover/types"
)

func TestAnOverlapsOldValidatorShowsTheBlocksThatItMisses(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "B173", "its missed blocks are not counted") {
		return
	}
	c := newChain(t, founders...)
	c.handOver(listOf(members...), types.Rules{Overlap: new(time.Hour)}, members...)
	require.Contains(t, names(c.page(0).Active), "old1")
	c.down = []string{"old1", "new1"}
	c.blocks(5)
	missed := func(name string) int64 {
		status, said := get(c.view + "/cosmos/slashing/v1beta1/signing_infos/" + valconsOf(name))
		require.Equal(t, http.StatusOK, status, said)
		var answer struct {
			Info struct {
				Missed int64 `json:"missed_blocks_counter,string"`
			} `json:"val_signing_info"`
		}
		require.NoError(t, json.Unmarshal([]byte(said), &answer))
		return answer.Info.Missed
	}
	require.EqualValues(t, 5, missed("new1"))
	require.EqualValues(t, 5, missed("old1"), "its missed blocks are not counted")
}

// Explorers derive that account from the operator's address.
func TestANodeTakesNoPaymentToTheAccountOfAMadeUpOperator(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "U3", "nobody has the key to these coins") {
		return
	}
	c := onAList(t)
	operator := Find(c.page(0).Active, "new1").Operator
	require.Contains(t, operator, "1n0stake0")
	payment := banktypes.NewMsgSend(accountOf("rich"), sdk.AccAddress(must(sdk.ValAddressFromBech32(operator))), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
	_, err := c.app.MsgServiceRouter().Handler(payment)(c.state(), payment)
	require.Error(t, err, "nobody has the key to these coins")
}
