package doctor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
)

func printed(facts *Facts) string {
	var text strings.Builder
	Examine(facts).Print(&text)
	return text.String()
}

func TestThoseWhoMustDeliverAreToldWhatAndByWhen(t *testing.T) {
	facts := armed()
	theirs := facts.Links[0].Theirs
	theirs.Relayers, theirs.Height = []string{"alder"}, 80
	require.Contains(t, printed(facts), "the next handoff header before the client expires, which with no other update is at 2030-01-11T00:00:00Z (in 10d)")

	switched(facts)
	require.Contains(t, printed(facts), "the handoff header, 90, by 2030-01-11T00:00:00Z (in 10d)")
	require.Contains(t, printed(facts), "`changeover export --height 90 --trusted-height 80`")
}

func TestAnOverlapIsAdvisedForALinkThatNoCourierServes(t *testing.T) {
	const advice = "Draft the plan with --overlap"
	require.NotContains(t, printed(armed()), advice)
	for name, unserve := range map[string]func(*Facts){
		"a contract":     func(f *Facts) { f.Links[0].TheirID, f.Links[0].Theirs = "larkspur-0", nil },
		"restricted":     func(f *Facts) { f.Links[0].Theirs.Relayers = []string{"alder"} },
		"not configured": func(f *Facts) { f.Named, f.Links[0].Theirs = map[string][]string{}, nil },
		"not named":      func(f *Facts) { f.Named = map[string][]string{"sorrel-4": {"07-tendermint-9"}} },
	} {
		facts := armed()
		unserve(facts)
		require.Contains(t, printed(facts), advice, name)

		facts.Subject.Overlap = 3 * day
		require.NotContains(t, printed(facts), advice, name)
		require.Contains(t, printed(facts), "relayers of sorrel-4 skip the handoff, if they update those clients within 3d", name)

		facts.Subject.Overlap = 0
		switched(facts)
		require.NotContains(t, printed(facts), advice, name)
	}
}

func TestEveryLinkIsNamed(t *testing.T) {
	facts := armed()
	model := facts.Links[0]
	facts.Links = nil
	for i := range 3 * listed {
		link := model
		if link.Chain = fmt.Sprintf("chain%d-1", i); i%2 == 0 {
			link.Theirs = nil
		}
		facts.Links = append(facts.Links, link)
	}
	for _, link := range facts.Links {
		require.Contains(t, printed(facts), link.Chain)
	}
	require.Contains(t, printed(facts), "any courier may update its 07-tendermint-2, and one must before 2030-01-11T00:00:00Z")
}

func TestALinkIsNotSaidToHaveCrossedUnlessItWasSeenTo(t *testing.T) {
	for state, theirs := range map[overview.LinkState]*overview.Client{overview.Unwatched: nil, overview.Foreign: nil, overview.Expiring: {Height: 89}} {
		facts := armed()
		switched(facts)
		require.Contains(t, printed(facts), "✓ Every linked chain has the handoff header")
		facts.Links[0].State, facts.Links[0].Theirs = state, theirs
		require.NotContains(t, printed(facts), "✓ Every linked chain has the handoff header", state)
	}
}

func TestAWasmClientIsJudgedByItsHeight(t *testing.T) {
	for height, want := range map[int64]string{89: "These lack it", 90: "✓ Every linked chain has the handoff header"} {
		facts := armed()
		switched(facts)
		link := &facts.Links[0]
		link.State, link.TheirID, link.Theirs, link.WasmHeight = overview.Foreign, "08-wasm-3", nil, height
		require.Contains(t, printed(facts), want)
	}
}
