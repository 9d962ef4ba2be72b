package node_test

import (
	"math/rand/v2"
	"os"
	"testing"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/stretchr/testify/require"
)

// An application that adds a store reads the file at every start, and fails at an empty one.
func TestTheNoteOfAnUpgradeOutlivesALossOfPower(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.kind = "version-1"
	disk := newVolatileDisk(validator)
	start(validator)
	validator.submit(payment(t, 50))
	validator.awaitLog("CONSENSUS FAILURE")
	validator.kill()
	disk.losePower(t, rand.New(rand.NewPCG(1, 1)), func() tear { return tearAll })
	note, err := os.ReadFile(validator.path("data", upgradetypes.UpgradeInfoFilename))
	require.NoError(t, err)
	require.Contains(t, string(note), planInfo)
}
