package load

import (
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/rehearsable"
)

func TestAFilledTemplateIsWhatTheDaemonWouldHaveEncoded(t *testing.T) {
	const prefix = "elsewhere"
	pack := func(msg sdk.Msg) *codectypes.Any {
		packed, err := codectypes.NewAnyWithValue(msg)
		require.NoError(t, err)
		return packed
	}
	blank := func(text string) string { return WithStandIns(text, prefix, "coin") }
	template := pack(&transfertypes.MsgTransfer{Sender: blank("{sender}"), Receiver: blank("{recipient}"), Memo: blank("{denom} {number} for {sender}")})

	on := Chain{Prefix: prefix}
	sender, recipient := on.spell([]byte("twenty bytes of one.")), on.spell([]byte("twenty of the other."))
	filled := pack(Blanks{Sender: sender, Recipient: recipient, Number: 7}.Fill(rehearsable.Message{TypeURL: template.TypeUrl, Value: template.Value}, prefix))
	wanted := pack(&transfertypes.MsgTransfer{Sender: sender, Receiver: recipient, Memo: "coin 100000007 for " + sender})
	require.Equal(t, wanted.TypeUrl, filled.TypeUrl)
	require.Equal(t, wanted.Value, filled.Value)
}
