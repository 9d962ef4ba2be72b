package courier

import (
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/testing/testport"
)

func TestEndpointsAreJudgedByTheirProgress(t *testing.T) {
	began := time.Unix(1e9, 0)
	type endpoint func(now time.Time) *cmttypes.Header
	good := func(now time.Time) *cmttypes.Header { return &cmttypes.Header{Height: now.Unix(), Time: now} }
	slow := func(now time.Time) *cmttypes.Header {
		return good(now.Truncate(20 * time.Second).Add(-20 * time.Second))
	}
	lagging := func(now time.Time) *cmttypes.Header { return good(now.Add(-time.Hour)) }
	stuck := func(time.Time) *cmttypes.Header { return good(began) }
	flapping := func(now time.Time) *cmttypes.Header {
		return good(began.Add(-time.Duration(now.Unix()%2) * time.Second))
	}
	down := func(time.Time) *cmttypes.Header { return nil }
	for name, c := range map[string]struct {
		first, second endpoint
		risk          Cause
	}{
		"slow blocks":              {slow, slow, ""},
		"one is stuck":             {stuck, good, ""},
		"one is down":              {good, down, ""},
		"stuck, and down":          {stuck, down, Halted},
		"stuck, and behind":        {stuck, lagging, Halted},
		"a balancer of stuck ones": {flapping, stuck, Halted},
		"both are down":            {down, down, Unreachable},
	} {
		chain, err := ibcclient.Dial("alder-1", testport.Reserve(t), testport.Reserve(t))
		require.NoError(t, err)
		p := newProgress(chain, began)
		for now := began; now.Sub(began) < 3*time.Minute; now = now.Add(probeEvery) {
			p.note([]*cmttypes.Header{c.first(now), c.second(now)}, now)
			if c.risk == "" || now.Sub(began) >= time.Minute-probeEvery {
				require.Equal(t, c.risk, p.risk(now).Cause, "%s, after %s", name, now.Sub(began))
			}
		}
	}
}
