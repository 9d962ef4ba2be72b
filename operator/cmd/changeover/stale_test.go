package main

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/cmdline"
	followtypes "example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/types"
)

// historyOf has a plan for each of the terms, all of which have taken effect.
func historyOf(t testing.TB, rules types.Rules, terms ...types.Terms) *types.QueryHistoryResponse {
	var history types.History
	for i, each := range terms {
		plan, err := types.NewPlan(each, rules)
		require.NoError(t, err)
		history = append(history, types.Changeover{Id: uint64(i) + 1, Plan: plan, Phase: types.PhaseSwitched, HandoffHeight: 1})
	}
	return &types.QueryHistoryResponse{Changeovers: history, Basis: new(history.Basis())}
}

func readProposal(t *testing.T, text string) (summary, message string) {
	var file struct {
		Summary  string
		Messages []json.RawMessage
	}
	require.NoError(t, json.Unmarshal([]byte(text), &file), text)
	require.Len(t, file.Messages, 1, "gov/v1beta1 can list no other proposal")
	return file.Summary, string(file.Messages[0])
}

func TestADraftIsOneMessageThatIsStaleOnceAnotherPlanHasTakenEffect(t *testing.T) {
	chain := ibcclienttest.Start(t, "alder-1")
	lasting := types.Rules{MaxHold: 7 * time.Hour}
	then := withHistory(t, chain, historyOf(t, lasting, &types.StakingTerms{}))
	_, draft, _ := runTool(t, "propose", "plan", "--to", "staking", "--summary", "Ours.", "--shed-after", "1h", "--bonus", "5stake", "--node", then)
	summary, message := readProposal(t, draft)
	require.Regexp(t, `^Ours\. .*shed_after.*5stake from the community pool.*The evidence window is raised`, summary)
	require.Contains(t, message, `"raise_evidence_age_from": "172800s"`)
	require.Contains(t, message, `"max_hold": "25200s"`)

	exit, report, _ := runTool(t, "propose", "check", fileWith(t, draft), "--node", then)
	require.Zero(t, exit, report)
	later := withHistory(t, chain, historyOf(t, lasting, &types.StakingTerms{}, &types.StakingTerms{}))
	exit, report, _ = runTool(t, "propose", "check", fileWith(t, draft), "--node", later)
	require.Equal(t, 1, exit)
	require.Contains(t, report, "plan 2 has taken effect since it was drafted")
}

func TestAReplacementNamesThePlanThatItCancels(t *testing.T) {
	chain, history := ibcclienttest.Start(t, "alder-1"), historyOf(t, types.Rules{}, &types.StakingTerms{}, &types.StakingTerms{})
	exit, _, complaints := runTool(t, "propose", "plan", "--to", "staking", "--replace", "--node", withHistory(t, chain, history))
	require.Equal(t, cmdline.ExitBadInput, exit)
	require.Contains(t, complaints, "no plan is pending")

	history.Changeovers[1].Phase = types.PhaseAwaitingReadiness
	_, draft, _ := runTool(t, "propose", "plan", "--to", "staking", "--replace", "--node", withHistory(t, chain, history))
	summary, message := readProposal(t, draft)
	require.Contains(t, summary, "Plan 2, which is pending, is cancelled.")
	require.Contains(t, message, `"replaces": "2"`)
}

func TestNothingIsDraftedForAChainThatCannotRefuseAStaleProposal(t *testing.T) {
	node := withHistory(t, ibcclienttest.Start(t, "alder-1"), &types.QueryHistoryResponse{})
	exit, draft, complaints := runTool(t, "propose", "plan", "--to", "staking", "--node", node)
	require.Equal(t, cmdline.ExitBadInput, exit)
	require.Empty(t, draft)
	require.Contains(t, complaints, "upgrade the chain first")
}

func TestAnAmendmentOfAFollowedChainsTermsKeepsThoseThatNoFlagSets(t *testing.T) {
	const denied = "cosmosvaloper1qypqxpq9qcrsszg2pvxq6rs0zqg3yyc56kct20"
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	inPower := &followtypes.Terms{
		ChainId: p.B.ID(), ClientId: p.Link.A.ClientID, MinOptedIn: types.Fraction{Numerator: 1, Denominator: 2},
		Deny: []string{denied}, Delay: 3 * time.Hour, Pay: types.Fraction{Numerator: 1, Denominator: 5},
	}
	node := withHistory(t, p.A, historyOf(t, types.Rules{}, inPower))
	draft := func(flags ...string) (summary, message string) {
		_, text, complaints := runTool(t, append([]string{"propose", "plan", "--to", "follow", "--min-opted-in", "1/2", "--node", node, "--provider", "http://" + p.B.RPC}, flags...)...)
		require.NotEmpty(t, text, complaints)
		return readProposal(t, text)
	}

	summary, message := draft("--pay", "2/5")
	require.Contains(t, summary, "Every staker's yield falls by up to 25%.")
	require.Contains(t, summary, "What changes: pay goes from 1/5 to 2/5.")
	require.Contains(t, message, denied)
	require.Contains(t, message, `"delay": "10800s"`)

	summary, message = draft("--deny", "")
	require.Contains(t, summary, "What changes: deny gains nothing, and loses "+denied+".")
	require.NotContains(t, message, denied)
}
