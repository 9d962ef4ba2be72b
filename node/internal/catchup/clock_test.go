package catchup

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// follower is a node's clock on a chain whose validators' clocks are ahead of it by skew.
type follower struct {
	Clock
	view          View
	skew          time.Duration
	serverless    bool          // or else a server tells it the validators' time
	lie           time.Duration // if set, another server's time is wrong by so much
	far           bool          // no peer answers promptly, whatever the distance
	remote        bool          // one does, but is itself far from the validators
	distance      time.Duration // or else from the validators, or from a stock node
	toAThird      bool          // the distance is from a third of the power, by configured peers
	idles         bool          // the app hash never changes
	prompt        bool          // blocks are decided in their first round
	pause, set    time.Duration // between blocks, on the chain and by the node's setting; a second if zero
	synchronised  bool          // by its kernel's word
	seated        bool          // it is a validator with under a third of the power, whose vote is in the next block if it comes within the pause
	stepped       time.Duration // see [View.Stepped]
	height        int64
	made, decided time.Time // the last block, by the node's clock and by the validators'
}

// gets has the chain make a block after its pause, and the node get it so much later. It reports whether the node would then answer.
func (f *follower) gets(late time.Duration) bool {
	if f.height++; f.height == 1 {
		f.made, f.decided = now, now.Add(f.skew)
	}
	f.made = f.made.Add(cmp.Or(f.pause, time.Second))
	block := Arrival{Proposed: f.decided, Decided: f.made.Add(f.skew), Committed: f.made.Add(late), Idle: f.idles, Prompt: f.prompt}
	block.Unheard = f.seated && late > cmp.Or(f.pause, time.Second)
	if !block.Decided.After(block.Proposed) {
		block.Decided = block.Proposed.Add(time.Millisecond)
	}
	f.decided = block.Decided
	v := View{Now: block.Committed, Synchronised: f.synchronised, Stepped: f.stepped, Height: f.height, BlockInterval: cmp.Or(f.set, time.Second)}
	v.Peers = []Report{{Height: f.height, Listed: true, Asked: v.Now}}
	if !f.serverless {
		f.Expect("true")(v.Now, v.Now, v.Now.Add(f.skew))
	}
	if f.lie != 0 {
		f.Expect("false")(v.Now, v.Now, v.Now.Add(f.skew+f.lie))
	}
	if !f.far {
		v.Echoed = v.Now
	}
	if v.Far = f.remote || f.distance > farthestTrip; !v.Far {
		v.Measured = v.Now.Add(-fading * f.distance)
	}
	if f.toAThird {
		v.ThirdMeasured = v.Measured
	}
	f.view = f.Complete(v, func() (Arrival, bool) { return block, true })
	return new(Tracker).CaughtUp(f.view)
}

// answersAfter reports whether the node would still be at the tip if no block came for so long.
func (f *follower) answersAfter(silence time.Duration) bool {
	return new(Tracker).CaughtUp(f.after(silence))
}

func (f *follower) after(silence time.Duration) View {
	v := f.view
	v.Now = v.Now.Add(silence)
	return f.Complete(v, nil)
}

func (f *follower) follows(blocks int) (answers bool) {
	for range blocks {
		answers = f.gets(0)
	}
	return answers
}

func TestOldBlocksThatComeAsACutHealsAreNotRecentWhateverTheClock(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, 0, 25 * time.Second, time.Hour} {
		f := follower{skew: skew, toAThird: skew < 0}
		require.True(t, f.follows(15), "with a skew of %s", skew)
		for late := 20; late > 4; late-- {
			require.False(t, f.gets(time.Duration(late)*time.Second), "%d s late, with a skew of %s", late, skew)
		}
		require.True(t, f.gets(4*time.Second))
	}
}

func TestANodeThatStartsWithASlowClockBelievesNoRushOfBlocks(t *testing.T) {
	f := follower{skew: time.Minute}
	for late := 20 * time.Second; late > 0; late -= 900 * time.Millisecond {
		require.False(t, f.gets(late))
	}
	require.True(t, f.follows(2))
}

func TestANodeThatGetsEachBlockLaterThanTheLastDoesNotBlameItsClock(t *testing.T) {
	var f follower
	require.True(t, f.follows(3))
	for late := time.Duration(0); late < time.Minute; late += 100 * time.Millisecond {
		require.Equal(t, late <= 4*time.Second, f.gets(late), late)
	}
}

func TestANodeGoesOnAnsweringWhenTheValidatorsClocksAreSetBack(t *testing.T) {
	for _, from := range []time.Duration{25 * time.Second, 0} {
		f := follower{skew: from, serverless: true}
		require.True(t, f.follows(3))
		f.skew -= 25 * time.Second
		for range 40 {
			require.True(t, f.gets(0))
		}
	}
}

// Its one neighbour is behind the same slow link, and so is level with it.
func TestASteadyDelayIsNotTakenForAWrongClock(t *testing.T) {
	for _, f := range []*follower{{serverless: true}, {}, {synchronised: true}, {toAThird: true}, {skew: -time.Hour, toAThird: true}, {skew: time.Hour}} {
		require.True(t, f.follows(15))
		for range 60 {
			require.False(t, f.gets(10*time.Second), "with a skew of %s", f.skew)
		}
		require.True(t, f.follows(1))
	}
}

// To a node that can ask nobody the time, a fast clock and a delay are the same.
func TestANodeThatStartsBehindASteadyDelayRefusesButFollows(t *testing.T) {
	f := follower{serverless: true}
	for range 60 {
		require.False(t, f.gets(10*time.Second))
	}
	require.Equal(t, 10*time.Second, f.view.SteadilyLate)
	require.True(t, new(Tracker).Following(f.view))
	require.True(t, f.follows(1))
	require.Zero(t, f.view.SteadilyLate)
}

func TestABlockIsRecentByTheChainsPaceWhateverTheNodesSetting(t *testing.T) {
	for _, f := range []*follower{{pause: 30 * time.Second}, {pause: 6 * time.Second}, {pause: time.Second, set: 30 * time.Second}} {
		require.True(t, f.follows(20))
		require.True(t, f.answersAfter(f.pause+2*time.Second), "blocks take %s", f.pause)
		require.False(t, f.answersAfter(f.pause+4*time.Second), "blocks take %s", f.pause)
	}
}

func TestAfterAStartThePaceIsThatOfTheBlocksThatTheNodeHas(t *testing.T) {
	const pause = 6 * time.Second
	for held, answers := range map[int64]bool{100: true, 5: false} {
		f := follower{pause: pause}
		f.Recall(100, func(height int64) (Arrival, bool) {
			made := now.Add(time.Duration(height-100) * pause)
			return Arrival{Proposed: made, Decided: made.Add(pause)}, height > 100-held
		})
		require.True(t, f.follows(2))
		require.Equal(t, answers, f.answersAfter(pause))
		require.False(t, f.answersAfter(pause+4*time.Second))
	}
}

func TestOneQuickBlockDoesNotMakeTheNextOverdueSooner(t *testing.T) {
	f := follower{set: time.Minute}
	f.follows(1)
	f.pause = time.Minute
	require.True(t, f.follows(3))
	require.True(t, f.answersAfter(time.Minute))
}

func TestSomeSlowBlocksDoNotMakeTheNextLookRecentForLonger(t *testing.T) {
	var f follower
	require.True(t, f.follows(20))
	f.pause = time.Minute
	require.True(t, f.follows(10))
	require.False(t, f.answersAfter(5*time.Second))
}

// A clock that is slow by just as much hides the delay altogether.
func TestASteadyDelayIsSeenThroughASlowClock(t *testing.T) {
	f := follower{skew: 10 * time.Second}
	for range 60 {
		require.False(t, f.gets(10*time.Second))
	}
}

func TestASlowLinkIsSeenThroughASlowClockWithNoServer(t *testing.T) {
	f := follower{skew: 10 * time.Second, serverless: true, far: true}
	for range 60 {
		require.False(t, f.gets(10*time.Second))
	}
	require.True(t, f.view.WantsEcho)
	f.far = false
	require.True(t, f.follows(2))
	require.False(t, f.view.WantsEcho)

	f.far = true
	for range 60 {
		require.False(t, f.gets(10*time.Second), "the link is slow again")
	}
}

// A peer that answers promptly is as far behind, and the node's one server cannot be reached.
func TestAPeersSteadyDelayIsSeenThroughASlowClockWithNoServer(t *testing.T) {
	f := follower{skew: 10 * time.Second, serverless: true, remote: true}
	for range 60 {
		require.False(t, f.gets(10*time.Second))
	}
	f.remote = false
	require.True(t, f.follows(2))

	f.remote = true
	for range 60 {
		require.False(t, f.gets(10*time.Second), "the delay is back")
	}
	f.skew += 10 * time.Second
	for range 60 {
		require.False(t, f.gets(10*time.Second), "and the node's clock has lost as much again")
	}
}

// The same, but that the peer cannot say how far it is from the validators. The node then sees just what one on a healthy network
// does, so it cannot refuse. Its state is older than it may otherwise be by no more than its clock is slow.
func TestBehindAStockPeerADelayIsHiddenOnlyAsFarAsTheClockIsSlow(t *testing.T) {
	const skew = 10 * time.Second
	for late := time.Duration(0); late < time.Minute; late += time.Second {
		f := follower{skew: skew, serverless: true}
		f.Expect("one that has never answered")
		var answers bool
		for range 60 {
			answers = f.gets(late)
			require.False(t, answers && late > skew+time.Second+BlockSlack, late)
		}
		require.True(t, answers || late > skew, late)
	}
}

func TestOneServersTimeNeitherExcusesADelayNorSilencesANodeBesideAnHonestOne(t *testing.T) {
	for _, f := range []*follower{{lie: -time.Hour}, {lie: -time.Hour, toAThird: true}, {lie: time.Hour, toAThird: true}, {lie: time.Hour, synchronised: true}} {
		require.True(t, f.follows(20), f.lie)
		for range 60 {
			require.False(t, f.gets(10*time.Second), f.lie)
		}
	}
}

// third has one more server tell a time that is wrong by so much.
func (f *follower) third(lie time.Duration) {
	f.Expect("third")(f.view.Now, f.view.Now, f.view.Now.Add(f.skew+lie))
}

func TestTwoTrueServersShowASteadyDelayThoughAThirdIsAsSlowAsTheNode(t *testing.T) {
	const skew = 10 * time.Second
	f := follower{skew: skew, lie: -skew}
	f.gets(skew)
	for range 60 {
		f.third(0)
		require.False(t, f.gets(skew), "it calls an old state the latest")
	}
}

func TestOneOfThreeServersSilencesOnlyANodeThatCannotCheckItsOwnClock(t *testing.T) {
	for f, answers := range map[*follower]bool{
		{lie: -time.Hour}: true, {lie: time.Hour, synchronised: true}: true, {lie: time.Hour, toAThird: true}: true, {lie: time.Hour}: false,
	} {
		f.follows(20)
		for range 60 {
			f.third(0)
			require.Equal(t, answers, f.gets(0), f.lie)
		}
		require.True(t, new(Tracker).Following(f.view))
	}
}

// Its clock is true, and the server's is as slow as the blocks are late.
func TestNoServerAloneMakesANodeBlameItsClock(t *testing.T) {
	for _, f := range []*follower{{}, {synchronised: true, toAThird: true}} {
		f.serverless, f.lie = true, -10*time.Second
		for range 60 {
			require.False(t, f.gets(10*time.Second))
		}
	}
}

func TestAServerThatLeftWithFastValidatorsSilencesNoNode(t *testing.T) {
	f := follower{skew: 30 * time.Second}
	require.True(t, f.follows(5))
	f.serverless, f.skew = true, 0
	require.True(t, f.follows(10))
	require.True(t, f.follows(60))
}

// A server that has left may have been right, so its silence is not enough.
func TestANodeAnswersAgainOnceAFastServerIsSetOrItsOwnClockIsSynchronised(t *testing.T) {
	for name, mend := range map[string]func(*follower){
		"the server is set":                       func(f *follower) { f.lie = time.Millisecond },
		"it leaves, and the node is synchronised": func(f *follower) { f.lie, f.synchronised = 0, true },
		"it leaves, and the validators are near":  func(f *follower) { f.lie, f.toAThird = 0, true },
	} {
		f := follower{serverless: true, lie: time.Hour}
		require.False(t, f.follows(20), name)
		require.True(t, new(Tracker).Following(f.view), name)
		mend(&f)
		require.True(t, f.follows(20), name)
	}
}

// pair is two nodes that are each other's only servers.
type pair [2]*follower

func slowPair() pair {
	return pair{{skew: 25 * time.Second, serverless: true}, {skew: 25 * time.Second, serverless: true}}
}

// get reports how many of them would answer after so many blocks.
func (p pair) get(blocks int, late time.Duration) (answering int) {
	for range blocks {
		answering = 0
		for i, f := range p {
			if f.gets(late) {
				answering++
			}
			at := f.view.Now
			f.Expect("the other")(at, at, at.Add(time.Until(p[1-i].Now()).Round(time.Second)))
		}
	}
	return answering
}

// A stranger, or a stock node, seems near.
func TestNodesThatAreEachOthersServersTakeNoDelayForTheirSlowClocksOnAPeersWord(t *testing.T) {
	p := slowPair()
	require.Equal(t, 2, p.get(5, 0))
	for range 60 {
		require.Zero(t, p.get(1, 10*time.Second))
	}
}

// Their clocks were slow, and are set. Or the validators' were fast, and are set during a stall or a cut, so that the chain's time never stands still.
func TestNodesThatAreEachOthersServersAnswerAgainOnceTheClocksAgree(t *testing.T) {
	p := slowPair()
	p[0].toAThird, p[1].toAThird = true, true
	require.Equal(t, 2, p.get(5, 0))
	for _, f := range p {
		f.made, f.skew = f.made.Add(f.skew), 0
	}
	require.Equal(t, 2, p.get(40, 0))
}

func TestADistanceFromBeforeADelayDoesNotExcuseIt(t *testing.T) {
	f := follower{skew: 25 * time.Second, serverless: true, toAThird: true}
	require.True(t, f.follows(5))
	for range 60 {
		f.distance += time.Second / fading
		require.False(t, f.gets(5*time.Second))
	}
}

func TestANodeThatIsOnlyJustNearAnswersAgainOnceItsClockIsSet(t *testing.T) {
	f := follower{skew: 25 * time.Second, serverless: true, distance: farthestTrip, toAThird: true}
	require.True(t, f.follows(5))
	f.made, f.skew = f.made.Add(f.skew), 0
	require.True(t, f.follows(30))
}

func TestTheIdlingOfAChainIsNotItsPace(t *testing.T) {
	f := follower{pause: time.Minute, idles: true, prompt: true}
	require.True(t, f.follows(20))
	require.False(t, f.answersAfter(5*time.Second))
}

func TestASteadyDelayIsSeenThroughASlowClockThoughASecondServerIsDown(t *testing.T) {
	f := follower{skew: 10 * time.Second}
	f.Expect("down")
	for range 60 {
		f.gets(10 * time.Second)
	}
	require.False(t, f.gets(10*time.Second), "it calls an old state the latest")
}

// Only unmodified nodes or strangers lead to the validators.
func TestNodesThatAreEachOthersServersAnswerAgainWithNoWayToAThird(t *testing.T) {
	p := slowPair()
	require.Equal(t, 2, p.get(5, 0))
	for _, f := range p {
		f.made, f.skew, f.synchronised = f.made.Add(f.skew), 0, true
	}
	require.Equal(t, 2, p.get(120, 0), "they refuse until one restarts")
}

// The slow link lies beyond an unmodified peer.
func TestASteadyDelayIsSeenThroughASlowClockWhereverSomethingCouldShowIt(t *testing.T) {
	const skew = 10 * time.Second
	for name, f := range map[string]*follower{
		"one of two servers is as slow": {skew: skew, lie: -skew},
		"a validator with no server":    {skew: skew, serverless: true, seated: true},
	} {
		t.Run(name, func(t *testing.T) {
			for range 60 {
				require.False(t, f.gets(skew), "it calls an old state the latest")
			}
			require.True(t, new(Tracker).Following(f.view))
			require.True(t, f.follows(2), "the link is quick")
			for range 60 {
				require.False(t, f.gets(skew), "the delay is back")
			}
		})
	}
}

func TestASteadyDelayIsSeenThroughASlowClockThoughNoServerHasEverAnswered(t *testing.T) {
	if knownbug.Open(t, "V130", "it calls an old state the latest") {
		return
	}
	const skew = 10 * time.Second
	f := follower{skew: skew, serverless: true}
	f.Expect("down")
	for range 60 {
		f.gets(skew)
	}
	require.False(t, f.gets(skew), "it calls an old state the latest")
}

func TestASteadyDelayIsSeenThroughASlowClockThoughAllServersAreDown(t *testing.T) {
	const skew = 10 * time.Second
	f := follower{skew: skew}
	for range 20 {
		require.False(t, f.gets(skew), "the server shows it")
	}
	f.serverless = true
	for range 60 {
		require.False(t, f.gets(skew), "it calls an old state the latest")
	}
	require.True(t, f.follows(2), "the link is quick")
}

// The next block may come at once, as in a burst on fast nodes, and the node is cut off before it.
func TestTheLatestStateIsAtMostThreeSecondsOldThoughTheChainSpeedsUp(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 6 * time.Second, time.Minute} {
		f := follower{pause: pause, prompt: true}
		require.True(t, f.follows(20))
		require.True(t, f.after(BlockSlack).Fresh())
		silent := f.after(BlockSlack + time.Millisecond)
		require.False(t, silent.Fresh(), "it calls an old state the latest")
		silent.Undecided = true
		require.True(t, silent.Fresh())
	}
}

// step sets the node's wall clock, which the view notices.
func (f *follower) step(by time.Duration) {
	f.made, f.skew, f.stepped = f.made.Add(by), f.skew-by, f.stepped+by
}

func TestOldBlocksAreNotRecentThoughTheClockWasSetBackDuringTheCut(t *testing.T) {
	f := follower{toAThird: true, synchronised: true}
	require.True(t, f.follows(15))
	f.step(-time.Minute)
	for late := 12; late > 4; late-- {
		require.False(t, f.gets(time.Duration(late)*time.Second), "%d s late", late)
	}
	require.True(t, f.follows(2))
}

func TestANodeAnswersAtOnceWhenItsFastClockIsSetRight(t *testing.T) {
	for name, f := range map[string]*follower{"it was fast from the start": {skew: -time.Minute}, "it had jumped": {}} {
		if f.follows(3); f.skew == 0 {
			f.step(time.Minute)
		}
		require.False(t, f.follows(3), name)
		f.step(-time.Minute)
		require.True(t, f.follows(2), name)
		require.Zero(t, f.view.Lead, name)
	}
}
