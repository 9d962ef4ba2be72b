package signer

import (
	"fmt"
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	changeover "example.org/changeover/x/changeover/types"
)

func hasFoundItsKeyInUse(g *Guard) bool {
	select {
	case <-g.KeyIsInUse():
		return true
	default:
		return false
	}
}

// takeKey is the operator's command, and the start that follows it.
func (h *tenant) takeKey() *tenant {
	if h.config.SignStateFile == "" {
		h.moveTo(thisHome)
	}
	require.NoError(h.t, h.guard.keyUse.write(true))
	h.restart()
	return h
}

// seeVoteElsewhere has another node vote with the key at the undecided height.
func (h *tenant) seeVoteElsewhere() {
	vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: h.view.Height, Timestamp: h.view.Now.Add(1), ValidatorAddress: h.voice.pub.Address()}
	require.NoError(h.t, types.NewMockPVWithParams(keyNumber(0), false, false).SignVote(simChain, vote))
	h.witness.seenSignatures.noteVote(vote)
}

func (h *tenant) requireStopped() {
	h.t.Helper()
	require.True(h.t, hasFoundItsKeyInUse(h.guard), "it runs on")
	inUse, _ := h.guard.keyUse.read()
	require.True(h.t, inUse, "a restart would run it again")
	require.Error(h.t, h.vote())
}

func TestAHomeStopsIfAnotherHasItsLocalKeysLease(t *testing.T) {
	for name, chain := range map[string]func(*tenant){
		"the holder is silent": func(h *tenant) { require.False(t, h.blocks(1)) },
		"the chain waits":      (*tenant).stall,
		"there is no quorum":   func(h *tenant) { h.view.Late = true; h.pass(longEnough) },
		"the key is jailed":    func(h *tenant) { h.view.Validators = h.view.Validators[1:]; h.blocks(1) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newTenant(t, otherHome, keyNumber(0))
			h.moveTo(thisHome)
			chain(h)
			h.requireStopped()
			require.False(t, h.sentClaim())
			require.Zero(t, h.voice.last.Says, "it has spoken for the key")
			require.Empty(t, h.guard.Status().Override)
		})
	}
}

func TestAStandbyOnARemoteSignerKeepsRunning(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(9))
	h.seeVoteElsewhere()
	h.blocks(1)
	h.stall()
	require.False(t, hasFoundItsKeyInUse(h.guard))
}

// Its data was wiped or restored, and the blocks that it replays have a lease from before it took the key.
func TestAHolderDoesNotStopForALeaseThatItOnlyReplays(t *testing.T) {
	for name, behind := range map[string]func(*tenant){
		"it is in block sync":        func(h *tenant) { h.view.Following = false },
		"a later block is proven":    func(h *tenant) { h.view.Reach.Proven = 900 },
		"its servers have not said":  func(h *tenant) { h.view.Reach.Unasked = true },
		"it has signed further on":   func(h *tenant) { h.remembered = Position{900, 0, stepPrecommit} },
		"a peer shows it further on": func(h *tenant) { h.show(Position{900, 0, stepPrecommit}) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newTenant(t, otherHome, keyNumber(0))
			behind(h)
			h.stall()
			require.False(t, hasFoundItsKeyInUse(h.guard))
			require.Error(t, h.vote())
		})
	}
}

func TestAHolderStopsOnceAnotherHomeHasTakenItsKey(t *testing.T) {
	h := newVoter(t)
	h.give(holderOf(otherHome))
	require.ErrorIs(t, h.vote(), errLeasedAway)
	h.pass(1)
	h.requireStopped()
}

func TestTakingAKeyIsGoodForOneLease(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(0)).takeKey()
	h.restart() // before it has the lease
	h.take()
	h.restart()
	h.blocks(changeover.LeaseTerm)
	h.give(holderOf(otherHome))
	h.pass(1)
	h.requireStopped()
}

func TestTakingAKeyIsVoidOnceTheOtherNodeVotes(t *testing.T) {
	h := newTenant(t, otherHome, keyNumber(0)).takeKey()
	h.seeVoteElsewhere()
	require.False(t, h.blocks(1))
	h.requireStopped()
}

// If both stopped, the claim would give the key to nobody.
func TestANodeThatSeesItsTwinVoteStaysUntilItsOwnClaimIsSettled(t *testing.T) {
	claimant := func() *tenant {
		h := newTenant(t, otherHome, keyNumber(0)).takeKey()
		require.True(t, h.blocks(1))
		h.seeVoteElsewhere()
		h.blocks(1)
		require.False(t, hasFoundItsKeyInUse(h.guard))
		require.Error(t, h.vote())
		return h
	}
	winner := claimant()
	winner.give(winner.lease.self)
	winner.blocks(duplicateHeights)
	require.NoError(t, winner.vote())

	ignored := claimant()
	require.False(t, ignored.blocks(changeover.LeaseClaimBlocks))
	ignored.requireStopped()
}

func TestAHomeThatTakesAKeyInAStallCountsAsHavingLostItsSignState(t *testing.T) {
	h := newVoter(t) // so its own files are sound
	h.config.LastSigned = h.remembered
	h.give(holderOf(otherHome))
	h.takeKey().requireCounted(true)

	alone := newTenant(t, otherHome, keyNumber(0)).takeKey()
	alone.stall()
	require.NoError(t, alone.vote())

	beside := newTenant(t, otherHome, keyNumber(0)).takeKey()
	beside.say(present|leased, 0)
	beside.stall()
	require.ErrorIs(t, beside.vote(), errRivalIsHere)
}

// loseNeededDisk takes one validator away, and gives another a new disk that has only its two keys.
func (m *model) loseNeededDisk() (lost *modelNode) {
	lost = m.nodes[0]
	each(m.nodes, (*modelNode).start)
	lost.reach(12)
	m.needFirst()
	lost.crash()
	lost.newMachine()
	return lost
}

func TestAValidatorOnANewDiskEndsAStallOnceItTakesItsKey(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			lost := m.loseNeededDisk()
			lost.start()
			require.True(t, m.until(oneMinute, func() bool { return lost.guard == nil }), "it runs on: %s", m)
			lost.takeKey()
			lost.endsStall()
			require.Empty(t, m.harm)
		})
	}
}

// The same, with no operator.
func TestAValidatorOnANewDiskEndsAStallByItself(t *testing.T) {
	if knownbug.Open(t, "G101", "the stall goes on") {
		return
	}
	newModel(t, 0).loseNeededDisk().endsStall()
}

// The holder has 40% and stays up. The rest, and a second home with its key, are away for long.
func TestAHolderHasStayedThoughItsStandbyWasLongAway(t *testing.T) {
	m := newModel(t, 0)
	m.powers, m.validators, m.nodes = []int64{40, 30, 30, 100}, nil, nil
	for key, power := range m.powers {
		m.validators = append(m.validators, types.NewValidator(keyNumber(key).PubKey(), power))
		m.addNode(key)
	}
	holder, standby := m.nodes[0], m.addNode(0)
	each(m.set(), (*modelNode).start)
	holder.reach(14)
	standby.start()
	holder.reach(20)
	site := []*modelNode{m.nodes[1], m.nodes[2], standby}
	each(site, (*modelNode).crash)
	m.until(tenMinutes, func() bool { return false })
	each(site, (*modelNode).start)
	require.True(t, holder.blocks(2, oneMinute), "the stall goes on")
}

// The operator has taken the holder for lost, but it is only cut off.
func TestAHolderThatIsCutOffAndAHomeThatTakesItsKeyInAStallDoNotBothVote(t *testing.T) {
	if knownbug.Open(t, "U1", "both vote") {
		return
	}
	requireOneVoteOf(newTenant(t, thisHome, keyNumber(0)), newTenant(t, otherHome, keyNumber(0)).takeKey())
}
