package wire

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMirrorCarriesMessagesUnderThePublishedFaults(t *testing.T) {
	file := filepath.Join(t.TempDir(), "wire")
	synctest.Test(t, func(t *testing.T) {
		n, mirror := newNetwork(t), newNetwork(t)
		n.Publish(file, func(err error) { t.Error(err) })
		go func() { _ = mirror.Mirror(t.Context(), file) }()
		takes := func(sender, receiver string) time.Duration {
			time.Sleep(2 * mirrorInterval)
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			began := time.Now()
			if mirror.Carry(ctx, sender, receiver) != nil {
				return -1
			}
			return time.Since(began)
		}
		n.Delay(time.Second, "node")
		require.Zero(t, takes("client", "node"))
		require.Equal(t, time.Second, takes("node", "client"))

		heal := n.Partition("node")
		require.Negative(t, takes("client", "node"))
		require.Negative(t, takes("node", "client"))
		require.Zero(t, takes("client", "other"))
		heal()
		require.Equal(t, time.Second, takes("node", "client"))
	})
}
