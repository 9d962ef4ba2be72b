//go:build ignore

package comet_test

import (
	"testing"
	"time"

	cmtsync "github.com/cometbft/cometbft/libs/sync"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/compat/internal/private"
)

func TestACalmReactorStillFollowsConsensus(t *testing.T) {
	c := build(t)
	env, err := c.ConfigureRPC()
	require.NoError(t, err)
	require.NoError(t, comet.Calm(c.ConsensusReactor(), env.ConsensusState.(*comet.Consensus)))
	copied, err := private.Field[comet.RoundState](c.ConsensusReactor(), "rs")
	require.NoError(t, err)
	lock, err := private.Field[cmtsync.RWMutex](c.ConsensusReactor(), "rsMtx")
	require.NoError(t, err)
	c.runTo(t, 2)
	require.Eventually(t, func() bool {
		lock.RLock()
		defer lock.RUnlock()
		return copied.Height > 2
	}, time.Minute, time.Millisecond)
}
