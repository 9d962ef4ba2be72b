package overview

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestStatusSaysHowMuchOfTheOldPowerSignsAndWhichLinksHaveCrossed(t *testing.T) {
	var now time.Time
	p := Draw(&types.QueryStatusResponse{
		Height: 100, Changeover: types.Changeover{Id: 1, Phase: types.PhaseSwitched, HandoffHeight: 50},
		Active:        []types.Member{{Address: "new", Power: 1}},
		Overlap:       []types.Member{{Address: "stays", Power: 40, Ready: true}, {Address: "late", Power: 20, SilentSince: 99}, {Address: "gone", Power: 40, SilentSince: 60}},
		OverlapPlanId: 1, OverlapUntil: new(now.Add(time.Hour)),
	}, nil, nil)
	p.Handoffs, p.Links = []int64{50}, []Link{{Chain: "across", Theirs: &Client{Height: 70}}, {Chain: "asleep", WasmHeight: 40}, {Chain: "unseen"}}
	var text strings.Builder
	p.Print(&text, 10)
	for _, words := range []string{
		"60% of the old power still signs, enough for a trust level of 1/3, and not for 2/3; it ends in 1h",
		"1 of 3 links; not yet asleep; unknown for unseen", "Silent in the overlap (1)\n  gone", "go on signing",
	} {
		require.Contains(t, text.String(), words)
	}
}
