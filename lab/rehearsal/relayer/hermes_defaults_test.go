//go:build e2e && slow

package relayer

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
)

// This is TestHermesKeepsUpWithAQuickChain with Hermes's own clear_interval, and no timer beside it.
// It is not in CI, since a crowded host can slow the chains until Hermes keeps up.
func TestHermesKeepsUpWithAQuickChainByItself(t *testing.T) {
	if knownbug.OpenFor(t, "K13", "packets were never settled", 10*time.Minute) {
		return
	}
	pair := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	channel, err := pair.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	payer, r := pair.A.NewAccount(), hermesFor(t, pair, pair.A.RPC)
	send := func() {
		_, err := payer.Submit(t.Context(), ibcclienttest.Transfer(channel.A, payer.Address(), payer.Address(), time.Hour))
		require.NoError(t, err)
	}

	path, err := writeHermesHome(r.Config)
	require.NoError(t, err)
	config, err := os.ReadFile(path)
	require.NoError(t, err)
	prescribed := []byte("clear_interval = 100_000")
	require.Contains(t, string(config), string(prescribed))
	require.NoError(t, os.WriteFile(path, bytes.Replace(config, prescribed, nil, 1), 0o600))

	send()
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		_ = runAsDependent(r.hermes(t.Context(), path, "start"))
	}()
	pair.A.WaitCleared(channel.A)
	for range 20 {
		send()
		pair.A.WaitBlocks(20)
	}
	if !assert.Eventually(t, func() bool { return pair.A.Uncleared(channel.A) == 0 }, 30*time.Second, watchEvery) {
		t.Logf("%d of 21 packets were never settled", pair.A.Uncleared(channel.A))
	}
}
