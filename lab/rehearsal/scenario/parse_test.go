package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheDemoIsTheDefaultButForItsRoute(t *testing.T) {
	text, err := os.ReadFile("../../scenarios/demo.toml")
	require.NoError(t, err)
	require.Contains(t, string(text), `route = ["list"]`)
	demo, err := Parse(strings.Replace(string(text), `route = ["list"]`, "", 1))
	require.NoError(t, err)
	empty, err := Parse("")
	require.NoError(t, err)
	demo.Source = empty.Source
	require.Equal(t, demo, empty)
}

func TestShippedScenariosParse(t *testing.T) {
	paths, err := filepath.Glob("../../scenarios/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Read(path)
		require.NoError(t, err)
	}
}

func TestARouteIsRepeatedAndItsListsTakeTurns(t *testing.T) {
	for lists, crews := range map[string][]int{"0": {0, 2, 1, 3, 0, 4, 1, 5, 0}, "3": {0, 2, 1, 3, 0, 4, 1, 2, 0}} {
		s, err := Parse(`plan = { route = ["list", "hub", "list", "staking"], laps = 2 }`, "plan.lists="+lists)
		require.NoError(t, err)
		require.Equal(t, crews, s.Plan.Crews())
	}
}

func TestValuesAreTyped(t *testing.T) {
	s, err := Parse(`
		chain = { power = [1, 5, 3], state = "1.5GB" }
		links = { packet_timeout = "20s..10m", trusting_period = "1d12h", trust_level = "2/3" }
		load = { burst = { times = 3 } }
		relayers = [{ style = "bisect" }]
		faults = [
			{ at = "syncing:50%+3blocks", do = "throttle", who = "new:rank:2..4", amount = "2MB/s", for = "5s" },
			{ at = "ready+1m", do = "skew", who = "old:proposer", amount = "-3s" },
			{ at = "handoff-3blocks", do = "churn", amount = "25%" },
		]`)
	require.NoError(t, err)
	require.Equal(t, []int64{5, 3, 1}, s.Chain.Powers)
	require.Equal(t, 3, s.Chain.Validators)
	require.EqualValues(t, 1_500_000_000, s.Chain.StateBytes)
	require.Equal(t, Range{20 * time.Second, 10 * time.Minute}, s.Links.PacketTimeout)
	require.Equal(t, 36*time.Hour, s.Links.TrustingPeriod)
	require.Equal(t, Fraction{2, 3}, s.Links.TrustLevel)
	require.Equal(t, Burst{3, 10 * time.Second, 2 * time.Minute}, s.Load.Burst)
	require.Equal(t, []RelayerGroup{{Count: 2, Style: Bisect, Links: 1}}, s.Relayers)
	require.Equal(t, []Fault{
		{0, Trigger{Event: Syncing, Percent: 50, Blocks: 3}, Throttle, Selector{Group: NewNodes, Pick: Rank, From: 2, To: 4}, 5 * time.Second, Amount{BytesPerSecond: 2_000_000}, false},
		{0, Trigger{Event: Ready, Delay: time.Minute}, Skew, Selector{Group: OldNodes, Pick: Proposer}, 0, Amount{Duration: -3 * time.Second}, false},
		{0, Trigger{Event: Handoff, Blocks: -3}, Churn, Selector{Group: HubNodes, Pick: All}, 0, Amount{Percent: 25}, false},
	}, s.Faults)
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"[chain]\nvalidator = 4":                       `unknown key chain.validator: did you mean "validators"?`,
		"[weather]":                                    "unknown key weather: the choices are name, seed,",
		"[[faults]]\n[[faults]]\nwhom = 'old:1'":       `unknown key faults[2].whom: did you mean "who"?`,
		"load.burst.often = 1":                         "unknown key load.burst.often",
		"seed = 1\nname = ":                            "line 2",
		"chain.block_time = 1":                         "chain.block_time: want a string",
		"chain.block_time = '0s'":                      "chain.block_time: want more",
		"chain.validators = 0":                         "chain.validators: want 1 to",
		"chain = { validators = 2, power = [1] }":      "lists 1 powers for 2 validators",
		"hub.power = [1152921504606846975, 1]":         "add up to more than",
		"faults = [{ handoff = 2 }]":                   "faults[1].handoff: 2 is more than the route has",
		"plan.route = []":                              "names no handoff",
		"hub.shared = 5":                               "hub.shared",
		"links.ordered = 3":                            "links.ordered",
		"links.v2 = 3":                                 "links.v2",
		"links.trust_level = '1/4'":                    "links.trust_level",
		"links.packet_timeout = '2m..1m'":              "rises",
		"load.cold = nan":                              "load.cold",
		"faults = [{ do = 'kil' }]":                    `did you mean "kill"?`,
		"faults = [{ at = 'planned-1blocks' }]":        "only handoff",
		"faults = [{ at = 'handoff-4blocks' }]":        "at most 3",
		"faults = [{ at = 'handoff-1s' }]":             "only handoff",
		"faults = [{ at = 'syncing' }]":                "takes a share",
		"faults = [{ who = 'old' }]":                   "after old want",
		"faults = [{ who = 'old:rank:3..2' }]":         "after old want",
		"faults = [{ do = 'cancel', who = 'old:1' }]":  "takes no who",
		"faults = [{ do = 'drop', who = 'old:1' }]":    "only a relayer or a courier",
		"faults = [{ do = 'throttle', amount = '1s'}]": "bandwidth",
	} {
		_, err := Parse(text)
		require.ErrorContains(t, err, want, text)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("faults = [{ at = 'syncing:5%+1d2h', who = 'new:top:3' }]")
	f.Add("chain.power = [3, 2]\nfaults = [{ at = 'handoff-1blocks', who = 'hub:12.5%' }]")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		for _, fault := range s.Faults {
			at, err := ParseTrigger(fault.At.String())
			require.NoError(t, err)
			require.Equal(t, fault.At, at)
		}
	})
}

// What can never run is bad input, and is said before anything starts.
func TestAScenarioThatCannotRunIsRefused(t *testing.T) {
	_, err := Parse(``, `chain.block_bytes="50KB"`)
	require.NoError(t, err)
	for name, setting := range map[string]string{
		"a block larger than CometBFT allows": `chain.block_bytes="1GB"`,
		"a block too small for its header":    `chain.block_bytes="1KB"`,
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Parse(``, setting)
			require.Error(t, err)
		})
	}
}
