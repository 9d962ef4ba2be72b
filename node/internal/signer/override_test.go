package signer

import (
	"os"
	"testing"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
)

func TestAnOverrideAndItsReplyCanBeReadByAnotherUser(t *testing.T) {
	cfg := cmtcfg.DefaultConfig().SetRoot(t.TempDir())
	cmtcfg.EnsureRoot(cfg.RootDir)
	path, done := orderFile(cfg), make(chan error)
	requireReadable := func(path string) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o644), info.Mode())
	}
	go func() { done <- Override(t.Context(), cfg, "1/0/0") }()
	require.Eventually(t, func() bool { return exists(path) }, orderLife, tickInterval/10)
	requireReadable(path)
	g := newHome(t).Guard
	_, _ = g.takeOrder(path)
	require.ErrorContains(t, <-done, "the node refused")

	require.NoError(t, os.Mkdir(path, 0o700)) // which not even root can read
	_, err := g.takeOrder(path)
	require.ErrorContains(t, err, path, "an order that cannot be read must not pass for none")
	requireReadable(replyFile(path))
}
