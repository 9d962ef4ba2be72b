package signer

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	changeover "example.org/changeover/x/changeover/types"
)

func TestAHolderLearnsFromItsSignerThatAStandbyHasVoted(t *testing.T) {
	for name, sign := range map[string]func(Config) error{
		"after a vote": func(c Config) error {
			return c.Signer.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 9, BlockID: blockNumber(1), Timestamp: timeAt(0)})
		},
		"after a grant": func(c Config) error {
			return c.Signer.SignProposal(simChain, (&changeover.HeartbeatKeyGrant{Height: 9, Time: timeAt(0)}).Proposal())
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			key := &confirming{PrivValidator: keyWithMemory(t)} // only for its lock
			opened := openOn(t, key)
			g, err := New(opened)
			require.NoError(t, err)
			require.NoError(t, sign(opened))
			time.Sleep(confirmedFor)
			require.Eventually(t, g.SignsAlone, time.Minute, tickInterval)

			require.NoError(t, key.SignVote(simChain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10}))
			require.Eventually(t, func() bool { return !g.SignsAlone() }, time.Minute, tickInterval)
		})
	}
}

// Pulses go by what the guard knows, and nodes call their state the latest on those of a third of the power.
func TestNoThirdVouchesForAHeightThatAnOverriddenStandbyHasPassed(t *testing.T) {
	requireNoThirdToVouch(t, true)
}

func TestNoThirdVouchesThoughTheOverriddenStandbyWasStartedAfterTheCut(t *testing.T) {
	if knownbug.Open(t, "G84", "a third takes a decided height for undecided") {
		return
	}
	requireNoThirdToVouch(t, false)
}

func requireNoThirdToVouch(t *testing.T, heardOf bool) {
	m := newModel(t, 0)
	holder, beside, standby := m.set()[0], m.set()[len(m.set())-1], m.addNode(0)
	each(m.set(), (*modelNode).start)
	holder.reach(14)
	if heardOf {
		standby.start()
		standby.reach(20)
	}
	each(m.set(), func(n *modelNode) { n.reach(20) })
	holder.cut, beside.cut = true, true
	standby.start()
	m.until(longestWait, func() bool { return false })
	require.NoError(t, standby.guard.override(order{standby.guard.Status().Override, standby.clock()}))
	standby.reach(holder.height() + 3)

	var vouching int64
	for _, n := range []*modelNode{holder, beside} {
		if _, all, locked := n.guard.Knows(n.height()); all && !locked && n.guard.SignsAlone() {
			vouching += m.powers[n.key]
		}
	}
	require.Less(t, 3*vouching, totalPower(holder.view()), "a third takes a decided height for undecided")
}

func TestAStandbyTakesOverAfterAPrevoteOfTheHoldersThatNobodyHeard(t *testing.T) {
	m := newModel(t, 0)
	set := m.set()
	holder, standby := set[0], m.addNode(0)
	holder.hsm = &local{key: keyNumber(0)}
	standby.hsm = holder.hsm
	each(set, (*modelNode).start)
	holder.reach(14)
	standby.start()
	each(append([]*modelNode{standby}, set...), func(n *modelNode) { n.reach(20) })
	set[len(set)-1].crash()
	holder.voteUnheard()
	standby.endsStall()
}

func TestAHolderVouchesInAStallOnlyWhileItHearsItsStandby(t *testing.T) {
	m := newModel(t, 0)
	holder, standby := m.nodes[0], m.addNode(0)
	wait := func(ticks int) { m.until(ticks, func() bool { return false }) }
	each(m.set(), (*modelNode).start)
	holder.reach(14)
	standby.start()
	standby.reach(20)
	m.nodes[1].due += tenMinutes // it relays, and casts no vote
	each(m.set()[2:], (*modelNode).crash)
	require.False(t, m.until(unguardedTicks, func() bool { return !holder.guard.SignsAlone() }))

	standby.cut = true
	wait(graceTicks)
	require.False(t, holder.guard.SignsAlone())
	holder.crash()
	holder.start()
	wait(settleTicks)
	require.False(t, holder.guard.SignsAlone(), "a restart forgets nothing")
	standby.cut = false
	require.True(t, m.until(2*renewTicks, holder.guard.SignsAlone))
}

func TestAStandbyIsForgottenOnlyWhileBlocksComeAndCannotBeForged(t *testing.T) {
	h := newHearing(t, Position{})
	hear := func(signer int) map[string]error {
		r := report{Key: h.voice.self, Home: "02", Signed: 9, Time: h.view.Now.UnixNano()}
		r.Signature, _ = keyNumber(signer).Sign(r.signBytes(simChain))
		b, err := decodeBulletin(bulletin{Reports: []report{r}}.encode())
		require.NoError(t, err)
		return h.listen(h.view, map[string]bulletin{"a stranger": b})
	}
	require.NotEmpty(t, hear(1))
	require.Empty(t, h.standbys.own)
	require.Empty(t, hear(0))
	h.view.Moved, h.view.Late = true, true
	h.pass(retiredTicks + 1)
	require.Len(t, h.standbys.own, 1)
	h.view.Late = false
	h.pass(retiredTicks + 1)
	require.Empty(t, h.standbys.own)
}
