//go:build slow

package signer_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/privval"
	"github.com/stretchr/testify/require"
)

// One of four is away. Another votes at the undecided height, and then loses all but its p2p key and its signer.
func TestARemoteSignerThatLostItsMachineInAStallGetsItsWarrantBack(t *testing.T) {
	a, b, c, d := fourEquals(t)
	cfg, elsewhere := b.config(), filepath.Join(t.TempDir(), "state.json")
	require.NoError(t, os.Rename(cfg.PrivValidatorStateFile(), elsewhere))
	key := privval.LoadFilePV(cfg.PrivValidatorKeyFile(), elsewhere)
	b.signRemotely(key)
	start(a, b, c, d)
	require.Eventually(t, func() bool { return b.lastSigned().Height > 2 }, deadline, poll)
	stop(b) // so that it is sure to have made a call with its warrant
	b.signRemotely(key)
	start(b)
	require.Eventually(t, func() bool { return b.guard.Doubt() == nil && b.height() >= c.height() }, deadline, poll)
	stop(a, d)
	require.Eventually(t, func() bool {
		return b.lastSigned().Height > c.height() && time.Since(c.roundState().StartTime) > 3*time.Second
	}, deadline, poll)
	stop(b)
	stalled := c.height()
	b.home = t.TempDir()
	cmtcfg.EnsureRoot(b.home)
	require.NoError(t, os.Rename(cfg.NodeKeyFile(), b.config().NodeKeyFile()))
	b.signRemotely(key)
	start(b, d)
	require.Eventually(t, func() bool { return c.height() > stalled+1 }, stallLimit, poll, "three of four are up: %v", doubts{c.network})
	require.Empty(t, c.doubleSigns())
}
