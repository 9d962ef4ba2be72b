package statesync

import (
	"testing"
	"time"

	"github.com/cosmos/cosmos-sdk/server"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/home"
)

func TestOnlyAHaltThatTheChainHasReachedIsABarToSkipping(t *testing.T) {
	for setting, halt := range map[string]uint64{server.FlagHaltHeight: 20, server.FlagHaltTime: 2000} {
		h := &home.Home{ServerCtx: server.NewDefaultContext()}
		require.NoError(t, checkNoHaltBy(h, 20, time.Unix(2000, 0)))
		h.ServerCtx.Viper.Set(setting, halt)
		require.NoError(t, checkNoHaltBy(h, 19, time.Unix(1999, 0)))
		require.ErrorContains(t, checkNoHaltBy(h, 20, time.Unix(2000, 0)), setting)
	}
}
