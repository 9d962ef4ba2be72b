package overview_test

import (
	"strings"
	"testing"

	"cosmossdk.io/math"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/overview"
)

func TestGovernanceIsWarnedOfWhileAProposalCanStillPass(t *testing.T) {
	for _, c := range []struct {
		bonded, notBonded, signers, cast int64
		says                             string
	}{
		{600, 50, 0, 400, ""},
		{480, 120, 0, 400, "20% of the stake has no vote"},
		{600, 0, 0, 240, "Proposal 7 drew 40% of today's votes, and the quorum is 33.4%."},
		{99, 0, 0, 99, "all the votes come to 9.9% of the supply"},
		{0, 600, 0, 0, "no proposal can pass"},
		{0, 600, 400, 0, ""},
		{600, 0, 400, 0, ""},
		{600, 0, 100, 0, "Proposal 7 drew 0%"},
	} {
		g := overview.Governance{
			Supply: math.NewInt(1000), Bonded: math.NewInt(c.bonded), NotBonded: math.NewInt(c.notBonded), SignersVotes: math.NewInt(c.signers),
			Quorum: 0.334, LastProposal: 7, LastCast: math.NewInt(c.cast),
		}
		if g.Warnings = g.Risks(); c.says == "" {
			require.Empty(t, g.Warnings, "%+v", c)
			continue
		}
		require.Len(t, g.Warnings, 1, "%+v", c)
		var status strings.Builder
		(&overview.Picture{Governance: &g}).Print(&status, 10)
		require.Contains(t, status.String(), c.says)
	}
}
