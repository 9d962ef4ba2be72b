package overview

import (
	"cmp"
	"strings"
	"testing"
	"time"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

var now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func linked() *Picture {
	p := Draw(&types.QueryStatusResponse{
		Height:     100,
		Changeover: types.Changeover{Id: 1, Phase: types.PhaseAwaitingReadiness, PeakTime: now.Add(-30 * time.Second), Planned: types.BlockInfo{Time: now.Add(-time.Hour)}},
		Gate:       &types.Gate{Reason: string(handoff.StillArriving), TotalPower: 99},
		Active:     []types.Member{{Address: "a", Power: 70, SilentSince: 99}, {Address: "b", Power: 20, SilentSince: 97}},
		Next:       []types.Member{{Address: "c", Power: 19}, {Address: "d", Power: 80, Ready: true}},
		Shed:       []string{"e"},
	}, nil, Names{"b": "Birch", "c": "Cedar\x1b[2J"})
	p.Chain, p.BlockTime, p.Taken = "larkspur-1", now, now
	return p
}

func TestAPictureSaysWhatHoldsTheGateAndWhoIsMissing(t *testing.T) {
	p := linked()
	require.Equal(t, "80.8% of the new power is ready. The gate opens at 95.9%, or in 1m 30s if no more arrives.", p.Headline())
	require.EqualValues(t, 95, p.Gate.Margin, "94 of 99 is under 95%")
	require.EqualValues(t, 70-61, p.Old.Spare(), "one missed commit is no silence")

	var text strings.Builder
	p.Print(&text, 10)
	require.Contains(t, text.String(), "Not ready (1)\n  Cedar [2J  19.1%  c")
	require.Contains(t, text.String(), "Silent (1)\n  Birch")
	require.Contains(t, text.String(), "Shed (1)\n  e")

	p.Taken = now.Add(time.Minute)
	require.Contains(t, p.Headline(), "no block for 1m.")
}

func TestTheMarginIsInWholeValidatorsAndUnknownInAStall(t *testing.T) {
	printed := func(validators string, age time.Duration) string {
		var status types.QueryStatusResponse
		for _, name := range validators {
			status.Active = append(status.Active, types.Member{Address: string(name), Power: 1e6})
		}
		p := Draw(&status, nil, nil)
		p.BlockTime, p.Taken = now, now.Add(age)
		var text strings.Builder
		p.Print(&text, 10)
		return text.String()
	}
	assert.Contains(t, printed("abc", 0), "3 of 3 signing; the chain stalls without a")
	assert.Contains(t, printed("abcd", 0), "4 of 4 signing; the chain goes on without any 1 of them")
	assert.NotContains(t, printed("abcd", time.Minute), "4 of 4 signing")
}

func TestAPictureSaysHowLongABacklogMayHoldTheGate(t *testing.T) {
	now := time.Now()
	p := Draw(&types.QueryStatusResponse{
		Changeover: types.Changeover{Id: 1, Phase: types.PhaseAwaitingReadiness, PeakTime: now.Add(-30 * time.Second)},
		Gate:       &types.Gate{Reason: string(handoff.Backlog), TotalPower: 1},
		Next:       []types.Member{{Address: "d", Power: 1, Ready: true}},
	}, nil, nil)
	p.BlockTime, p.Taken = now, now
	require.Equal(t, "100% of the new power is ready. Transactions are queueing. The gate opens when they have cleared, or in 1m 30s.", p.Headline())
}

func TestAfterTheSwapTheSeatedSetIsTheNewOne(t *testing.T) {
	p := Draw(&types.QueryStatusResponse{
		Changeover: types.Changeover{Phase: types.PhaseSwitched},
		Active:     []types.Member{{Address: "new", Power: 5}},
		Next:       []types.Member{{Address: "newer", Power: 9}},
		HeldUntil:  new(now.Add(time.Hour)),
	}, []types.Member{{Address: "old", Power: 1}}, nil)
	require.Equal(t, []Validator{{Name: "old", Address: "old", Power: 1, State: Retired}}, p.Old.Validators)
	require.Equal(t, []Validator{{Name: "new", Address: "new", Power: 5, State: Signing}}, p.Signing().Validators)
	require.Equal(t, []Validator{{Name: "newer", Address: "newer", Power: 9, State: Missing}}, p.Held.Set.Validators)
	require.Equal(t, now.Add(time.Hour), p.Held.Until)
}

func TestAPlanDoesNotHideAHeldUpdate(t *testing.T) {
	p := Draw(&types.QueryStatusResponse{
		Changeover: types.Changeover{Phase: types.PhaseAwaitingReadiness},
		Next:       []types.Member{{Address: "planned", Power: 9}},
		HeldUntil:  new(now.Add(time.Hour)),
	}, nil, nil)
	require.NotNil(t, p.Held)
	require.Equal(t, now.Add(time.Hour), p.Held.Until)
	require.Empty(t, p.Held.Set.Validators, "the plan's set is not the one that is held")
}

func TestASourceIsNamedAfterItsTerms(t *testing.T) {
	for url, name := range map[string]string{"/changeover.provider.v1.Terms": "provider", "/changeover.v1.StakingTerms": "staking", "/changeover.v1.ListTerms": "list"} {
		require.Equal(t, name, PlanOf(types.Plan{Source: &codectypes.Any{TypeUrl: url}}).Source)
	}
}

func TestALinkIsJudgedByItsGravestTrouble(t *testing.T) {
	client := func(height int64, left time.Duration) *Client {
		return &Client{ID: "07-tendermint-0", Height: height, Expires: now.Add(left), TrustingPeriod: 4 * time.Hour}
	}
	well, p := *client(1, time.Hour), &Picture{Height: 100, Taken: now, Handoffs: []int64{10, 50, 101}}
	for want, link := range map[LinkState]Link{
		Following:   {Ours: well, Theirs: client(50, time.Hour), Watched: true},
		Behind:      {Ours: well, Theirs: client(49, time.Hour), Watched: true},
		Expiring:    {Ours: well, Theirs: client(49, time.Hour-1), Watched: true},
		Expired:     {Ours: *client(1, time.Minute), Theirs: client(50, 0), Watched: true},
		Frozen:      {Ours: Client{ID: well.ID, Frozen: true}, Theirs: client(50, time.Minute), Watched: true},
		Unreachable: {Ours: well, Watched: true},
		Unwatched:   {Ours: well},
		Foreign:     {Ours: well, TheirID: "08-wasm-0"},
	} {
		link.TheirID = cmp.Or(link.TheirID, well.ID)
		require.Equal(t, want, link.Judged(p).State)
	}
}

func TestAShareIsNeverRoundedUpToAThreshold(t *testing.T) {
	require.Equal(t, []string{"66.6%", "99.9%", "100%", "29%"}, []string{Percent(2.0 / 3), Percent(0.9999), Percent(1), Percent(0.29)})
}

func TestEveryoneWhoIsSilentIsNamedHoweverSlowTheBlocks(t *testing.T) {
	status := &types.QueryStatusResponse{Height: 9, Active: []types.Member{{Address: "late", Power: 1, SilentSince: 9, SilentFor: new(time.Duration)}}}
	for _, name := range strings.Fields("a b c d e f g h i j k l") {
		status.Active = append(status.Active, types.Member{Address: name, Name: "gone-" + name, Power: 1, SilentSince: 8, SilentFor: new(6 * time.Second)})
	}
	var screen strings.Builder
	Draw(status, nil, Names{"a": "its former name"}).Print(&screen, 10)
	require.Contains(t, screen.String(), "Silent (12)")
	require.Equal(t, 12, strings.Count(screen.String(), "gone-"))
}
