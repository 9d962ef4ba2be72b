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
