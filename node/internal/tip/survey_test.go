package tip

import (
	"testing"

	"github.com/cometbft/cometbft/p2p"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mux"
)

func TestOnlyOneOfOurNodesThatIsCurrentKnowsTheLatestBlock(t *testing.T) {
	status := func(chain string, channel byte, catchingUp bool) *coretypes.ResultStatus {
		return &coretypes.ResultStatus{
			NodeInfo: p2p.DefaultNodeInfo{Network: chain, Channels: []byte{channel}},
			SyncInfo: coretypes.SyncInfo{LatestBlockHeight: 7, CatchingUp: catchingUp},
		}
	}
	const ours, consensus = byte(mux.Urgent), 0x20
	require.EqualValues(t, 7, knownLatest(status("chain", ours, false), "chain"))
	require.Zero(t, knownLatest(status("chain", ours, true), "chain"))
	require.Zero(t, knownLatest(status("chain", consensus, false), "chain"))
	require.Zero(t, knownLatest(status("another", ours, false), "chain"))
}
