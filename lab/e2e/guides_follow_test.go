//go:build e2e && slow

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
)

func toFollowAChain(t *testing.T, guides guides, p *practice) {
	olds, news := []string{"old1", "old2", "old3"}, []string{"new1", "new2", "new3"}

	p.startView(guides, "Run the view")
	p.do(guides.take("courier.md", "1. Configure"), "courier")
	p.do(guides.take("courier.md", "With a provider"), "courier")
	p.leaveRunning(guides.take("courier.md", "2. Run"), "courier")
	proposed := p.do(guides.take("follow.md", "1. Propose"), "team")
	p.announce("PROPOSAL", proposed)
	require.Contains(t, strings.Join(strings.Fields(p.do(guides.take("old-validator.md", "1. Read, and vote"), olds...)), " "), "None of the stake on meridian-1 is at risk")
	require.Contains(t, proposed, "✓ The plan's client is of the chain to follow")
	p.await("the provider's set to count", func(s *overview.Picture) bool { return len(s.Followed) == 1 && s.Followed[0].Total > 0 })

	p.do(guides.take("follow.md", "1. Opt in"), news...)
	p.await("the opt-ins", func(s *overview.Picture) bool { return len(s.Followed) == 1 && len(s.Followed[0].OptIns) == len(news) })
	watch := guides.take("follow.md", "2. Run couriers, and watch")
	require.Contains(t, p.do(watch, "team"), "Opted in on meridian-1, with no seat (3)")
	p.leaveRunning(guides.take("follow.md", "2. Join"), news...)
	p.do(guides.take("old-validator.md", "3. Leave"), olds...)
	p.script(append([]string{"down", p.dir}, olds...)...)
	left := p.await("the links to follow", func(s *overview.Picture) bool {
		return len(s.Links) == 2 && s.Links[0].State == overview.Following && s.Links[1].State == overview.Following
	})
	require.ElementsMatch(t, news, names(left.Signing().Validators))
	require.Contains(t, p.do(guides.take("follow.md", "3. See how you stand"), "new3"), "new3\tSTANDING_SEATED")

	p.do(guides.take("follow.md", "4. Opt out"), "new3")
	require.Contains(t, p.do(watch, "team"), "2 of 2 opt-ins seated, with 66.6% of its power")
	p.requireShown(1, "new1", "new2")
	p.rename(guides, "new1", "Elm & Sons")
	p.do(asSigner("new2")+guides.take(membership, "Resign"), "new2")
	p.awaitWaitingResignation("new2", "the plan asks for 2 validators")
	p.do(guides.take("practice.md", "Send a packet across"), "relayer2")
	p.tryRecovery(guides)
}
