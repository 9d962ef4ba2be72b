//go:build e2e && slow

package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAChainOnSDK54ChangesHandsThoughNodesFail(t *testing.T) { rehearseFamily(t, "sdk54") }
func TestAChainOnSDK55ChangesHandsThoughNodesFail(t *testing.T) { rehearseFamily(t, "sdk55") }

// daemonOn is built by "make sdk54" or "make sdk55". Every other program is on SDK 0.53.
func daemonOn(family string) string { return filepath.Join(binDir, family, "larkspurd") }

func rehearseFamily(t *testing.T, family string) {
	t.Parallel()
	r := rehearseWith(t, binDir, "../scenarios/families.toml", "--daemon", daemonOn(family))
	require.Zero(t, r.Exit)
	require.Equal(t, "switched", r.Outcome)
	require.True(t, r.Audit.Passed)
	require.Greater(t, r.Audit.Checked.Replayed, r.HandoffHeight)
	require.Positive(t, r.Payments.Saved)
	require.Equal(t, r.Payments.Offered, r.Payments.Saved)
	require.Positive(t, r.Packets.Received)
	require.Equal(t, r.Links.Total, r.Links.Following)
}
