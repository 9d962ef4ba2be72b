package rounds

import (
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// steady is a chain whose blocks are all so far apart.
type steady struct {
	wholeBlocks
	interval time.Duration
}

func (s steady) LoadBlockMeta(height int64) *cmttypes.BlockMeta {
	return &cmttypes.BlockMeta{Header: cmttypes.Header{Time: time.Unix(0, 0).Add(time.Duration(height) * s.interval)}}
}

func TestARestartDoesNotRefillTheReserve(t *testing.T) {
	reserveAt := func(height int64, interval time.Duration) time.Duration {
		r := newRounds(nil, &cmtconfig.ConsensusConfig{TimeoutCommit: time.Second}, steady{interval: interval}, nil)
		r.startAt(height)
		return r.pace.reserve
	}
	require.Zero(t, reserveAt(1e6, time.Second/2), "it has always been busy")
	require.Equal(t, fullReserve, reserveAt(1e6, time.Second))
	require.Equal(t, fullReserve, reserveAt(1, 0))
	require.Equal(t, fullReserve-250*time.Second, reserveAt(1003, time.Second/4))
}
