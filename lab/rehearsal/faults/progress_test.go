package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/scenario"
	changeovertypes "example.org/changeover/x/changeover/types"
)

// The gate opens for L=20, closes, opens for L=30, and a second changeover follows. Each block takes a second.
func statusAt(height int64) *changeovertypes.QueryStatusResponse {
	c := changeovertypes.Changeover{Planned: changeovertypes.BlockInfo{Height: 5}, Phase: changeovertypes.PhaseAwaitingReadiness}
	switch {
	case height < 5:
		c = changeovertypes.Changeover{}
	case height >= 13 && height < 16:
		c.Phase, c.HandoffHeight = changeovertypes.PhaseArmed, 20
	case height >= 23 && height < 29:
		c.Phase, c.HandoffHeight = changeovertypes.PhaseArmed, 30
	case height >= 29 && height < 35:
		c.Phase, c.HandoffHeight = changeovertypes.PhaseCommitted, 30
	case height >= 35:
		c.Phase, c.HandoffHeight, c.Planned.Height = changeovertypes.PhaseCommitted, 36, 33
	}
	status := &changeovertypes.QueryStatusResponse{Height: height, Changeover: c}
	for _, swap := range []int64{29, 35} {
		if height >= swap {
			status.Handoffs++
		}
	}
	return status
}

func TestWhenEachTriggerComesDue(t *testing.T) {
	const never = 0
	for text, want := range map[string]int64{
		"start": 2, "start+3s": 5, "start+2blocks": 4,
		"planned": 5, "planned+1blocks": 6, "planned+40s": 45,
		"syncing:0%": 6, "syncing:25%": 9, "syncing:25%+2blocks": 11, "syncing:25%+3s": 12, "syncing:90%": never,
		"ready":           never,
		"handoff-3blocks": 27, "handoff-2blocks": 28, "handoff-1blocks": 29,
		"handoff": 30, "handoff+2blocks": 32, "handoff+10s": 40,
	} {
		trigger, err := scenario.ParseTrigger(text)
		require.NoError(t, err)
		p, got := newProgress(0), int64(never)
		for height := int64(2); height < 50 && got == never; height++ {
			now := time.Unix(height, 0)
			p.sawStatus(statusAt(height), now)
			p.saw(scenario.Start, moment{now, height})
			if height > 5 {
				p.sawSynced(min(80, 10*float64(height-6)), now)
			}
			if p.due(trigger, now) {
				got = height
			}
		}
		require.Equal(t, want, got, text)
	}
}

func TestTheLastBlockOfAnArmingThatIsWithdrawnOrPutOffIsNotStruck(t *testing.T) {
	armedFor := func(l int64) changeovertypes.Changeover {
		return changeovertypes.Changeover{Phase: changeovertypes.PhaseArmed, HandoffHeight: l}
	}
	lastButOne, now := scenario.Trigger{Event: scenario.Handoff, Blocks: -1}, time.Unix(0, 0)
	for _, verdict := range []changeovertypes.Changeover{{Phase: changeovertypes.PhaseAwaitingReadiness}, armedFor(21)} {
		p := newProgress(0)
		p.sawStatus(&changeovertypes.QueryStatusResponse{Height: 18, Changeover: armedFor(20)}, now)
		p.sawHeight(19, now)
		require.False(t, p.due(lastButOne, now), "a height is heard of before its status")
		p.sawStatus(&changeovertypes.QueryStatusResponse{Height: 19, Changeover: verdict}, now)
		require.False(t, p.due(lastButOne, now))
		p.sawStatus(statusAt(29), now)
		require.True(t, p.due(lastButOne, now))
	}
}

func TestALaterHandoffHasTriggersOfItsOwn(t *testing.T) {
	p := newProgress(1)
	for height := range int64(40) {
		now := time.Unix(height, 0)
		p.sawStatus(statusAt(height), now)
		require.Equal(t, height >= 35, p.due(scenario.Trigger{Event: scenario.Planned}, now), height)
		require.Equal(t, height >= 36, p.due(scenario.Trigger{Event: scenario.Handoff}, now), height)
	}
}

func TestNobodyWaitsForBlocksFromAStalledChain(t *testing.T) {
	p, now := newProgress(0), time.Unix(0, 0)
	p.sawStatus(statusAt(30), now)
	inBlocks := scenario.Trigger{Event: scenario.Handoff, Blocks: 2}
	require.True(t, p.coming(inBlocks, now))
	require.False(t, p.coming(inBlocks, now.Add(stalledAfter)))
	require.True(t, p.coming(scenario.Trigger{Event: scenario.Handoff, Delay: time.Hour}, now.Add(stalledAfter)))
	require.False(t, p.coming(scenario.Trigger{Event: scenario.Ready}, now))
}

func TestEachJoinerCountsAlikeTowardsSyncing(t *testing.T) {
	require.InDelta(t, 50, syncedPercent([]fetch{{}, {done: 5, total: 10}, {complete: true}}), 1e-9)
	require.InDelta(t, 100, syncedPercent(nil), 0)
}
