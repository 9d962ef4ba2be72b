package node

import (
	"testing"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

func TestTheSDKsDefaultPruningCountsAsKeepingHistory(t *testing.T) {
	if knownbug.Open(t, "T15") {
		return
	}
	var h home
	h.sdk.Pruning = pruningtypes.PruningOptionDefault // which keeps 362,880 versions
	require.True(t, h.retention().Versions.Long())
}
