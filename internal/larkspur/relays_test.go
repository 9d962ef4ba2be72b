package larkspur_test

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestARelayThatIsMostlyRedundantIsKeptOutOfTheMempool(t *testing.T) {
	c := newChain(t)
	for _, sequence := range []uint64{1, 2} {
		c.IBCKeeper.ChannelKeeper.SetPacketReceipt(c.ctx(), "transfer", "channel-0", sequence)
	}
	c.block()
	refusal := func(sequences ...uint64) uint32 {
		var msgs []sdk.Msg
		for _, sequence := range sequences {
			packet := channeltypes.NewPacket([]byte("data"), sequence, "transfer", "channel-1", "transfer", "channel-0", clienttypes.ZeroHeight(), 1)
			msgs = append(msgs, channeltypes.NewMsgRecvPacket(packet, []byte("proof"), clienttypes.NewHeight(0, 1), people.Address(1).String()))
		}
		response, err := c.CheckTx(&abci.RequestCheckTx{Tx: larkspurtest.Tx(t, people, 1, 0, msgs...)})
		require.NoError(t, err)
		return response.Code
	}
	require.Equal(t, channeltypes.ErrRedundantTx.ABCICode(), refusal(1, 2, 3))
	require.Equal(t, channeltypes.ErrChannelNotFound.ABCICode(), refusal(1, 2, 3, 4), "half is left to ibc-go's own check")
}
