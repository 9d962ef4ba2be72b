package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/cmdline"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

func TestWhoGovernsChangesOnlyIfTheDraftSaysSo(t *testing.T) {
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	history := historyOf(t, types.Rules{}, &followtypes.Terms{ChainId: p.B.ID(), ClientId: p.Link.A.ClientID, MinOptedIn: types.Fraction{Numerator: 1, Denominator: 2}})
	follow := []string{"--to", "follow", "--min-opted-in", "1/2", "--provider", "http://" + p.B.RPC}
	draft := func(flags ...string) (summary, message string) {
		_, text, complaints := runTool(t, append([]string{"propose", "plan", "--summary", "Nothing.", "--node", withHistory(t, p.A, history)}, flags...)...)
		require.NotEmpty(t, text, complaints)
		return readProposal(t, text)
	}
	summary, message := draft(follow...)
	require.NotContains(t, summary, "govern")
	require.Contains(t, message, `"signers_votes": ""`)

	history.Changeovers[0].Plan.SignersVotes = "123"
	summary, message = draft(follow...)
	require.Contains(t, summary, "The signers keep their votes")
	require.Contains(t, message, `"signers_votes": "123"`)
	for _, flags := range [][]string{append(follow, "--signers-vote", "0"), {"--to", "staking"}} {
		summary, message = draft(flags...)
		require.Contains(t, summary, "This changes who governs: the signers lose their votes.")
		require.Contains(t, message, `"signers_votes": ""`)
	}

	exit, _, complaints := runTool(t, "propose", "plan", "--to", "staking", "--signers-vote", "100%")
	require.Equal(t, cmdline.ExitBadInput, exit)
	require.Contains(t, complaints, "under 100%")
}
