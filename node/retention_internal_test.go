package node

import (
	"testing"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"github.com/stretchr/testify/require"
)

func TestTheSDKsDefaultPruningCountsAsKeepingHistory(t *testing.T) {
	var h home
	h.sdk.Pruning = pruningtypes.PruningOptionDefault // which keeps 362,880 versions
	require.True(t, h.retention().Versions.Long())
}
