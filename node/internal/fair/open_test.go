package fair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

func TestOneTrueVoteBuysAStrangerNoFlood(t *testing.T) {
	if knownbug.Open(t, "K16", "a gigabyte is read at once") {
		return
	}
	strain(t)
	synctest.Test(t, func(t *testing.T) {
		peer := NewAllowances().Meter(t.Context(), publicClient(1))
		peer.Needed()
		require.Positive(t, timeToRead(peer, 1<<20), "a gigabyte is read at once")
		time.Sleep(time.Minute)
	})
}
