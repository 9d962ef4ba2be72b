package node

import (
	"testing"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/home"
)

func TestByDefaultThousandsOfWalletsMayWaitAndAnyOtherSettingStands(t *testing.T) {
	h := &home.Home{Comet: cmtconfig.DefaultConfig(), SDK: *serverconfig.DefaultConfig(), Log: log.NewNopLogger()}
	fitConnections(h)
	require.Equal(t, 4500, h.Comet.RPC.MaxOpenConnections)
	require.EqualValues(t, 4500, h.SDK.API.MaxOpenConnections)

	h.Comet.RPC.MaxOpenConnections, h.SDK.API.MaxOpenConnections = 50, 60
	fitConnections(h)
	require.Equal(t, 50, h.Comet.RPC.MaxOpenConnections)
	require.EqualValues(t, 60, h.SDK.API.MaxOpenConnections)
}
