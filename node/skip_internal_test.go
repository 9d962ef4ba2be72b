package node

import (
	"testing"
	"time"

	"github.com/cosmos/cosmos-sdk/server"
	"github.com/stretchr/testify/require"
)

func TestOnlyAHaltThatTheChainHasReachedIsABarToSkipping(t *testing.T) {
	for setting, halt := range map[string]uint64{server.FlagHaltHeight: 20, server.FlagHaltTime: 2000} {
		h := &home{serverCtx: server.NewDefaultContext()}
		require.NoError(t, h.checkNoHaltBy(20, time.Unix(2000, 0)))
		h.serverCtx.Viper.Set(setting, halt)
		require.NoError(t, h.checkNoHaltBy(19, time.Unix(1999, 0)))
		require.ErrorContains(t, h.checkNoHaltBy(20, time.Unix(2000, 0)), setting)
	}
}
