package signer

import (
	"os"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// comeBack restarts a tenant after some time, in a stall.
func (h *tenant) comeBack(after time.Duration) {
	h.guard.keepPresence()
	h.view.Now = h.view.Now.Add(after)
	h.config.Launched, h.config.LastSigned = h.view.Now, h.remembered
	h.restart()
	h.stall()
}

func TestAfterALongAbsenceAKeySignsOnlyOnEvidenceThatTheChainHasGoneNoFurther(t *testing.T) {
	const long = 10 * time.Minute
	for name, c := range map[string]struct {
		away  time.Duration
		setUp func(*tenant)
		signs bool
	}{
		"a quick restart":               {4 * time.Minute, func(*tenant) {}, true},
		"a sixth has stayed":            {long, func(*tenant) {}, false},
		"a third has stayed":            {long, func(h *tenant) { h.says[3] = present }, true},
		"one of those has no disk":      {long, func(h *tenant) { h.says[3] = present | lostState }, false},
		"one of those has a standby":    {long, func(h *tenant) { h.hearStandbyOf(3) }, true},
		"a new set, after an upgrade":   {long, func(h *tenant) { h.config.UpgradeHeight, h.view.NewSet = h.height-2, true }, true},
		"no record, and a recent block": {long, func(h *tenant) { h.loseRecord(); h.config.LastBlock = h.view.Now.Add(long) }, true},
		"a kill just after a halt": {long, func(h *tenant) {
			h.loseRecord()
			h.config.Unexecuted = h.height - 1
			_, err := New(h.config)
			require.NoError(h.t, err)
			h.config.Unexecuted = 0
			h.say(halted, 1, 2, 3, 4)
		}, true},
		"an upgrade":                {long, func(h *tenant) { h.config.UpgradeHeight = h.height - 1 }, true},
		"an earlier upgrade":        {long, func(h *tenant) { h.config.UpgradeHeight = h.height - 2 }, false},
		"a quorum's halt-height":    {long, func(h *tenant) { h.halt(1, 2, 3, 4) }, true},
		"two-thirds' halt-height":   {long, func(h *tenant) { h.halt(1, 2, 3) }, false},
		"its own halt-height":       {long, func(h *tenant) { h.halt() }, false},
		"a crash within a block":    {long, func(h *tenant) { h.config.Unexecuted = h.height - 1; h.say(halted, 1, 2, 3, 4) }, false},
		"no record":                 {long, func(h *tenant) { h.loseRecord() }, false},
		"an earlier binary's halt":  {long, func(h *tenant) { h.loseRecord(); h.config.Unexecuted = h.height - 1; h.say(halted, 1, 2, 3, 4) }, true},
		"a restart in a long stall": {time.Second, func(h *tenant) { h.view.Now = h.view.Now.Add(time.Hour); h.pass(1) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newVoter(t)
			h.say(returned, 1, 2, 3)
			c.setUp(h)
			for _, away := range []time.Duration{c.away, time.Second} {
				h.comeBack(away)
				require.Equal(t, c.signs, h.permit(Position{h.height, 1, stepPrevote}) == nil, h.why)
				require.Equal(t, !c.signs, h.guard.Status().Cause == "long_absence")
				require.Equal(t, !c.signs, h.voice.last.Says&returned != 0)
			}
		})
	}
}

func TestAValidatorThatWasLongAwayDoesNotGoByItsStockSentries(t *testing.T) {
	for away, signs := range map[time.Duration]bool{time.Minute: true, 10 * time.Minute: false} {
		h := newVoter(t)
		h.guard.keepPresence()
		h.view.Now = h.view.Now.Add(away)
		h.config.Launched, h.config.LastSigned = h.view.Now, h.remembered
		h.restart()
		h.view.Late, h.view.Unguarded, h.view.Heights = true, true, map[string]int64{"peer": h.height}
		h.pass(2 * unguardedTicks)
		require.Equal(t, signs, h.guard.Doubt() == nil)
	}
}

func newVoter(t *testing.T) *tenant {
	h := newTenant(t, nil, keyNumber(0))
	h.config.Launched = h.view.Now
	h.moveTo(thisHome)
	h.take()
	return h
}

func (h *tenant) loseRecord() {
	h.guard.keepPresence()
	require.NoError(h.t, os.Remove(h.guard.presenceFile.path))
}

// hearStandbyOf has a validator stay, with its lease, while a standby on its remote signer has said that it lacks the sign state.
func (h *tenant) hearStandbyOf(validator int) {
	key, node := keyNumber(validator), keyNumber(9)
	w := &warrant{Key: node.PubKey().Bytes(), Height: 1}
	w.Signature, _ = key.Sign(types.ProposalSignBytes(simChain, w.proposal()))
	self, _ := keyOf(key.PubKey())
	word, _ := (&voice{chainID: simChain, self: self, pub: key.PubKey(), key: node, warrant: w}).say(asking|present|lostState, h.view, 0, 0)
	h.says[validator], h.others = present|leased, map[string]bulletin{"another": {Calls: []call{word}}}
}

// halt stops the tenant by its own setting, as some others did.
func (h *tenant) halt(others ...int) {
	h.view.Reach.Halted = true
	h.pass(1)
	h.view.Reach.Halted = false
	h.say(halted, others...)
}

// newResident is a voter on a machine that has memory, and returns when that booted. Only a sixth of the power will have stayed.
func newResident(t *testing.T) (*tenant, *time.Time) {
	h := newTenant(t, nil, keyNumber(0))
	booted := new(h.view.Now)
	h.config.Launched = h.view.Now
	h.config.Machine = Machine{t.TempDir(), func() (time.Time, time.Duration) { return h.view.Now, h.view.Now.Sub(*booted) }}
	h.moveTo(thisHome)
	h.take()
	h.say(returned, 1, 2, 3)
	return h, booted
}

func TestAMachinesMemoryShowsARestoreAndExcusesOnlyAHalt(t *testing.T) {
	const night = 12 * time.Hour
	signedMore := func(h *tenant, _ *time.Time) { h.guard.memo.noteSigned(Position{h.height + 5, 0, stepPrevote}) }
	for name, c := range map[string]struct {
		away   time.Duration
		mishap func(*tenant, *time.Time)
		signs  bool
	}{
		"a quick restart":            {time.Second, func(*tenant, *time.Time) {}, true},
		"a life that it did not see": {night, func(*tenant, *time.Time) {}, false},
		"a halt":                     {night, func(h *tenant, _ *time.Time) { h.halt() }, true},
		"a halt, and a reboot":       {night, func(h *tenant, _ *time.Time) { h.halt(); h.config.Machine.Memory = h.t.TempDir() }, false},
		"a snapshot of a halt":       {night, func(h *tenant, _ *time.Time) { h.halt(); signedMore(h, nil) }, false},
		"the same, with memory":      {night, func(h *tenant, booted *time.Time) { h.halt(); h.guard.keepPresence(); *booted = booted.Add(night) }, false},
		"a reboot":                   {night, func(h *tenant, _ *time.Time) { h.config.Machine.Memory = h.t.TempDir() }, false},
		"a snapshot":                 {night, signedMore, false},
		"a snapshot of just now":     {time.Second, signedMore, false},
		"a snapshot with memory":     {night, func(_ *tenant, booted *time.Time) { *booted = booted.Add(night) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, booted := newResident(t)
			h.guard.keepPresence()
			c.mishap(h, booted)
			for _, away := range []time.Duration{c.away, time.Second} {
				h.comeBack(away)
				require.Equal(t, c.signs, h.permit(Position{h.height, 1, stepPrevote}) == nil, h.why)
			}
		})
	}
}

func TestAProcessThatComesBackWithItsMemoryCountsAsLongAway(t *testing.T) {
	for name, unrun := range map[string]time.Duration{"paused": 0, "restored": time.Hour} {
		h, booted := newResident(t)
		h.blocks(1)
		h.view.Now, *booted = h.view.Now.Add(time.Hour), booted.Add(unrun)
		require.Equal(t, unrun == 0, h.vote() == nil, name)
		h.stall()
		require.Equal(t, unrun != 0, h.guard.Status().Cause == "long_absence", name)
		h.says[3] = present
		h.pass(graceTicks)
		require.NoError(t, h.guard.Doubt(), "a third has stayed")
	}
}

func TestALongPauseIsNoAbsenceThoughTheMachineHasNoMemo(t *testing.T) {
	h, _ := newResident(t)
	h.blocks(1)
	require.NoError(t, os.RemoveAll(h.config.Machine.Memory))
	h.view.Now = h.view.Now.Add(time.Hour)
	require.NoError(t, h.vote())
}

func TestAProcessThatComesBackToALaterMemoSignsNothing(t *testing.T) {
	h, _ := newResident(t)
	h.blocks(1)
	h.guard.memo.noteSigned(Position{h.height + 5, 0, stepPrevote})
	h.view.Now = h.view.Now.Add(time.Hour)
	require.ErrorIs(t, h.vote(), errLostState)
}

func TestAKeySignsOnlyAboveItsMemo(t *testing.T) {
	h, _ := newResident(t)
	h.say(present, 1, 2, 3, 4)
	signed := Position{h.height, 2, stepPrevote}
	h.guard.memo.noteSigned(signed)
	h.guard.memo.noteSigned(Position{h.height, 1, stepPrevote})
	for _, memory := range []string{h.config.Machine.Memory, t.TempDir()} { // the second start follows a reboot
		h.config.Machine.Memory = memory
		h.comeBack(time.Second)
		require.Equal(t, signed.String(), h.guard.Status().Override)
		require.NoError(t, h.guard.override(order{signed.String(), h.view.Now}))
		require.ErrorIs(t, h.permit(signed), errLostState)
		require.NoError(t, h.permit(Position{h.height, 2, stepPrecommit}))
	}
	h.guard.memo.noteSigned(Position{h.height + 1, 0, stepPrevote})
	h.comeBack(time.Second)
	require.Empty(t, h.guard.Status().Override)
	require.ErrorContains(t, h.guard.Doubt(), "this key signed at "+h.guard.memo.read().Signed.String())
}

// Their machines have kept running.
func TestASetThatWasLongAwayResumesOnceAllOfItIsBack(t *testing.T) {
	if knownbug.Open(t, "G67", "may have been restored") {
		return
	}
	h, _ := newResident(t)
	h.say(present|returned, 5)
	h.comeBack(10 * time.Minute)
	require.NoError(t, h.permit(Position{h.height, 1, stepPrevote}))
}

func TestAStallEndsThoughOnlyAMemoKnowsOfANeededPrecommit(t *testing.T) {
	m := newModel(t, 0)
	lost := m.nodes[0]
	each(m.nodes, (*modelNode).start)
	lost.reach(12)
	old := lost.image()
	m.needFirst()
	m.nodes[1].reach(lost.height())
	precommit := Position{lost.height(), 0, stepPrecommit}
	require.True(t, m.until(oneMinute, func() bool { return lost.guard.policy.remembered == precommit }))
	lost.crash()
	lost.rollBackInPlace(old)
	lost.endsStall()
}

func TestOnlyAHomeThatHasWaitedForTheFirstBlockBeforeCanHaveBeenLongAwayFromIt(t *testing.T) {
	waits := func(h *tenant) { h.view.Genesis = true; h.pass(1) }
	for name, c := range map[string]struct {
		away   time.Duration
		before func(*tenant)
		signs  bool
	}{
		"it waited there":           {time.Hour, waits, false},
		"a quick restart":           {4 * time.Minute, waits, true},
		"a third has stayed":        {time.Hour, func(h *tenant) { waits(h); h.says[3] = present }, true},
		"an export":                 {time.Hour, func(*tenant) {}, true},
		"an export, and a reset":    {time.Hour, (*tenant).loseRecord, true},
		"an earlier chain's height": {time.Hour, func(h *tenant) { waits(h); h.view.Height++; h.height++ }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newVoter(t)
			h.say(returned, 1, 2, 3)
			c.before(h)
			h.view.Genesis = true
			for _, away := range []time.Duration{c.away, time.Second} {
				h.comeBack(away)
				require.Equal(t, c.signs, h.permit(Position{h.height, 1, stepPrevote}) == nil, h.why)
			}
		})
	}
}

// The snapshots are ten minutes old, and no running node saw more.
func TestOldSnapshotsThatPassForAWaitingSetDoNotForkTheChain(t *testing.T) {
	for _, kind := range []string{"unstarted", "genesis", "halt", "memory"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			if kind != "genesis" && knownbug.Open(t, "K7", "a fork at") {
				return
			}
			m := newModel(t, 0)
			set := m.set()
			if kind != "unstarted" {
				each(set, (*modelNode).start)
			}
			if kind == "halt" || kind == "memory" {
				each(set, func(n *modelNode) { n.reach(14) })
			}
			images, processes, taken := map[*modelNode]image{}, map[*modelNode]modelNode{}, m.now
			each(set, func(n *modelNode) {
				if n.halts = kind == "halt"; n.guard != nil {
					n.tick()
				}
				n.halts = false
				images[n], processes[n] = n.image(), *n
			})
			reboot := func(n *modelNode) { n.crash(); n.rollBackTo(images[n]); n.start() }
			each(set, reboot)
			set[0].reach(set[0].height() + 3)
			if kind == "memory" { // and with it the clocks
				m.now = taken + 1
				each(set, func(n *modelNode) { *n = processes[n] })
			} else {
				m.now += tenMinutes
				each(set, reboot)
			}
			set[0].blocks(2, longestWait)
			require.Empty(t, m.harm)
		})
	}
}

// The holder has 45%, and is down for a while in the stall. Its standby then says that it lacks the sign state.
func TestAStandbyDoesNotKeepItsHolderFromShowingThatTheChainHasWaited(t *testing.T) {
	for name, c := range map[string]struct{ overridden bool }{
		"a shared signer": {false}, "a shared signer, and the override": {true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 0)
			m.powers, m.validators, m.nodes = []int64{30, 45, 25, 100}, nil, nil
			for key, power := range m.powers {
				m.validators = append(m.validators, types.NewValidator(keyNumber(key).PubKey(), power))
				m.addNode(key)
			}
			holder, others, standby := m.nodes[1], []*modelNode{m.nodes[0], m.nodes[2]}, m.addNode(1)
			holder.hsm = &local{key: keyNumber(1)}
			standby.hsm = holder.hsm
			wait := func() { m.until(longestWait, func() bool { return false }) }
			each(m.set(), (*modelNode).start)
			holder.reach(14)
			standby.start()
			standby.reach(20)
			m.until(oneMinute, func() bool { return holder.guard.policy.remembered == Position{holder.height(), 0, stepPrecommit} })
			others[1].crash()
			others[0].due += 2 * tenMinutes // it only relays
			m.until(settleTicks, func() bool { return false })
			holder.stop()
			wait()
			if !c.overridden {
				holder.start()
				wait()
			}
			others[0].crash()
			if m.now += tenMinutes; c.overridden {
				standby.crash()
			}
			each(append(others, holder, standby), (*modelNode).start)
			if c.overridden {
				wait()
				require.NoError(t, holder.guard.override(order{holder.guard.Status().Override, holder.clock()}))
			}
			require.True(t, holder.blocks(2, oneMinute), "the stall goes on: %s", m)
		})
	}
}
