package gather

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestAVoucherIsNamedOnTheProviderByItsWholePath(t *testing.T) {
	chain := ibcclienttest.Start(t, "alder-1")
	network := Network{Chain: chain.Chain}
	channel := ibcclient.Channel{A: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}, B: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-9"}}
	for here, there := range map[string]string{
		"ulark":                   "transfer/channel-9/ulark",
		"transfer/channel-0/usor": "transfer/channel-9/transfer/channel-0/usor",
		"transfer/channel-1/umer": "umer",
	} {
		coin := transfertypes.ExtractDenomFromPath(here)
		chain.AtEndBlock(func(ctx sdk.Context) { chain.App.TransferKeeper.SetDenom(ctx, coin) })
		chain.WaitBlocks(2)
		name, err := network.RewardDenom(t.Context(), coin.IBCDenom(), channel)
		require.NoError(t, err)
		require.Equal(t, transfertypes.ExtractDenomFromPath(there).IBCDenom(), name, here)
	}
	_, err := network.RewardDenom(t.Context(), transfertypes.ExtractDenomFromPath("transfer/channel-0/unseen").IBCDenom(), channel)
	require.ErrorContains(t, err, "does not say where")
}
