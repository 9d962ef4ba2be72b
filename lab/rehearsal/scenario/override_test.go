package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnyKeyCanBeSet(t *testing.T) {
	s, err := Parse("seed = 4\n[chain]\nvalidators = 9\n[[faults]]\ndo = 'pause'",
		"seed=5", "seed=6", "chain.block_time=5s", "chain.inflation=7%", "hub.epoch = 600", "hub.power=[3, 1]", "couriers.links=false",
		"links.trust_level=2/3", "load.burst.times=1.5", `plan.route=["list", "hub"]`, `name="12"`,
		"faults[1].who=new:all", "faults[2].do=replan", "relayers[1].count=7")
	require.NoError(t, err)
	want, err := Parse(`
		name = "12"
		seed = 6
		chain = { validators = 9, block_time = "5s", inflation = "7%" }
		hub = { epoch = 600, power = [3, 1] }
		couriers.links = false
		links.trust_level = "2/3"
		load.burst.times = 1.5
		plan.route = ["list", "hub"]
		faults = [{ do = "pause", who = "new:all" }, { do = "replan" }]
		relayers = [{ count = 7 }]`)
	require.NoError(t, err)
	want.Source = s.Source
	require.Equal(t, want, s)

	saved, err := Parse(s.Source)
	require.NoError(t, err)
	require.Equal(t, s, saved)
}

func TestSettingOneKeyLeavesTheRest(t *testing.T) {
	for seed := range int64(100) {
		want, err := Parse(Random(seed))
		require.NoError(t, err)
		s, err := Parse(Random(seed), "name=other")
		require.NoError(t, err)
		want.Name, want.Source = "other", s.Source
		require.Equal(t, want, s)
	}
}

func TestMistakesInSettingsAreNamed(t *testing.T) {
	for setting, want := range map[string]string{
		"hub.epoch":         "want key=value",
		"hub.epok=3":        `did you mean "epoch"?`,
		"hub.epoch=0":       "hub.epoch: want 1 to",
		"hub..epoch=1":      "is missing",
		"seed.x=1":          "want a table",
		"seed[1].x=1":       "not a list",
		"faults.do=kill":    "as in faults[1]",
		"faults[3].do=kill": "from 1 to 2",
	} {
		_, err := Parse("seed = 1\n[[faults]]", setting)
		require.ErrorContains(t, err, want, setting)
	}
}

func TestALongEpochLengthensTheDefaultLimit(t *testing.T) {
	short, err := Parse("")
	require.NoError(t, err)
	long, err := Parse("hub.epoch = 600")
	require.NoError(t, err)
	require.Greater(t, long.Limit-short.Limit, 2*595*time.Second, "one to launch, and one to drain")
}
