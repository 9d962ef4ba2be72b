package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFollowedHubIsAsPlainAsItCanBe(t *testing.T) {
	for text, want := range map[string]HubApp{
		`plan.route = ["follow", "staking"]`:                       StockChain,
		`plan.route = ["hub", "follow"]`:                           ICSProvider,
		"plan.route = ['follow']\nfaults = [{ do = 'hand_over' }]": Adopter,
	} {
		s, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, want, s.HubApp(), text)
	}
}

func TestWhatNoFollowerCouldDoIsRefused(t *testing.T) {
	const follows = "plan.route = ['follow']\n"
	for text, want := range map[string]string{
		`faults = [{ do = "fork" }]`:                             `fork is for a handoff to "follow"`,
		follows + `faults = [{ do = "fork", at = "planned" }]`:   "nothing can be proven after a fork",
		follows + `faults = [{ do = "opt_out", who = "new:1" }]`: "only the hub's validators can opt_out",
		follows + `follow.power_cap = "1/6"`:                     "needs 6 validators, and the hub has 5",
		follows + `follow.power_cap = "0/6"`:                     "above 0 and at most 1",
		follows + `follow.daily_turnover = "1/2"`:                `at most "1/3"`,
		follows + `follow.delay = "1m"`:                          "three times the delay",
	} {
		_, err := Parse(text)
		require.ErrorContains(t, err, want)
	}
}
