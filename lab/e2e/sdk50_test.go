//go:build e2e && slow

package e2e

import (
	"debug/buildinfo"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// wasmd50 is wasmd 0.54, before or after its patch. "make sdk50" builds both.
func wasmd50(which string) string { return filepath.Join(binDir, "sdk50", which) }

func TestAdoptingOnSDK50RaisesNeitherTheSDKNorCometBFT(t *testing.T) {
	for _, which := range []string{"before", "after"} {
		built, err := buildinfo.ReadFile(wasmd50(which))
		require.NoError(t, err)
		versions := map[string]string{}
		for _, module := range built.Deps {
			versions[module.Path] = module.Version
		}
		require.Subset(t, versions, map[string]string{
			"github.com/cosmos/cosmos-sdk": "v0.50.11", "github.com/cometbft/cometbft": "v0.38.15", "github.com/cosmos/ibc-go/v8": "v8.8.0",
		}, which)
	}
}

func TestWasmdOnSDK50ChangesHandsOnItsOwnStart(t *testing.T) {
	for name, scenario := range map[string]string{
		"to a list, with a link": `
			plan.route = ["list"]
			hub = { validators = 3, churn = "0s" }
			links = { chains = 1, ordered = 0 }
			faults = [{ at = "handoff+5blocks", do = "leave", who = "old:all" }]`,
		"to a chain that it follows, and back": `
			plan.route = ["follow", "staking"]
			hub = { power = [600, 300, 100], churn = "4s" }
			follow = { power_cap = "1/2", delay = "2s", step = "2s" }
			links.chains = 0`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := rehearseWith(t, binDir, scenarioFile(t, `
				chain = { validators = 2, accounts = 200, block_time = "500ms" }
				load = { rate = 10, before = "10s", after = "10s" }`+scenario), "--daemon", wasmd50("after"))
			require.Zero(t, r.Exit)
			require.Equal(t, "switched", r.Outcome)
			require.True(t, r.Audit.Passed)
			require.Positive(t, r.Payments.Saved)
			require.Equal(t, r.Payments.Offered, r.Payments.Saved)
			require.Equal(t, r.Links.Total, r.Links.Following)
		})
	}
}
