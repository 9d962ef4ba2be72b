package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var now = time.Unix(1_000_000, 0)

// at is the view of a node at height 100 whose last block has this age, with peers that have just reported.
func at(blockAge time.Duration, peerHeights ...int64) View {
	v := View{Now: now, Height: 100, BlockTime: now.Add(-blockAge), BlockInterval: time.Second, AskingSince: now}
	for _, height := range peerHeights {
		v.Peers = append(v.Peers, Report{Base: 1, Height: height, Asked: now})
	}
	return v
}

// later is a view once the peers have had time to prove their claims, and have proven a height.
func later(v View, proven int64) View {
	v.AskingSince, v.Proven = now.Add(-proofWait), proven
	return v
}

func TestCaughtUp(t *testing.T) {
	const recent, old = time.Second, time.Minute
	syncing, woken, restarted := at(recent, 100), at(old, 100, 100), at(0, 100)
	restored := at(old, 100)
	restored.Reached = 130
	returned, hurried := later(at(old, 100), 0), at(recent, 100)
	returned.JustStarted, hurried.JustStarted = true, true
	halfHeard := at(old, 100, 100)
	halfHeard.Peers[1].Asked = now.Add(-time.Minute)
	reconnected, recovered, stalledToo := later(at(old, 100), 0), at(recent, 100), later(at(old, 100), 0)
	reconnected.LastLate, recovered.LastLate, stalledToo.LastLate = now, now, now.Add(-proofWait)
	syncing.BlockSyncing = true
	woken.Now = now.Add(time.Minute)
	restarted.BlockTime = time.Time{}

	for name, test := range map[string]struct {
		view           View
		becomes, stays bool
	}{
		"at the tip":                           {at(recent, 100, 100, 99), true, true},
		"making blocks alone":                  {at(recent), true, true},
		"a few recent blocks behind":           {at(recent, 103, 103, 103), false, true},
		"one peer boasts":                      {at(recent, 100, 100, 9999), true, true},
		"still in block sync":                  {syncing, false, false},
		"the chain has stalled":                {at(old, 100, 100, 40), true, true},
		"restarted during a stall":             {restarted, true, true},
		"the stall has just ended":             {at(old, 100, 101), false, true},
		"an old disk among other old disks":    {at(old, 100, 100, 100, 500), false, false},
		"two old disks, cut off together":      {restored, false, false},
		"restarted beside a cut-off peer":      {returned, false, false},
		"restarted while blocks come":          {hurried, true, true},
		"woken, and one peer is yet to answer": {halfHeard, false, false},
		"one peer never answers":               {later(halfHeard, 0), true, true},
		"all boast in a stall":                 {later(at(old, 9999, 9999), 0), true, true},
		"all boast while blocks come":          {later(at(recent, 9999, 9999), 0), true, true},
		"proven to be behind":                  {later(at(old, 100, 100, 500), 102), false, false},
		"the next block is proven":             {later(at(old, 101), 101), false, true},
		"reconnected, before any proof":        {reconnected, false, false},
		"reconnected, and at the tip":          {recovered, true, true},
		"reconnected to a stalled chain":       {stalledToo, true, true},
		"cut off for long":                     {later(at(old), 0), false, false},
		"cut off":                              {at(old), false, false},
		"woken with reports from before":       {woken, false, false},
	} {
		require.Equal(t, test.becomes, caughtUp(test.view, false), "%s: becomes", name)
		require.Equal(t, test.stays, caughtUp(test.view, true), "%s: stays", name)
	}
}

func TestQuiet(t *testing.T) {
	require.False(t, at(9*time.Second).Quiet())
	require.True(t, at(11*time.Second).Quiet())
	require.True(t, View{Now: now}.Quiet())
}

// The proof that a cut-off node gets from a server is of its next two blocks, however far the chain then goes.
func TestANodeThatFellBehindDoesNotAnswerFromTheOldBlockThatWasProven(t *testing.T) {
	reached := later(at(time.Minute, 100), 100)
	behind, stalled := reached, reached
	behind.Height = 98
	stalled.Now = now.Add(proofWait)

	var cutOff, started Tracker
	require.True(t, cutOff.CaughtUp(at(time.Second, 100)))
	require.False(t, cutOff.CaughtUp(behind))
	require.False(t, cutOff.CaughtUp(reached))
	require.True(t, cutOff.CaughtUp(stalled))

	require.False(t, started.CaughtUp(behind))
	require.True(t, started.CaughtUp(reached), "a stalled chain may be waiting for it")
}
