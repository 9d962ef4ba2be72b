package history

import (
	"testing"

	pruningtypes "cosmossdk.io/store/pruning/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/home"
)

func TestTheSDKsDefaultPruningCountsAsKeepingHistory(t *testing.T) {
	h := &home.Home{}
	h.SDK.Pruning = pruningtypes.PruningOptionDefault // which keeps 362,880 versions
	require.True(t, RetentionOf(h).Versions.Long())
}
