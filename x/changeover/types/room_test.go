package types

import (
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

// A release of CometBFT that sets more aside must fail this.
func TestTheLeastLimitsLeaveRoomByCometBFTsOwnCount(t *testing.T) {
	require.Equal(t, cmttypes.MaxVotesCount, handoff.MaxMembers)
	for _, validators := range []int{1, 180, handoff.MaxMembers} {
		for _, evidence := range []int64{0, cmttypes.MaxBlockSizeBytes} {
			limits := BlockLimits{Bytes: 1, EvidenceBytes: evidence}.WithRoomFor(validators)
			require.LessOrEqual(t, limits.Bytes, int64(cmttypes.MaxBlockSizeBytes))
			require.GreaterOrEqual(t, limits.EvidenceBytes, EvidenceRoom(validators))
			require.GreaterOrEqual(t, cmttypes.MaxDataBytes(limits.Bytes, limits.EvidenceBytes, validators), int64(leastTxRoom))
			require.Equal(t, limits, limits.WithRoomFor(validators))
		}
	}
}
