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

// vouched is a view in which a quorum has just said that the next block is undecided.
func vouched(v View) View {
	v.Undecided, v.Stalled = true, true
	return v
}

func TestCaughtUp(t *testing.T) {
	const recent, old = time.Second, time.Minute
	syncing, woken, restarted, hurried := at(recent, 100), at(old, 100, 100), at(0, 100), at(recent, 100)
	restored := at(old, 100)
	restored.Reached = 130
	halfHeard := at(old, 100, 100)
	halfHeard.Peers[1].Asked = now.Add(-time.Minute)
	far := vouched(at(old, 100))
	far.Far = true
	syncing.BlockSyncing = true
	woken.Now = now.Add(time.Minute)
	restarted.BlockTime, hurried.ClockUnset = time.Time{}, true

	for name, test := range map[string]struct {
		view           View
		becomes, stays bool
	}{
		"at the tip":                           {at(recent, 100, 100, 99), true, true},
		"making blocks alone":                  {at(recent), true, true},
		"a few recent blocks behind":           {at(recent, 103, 103, 103), false, true},
		"one peer boasts":                      {at(recent, 100, 100, 9999), true, true},
		"still in block sync":                  {vouched(syncing), false, false},
		"the chain has stalled":                {vouched(at(old, 100, 100, 40)), true, true},
		"the calls may have come slowly":       {far, false, false},
		"cut off with its peers":               {later(at(old, 100, 100, 40), 0), false, false},
		"restarted during a stall":             {vouched(restarted), true, true},
		"the stall has just ended":             {at(old, 100, 101), false, false},
		"an old disk among other old disks":    {at(old, 100, 100, 100, 500), false, false},
		"two old disks, cut off together":      {vouched(restored), false, false},
		"restarted beside a cut-off peer":      {later(restarted, 0), false, false},
		"restarted, and blocks come in a rush": {hurried, false, false},
		"woken, and one peer is yet to answer": {halfHeard, false, false},
		"one peer never answers":               {vouched(later(halfHeard, 0)), true, true},
		"all boast in a stall":                 {vouched(later(at(old, 9999, 9999), 0)), true, true},
		"all boast while blocks come":          {later(at(recent, 9999, 9999), 0), true, true},
		"proven to be behind":                  {vouched(later(at(old, 100, 100, 500), 102)), false, false},
		"the next block is proven":             {vouched(later(at(old, 101), 101)), false, false},
		"cut off for long":                     {later(at(old), 0), false, false},
		"cut off":                              {at(old), false, false},
		"woken with reports from before":       {woken, false, false},
	} {
		var behind, level Tracker
		level.Standing = Level
		require.Equal(t, test.becomes, behind.CaughtUp(test.view), "%s: becomes", name)
		require.Equal(t, test.stays, level.CaughtUp(test.view), "%s: stays", name)
	}
}

func TestANodeFollowsThroughAStallOnlyIfItWasAtTheTipBefore(t *testing.T) {
	stalled := later(at(time.Minute, 100), 0)
	var tracker Tracker
	require.False(t, tracker.Following(stalled))
	require.True(t, tracker.Following(at(time.Second, 100)))
	require.True(t, tracker.Following(stalled))
	require.False(t, tracker.Following(later(stalled, 102)))
}

func TestAThirdsWordOfAStallLetsANodeFollowButNotCallItsStateTheLatest(t *testing.T) {
	restarted := at(time.Minute, 100)
	restarted.BlockTime, restarted.Stalled = time.Time{}, true
	require.Equal(t, Following, Judge(restarted, Verdict{}).Standing)
	require.Equal(t, Following, Judge(restarted, Verdict{Standing: Current, arrived: true}).Standing)
}

func TestQuiet(t *testing.T) {
	require.False(t, at(9*time.Second).Quiet())
	require.True(t, at(11*time.Second).Quiet())
	require.True(t, View{Now: now}.Quiet())
}

// The proof that a cut-off node gets from a server is of its next two blocks, however far the chain then goes.
func TestANodeThatFellBehindDoesNotAnswerFromTheOldBlockThatWasProven(t *testing.T) {
	reached := later(at(time.Minute, 100), 100)
	behind, longAfter := reached, reached
	behind.Height = 98
	longAfter.Now = now.Add(proofWait)

	var cutOff Tracker
	require.True(t, cutOff.CaughtUp(at(time.Second, 100)))
	require.False(t, cutOff.CaughtUp(behind))
	require.False(t, cutOff.CaughtUp(reached))
	require.False(t, cutOff.CaughtUp(longAfter))
	require.True(t, cutOff.CaughtUp(vouched(reached)), "the chain has stalled there")
}

// A node whose own clock is slow sees the same as one whose validators' clocks are fast.
func TestANodeThatIsProvenBehindSaysSoWhateverItsClock(t *testing.T) {
	for name, slowBy := range map[string]time.Duration{"a true clock": 0, "a clock that is 30 s slow": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			began := time.Now()
			view := View{Now: began, Height: 100, BlockTime: began.Add(slowBy - time.Second), BlockInterval: time.Second, AskingSince: began.Add(-time.Hour)}
			view.Peers = []Report{{Peer: "neighbour", Base: 1, Height: 100, Listed: true, Asked: view.Now}}
			var tracker Tracker
			require.True(t, tracker.CaughtUp(view))

			view.Now, view.Proven = began.Add(20*time.Second), 120 // no block has come for 20 s
			view.Peers = []Report{{Peer: "neighbour", Base: 1, Height: 121, Listed: true, Asked: view.Now}}
			require.False(t, tracker.CaughtUp(view), "validators' signatures have shown it to be 20 blocks behind")
		})
	}
}

// Tracker judges one view after another.
type Tracker struct{ Verdict }

func (j *Tracker) judge(v View) Standing {
	j.Verdict = Judge(v, j.Verdict)
	return j.Standing
}

func (j *Tracker) CaughtUp(v View) bool  { return j.judge(v) == Current }
func (j *Tracker) Following(v View) bool { return j.judge(v) >= Following }
func (j *Tracker) Level(v View) bool     { return j.judge(v) >= Level }

func TestANodeThatIsMerelySlowTakesTransactionsAndGivesNoStaleAnswer(t *testing.T) {
	verdict := Judge(at(time.Second, 100), Verdict{})
	require.Equal(t, Current, verdict.Standing)
	for _, slow := range []View{later(at(6*time.Second, 106), 106), later(at(time.Second, 102), 102)} {
		verdict = Judge(slow, verdict)
		require.Equal(t, Following, verdict.Standing)
	}
	require.Equal(t, Current, Judge(later(at(time.Second, 100), 100), verdict).Standing)
	require.Equal(t, Behind, Judge(later(at(time.Minute, 160), 160), verdict).Standing)
}

func TestANodeAnswersWhileItAndTheValidatorsExecuteASlowBlock(t *testing.T) {
	executing := later(at(time.Minute, 101), 101)
	executing.Executing = true
	before := Judge(at(time.Second, 100), Verdict{})
	require.Equal(t, Current, Judge(vouched(executing), before).Standing)
	require.Less(t, Judge(executing, before).Standing, Current, "they may have finished long ago")
	require.Less(t, Judge(vouched(later(executing, 102)), before).Standing, Current)
}
