//go:build e2e && slow

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoPacketIsRefundedWhateverRelayersDo(t *testing.T) {
	t.Parallel()
	r := rehearse(t, "../scenarios/no-refunds.toml")
	require.Zero(t, r.Exit)
	require.Equal(t, r.Packets.Sent, r.Packets.Received, "so none was refunded, and no channel closed")
	require.NotNil(t, r.Links.AllRecovered)
	require.Less(t, *r.Links.AllRecovered, 15.0)
}

func TestCouriersLeavePacketsToHealthyRelayers(t *testing.T) {
	t.Parallel()
	r := rehearse(t, "../scenarios/rival-relayers.toml")
	require.Zero(t, r.Exit)
	require.Less(t, 100*r.Packets.Rescued, r.Packets.Sent)
}

func TestALateRelayerSettlesAGreatBacklog(t *testing.T) {
	t.Parallel()
	r := rehearse(t, "../scenarios/backlog.toml")
	require.Zero(t, r.Exit)
	require.Greater(t, r.Packets.Sent, 25_000)
	require.Greater(t, 3*r.Packets.Refunded, r.Packets.Sent)
}
