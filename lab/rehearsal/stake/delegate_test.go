package stake

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/internal/site"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

func TestADelegationGoesWhereThePowerIsStaked(t *testing.T) {
	s, err := scenario.Parse(`
		chain = { power = [600, 300, 100], stock_nodes = 1, sentries = 1 }
		hub = { power = [50, 30, 20], shared = 1 }
		plan.route = ["hub", "list", "staking"]`)
	require.NoError(t, err)
	l := layout.New(s, layout.Host{})
	d := Stake{Site: &site.Site{Scenario: s, Layout: l}}
	for _, c := range []struct {
		leg             int
		group           scenario.Group
		node, validator string
	}{
		{0, scenario.OldNodes, "old1", "old1"},
		{0, scenario.OldNodes, "stock0", ""},
		{0, scenario.NewNodes, "new1", "hub1"},
		{0, scenario.NewNodes, "new2", "hub2"},
		{1, scenario.OldNodes, "new0", "hub0"},
		{1, scenario.NewNodes, "list2-0", ""},
		{2, scenario.NewNodes, "new2", "new2"},
		{1, scenario.HubNodes, "hub2", "hub2"},
		{1, scenario.LinkNodes, "link1-0", "link1-0"},
		{1, scenario.Group(layout.Sentry), "new0-sentry0", ""},
		{0, scenario.Relayers, "relayer0", ""},
	} {
		f := scenario.Fault{Leg: c.leg, Who: scenario.Selector{Group: c.group}}
		require.True(t, l.Process(c.validator) == d.validatorOf(l.Process(c.node), f), "%v", c)
	}
	require.EqualValues(t, 10_000, d.tokens(scenario.Fault{Amount: scenario.Amount{Percent: 0.001}}, l.Chain).Int64())
	require.EqualValues(t, 6_000_000, d.tokens(scenario.Fault{Leg: 1, Amount: scenario.Amount{Percent: 6}}, l.Chain).Int64())
}
