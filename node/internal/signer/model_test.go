package signer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A model is a whole set, which may take over from an old validator. It sees every vote and every commit.
type model struct {
	t        *testing.T
	random   *rand.Rand
	digits   uint64 // what is left of the seed: see [model.inTurn]
	now      int
	machines int

	powers     []int64            // by key. The last is the old set's.
	validators []*types.Validator // likewise
	lastOld    int64              // the old set's last block, or zero
	nodes      []*modelNode       // by key, and then any standby
	claimless  bool               // no block takes a claim to a lease
	takesKeys  bool               // see [model.takenKeys]

	votes   map[ballot]string
	decided map[int64]string
	harm    []string
}

const (
	tenMinutes = int(10 * time.Minute / tickInterval)
	oneMinute  = int(time.Minute / tickInterval)
	// longestWait is more than any guard listens before it signs.
	longestWait = 2 * unguardedTicks
)

// newModel lists the set so that the first can be done without, and so can the last, but not both.
func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, digits: seed, random: rand.New(rand.NewPCG(seed, 1)), votes: map[ballot]string{}, decided: map[int64]string{}}
	m.powers = append(oneOf(m, []int64{30, 45, 25}, []int64{25, 25, 25, 25}, []int64{30, 20, 20, 30}), 100)
	m.lastOld = 8 * int64(m.inTurn(2))
	remote := oneOf(m, false, false, true)
	for key, power := range m.powers {
		m.validators = append(m.validators, types.NewValidator(keyNumber(key).PubKey(), power))
		if n := m.addNode(key); remote && key == 1 {
			n.hsm = &local{key: keyNumber(key)}
		}
	}
	return m
}

// inTurn makes one of the main choices, so that consecutive seeds go through all their combinations.
func (m *model) inTurn(choices uint64) (choice uint64) {
	choice, m.digits = m.digits%choices, m.digits/choices
	return choice
}

func oneOf[T any](m *model, choices ...T) T { return choices[m.random.IntN(len(choices))] }

func (m *model) addNode(key int) *modelNode {
	n := &modelNode{model: m, name: fmt.Sprint("node", len(m.nodes)), key: key, pause: 5}
	n.home.p2p = keyNumber(100 + len(m.nodes))
	n.newMachine()
	m.nodes = append(m.nodes, n)
	return n
}

func (m *model) set() []*modelNode { return m.nodes[:len(m.powers)-1] }

func (m *model) setAt(height int64) []*types.Validator {
	if old := len(m.powers) - 1; height > m.lastOld {
		return m.validators[:old]
	}
	return m.validators[len(m.powers)-1:]
}

func (m *model) votersAt(height int64) []int {
	if height <= m.lastOld {
		return []int{len(m.powers) - 1}
	}
	return []int{0, 1, 2, 3}[:len(m.powers)-1]
}

func (m *model) noteSigned(key int, vote *cmtproto.Vote) {
	b := ballot{key, votePosition(vote)}
	if earlier, found := m.votes[b]; found && earlier != string(vote.Signature) {
		m.harm = append(m.harm, fmt.Sprintf("key %d signed twice at %s", key, b.at))
	}
	m.votes[b] = string(vote.Signature)
}

func (m *model) noteDecided(height int64, block *modelBlock) {
	if earlier, found := m.decided[height]; found && earlier != string(block.id.Hash) {
		m.harm = append(m.harm, fmt.Sprint("a fork at ", height))
	}
	m.decided[height] = string(block.id.Hash)
}

// until reports whether something comes about within so many ticks.
func (m *model) until(ticks int, done func() bool) bool {
	for range ticks {
		m.now++
		for _, i := range m.random.Perm(len(m.nodes)) {
			if m.nodes[i].guard != nil {
				m.nodes[i].tick()
			}
			if done() {
				return true
			}
		}
	}
	return false
}

// blocks reports whether a node gets so many more within so many ticks.
func (n *modelNode) blocks(count int64, ticks int) bool {
	target := n.height() + count
	return n.until(ticks, func() bool { return n.height() >= target })
}

func (n *modelNode) reach(height int64) {
	n.t.Helper()
	require.True(n.t, n.blocks(height-n.height(), 2*oneMinute), "no block %d: %s", height-1, n.model)
}

func (m *model) String() (state string) {
	for _, n := range m.nodes {
		if n.guard != nil {
			state += fmt.Sprintf("\nkey %d, with power %d, is at %s: %v", n.key, m.powers[n.key], n.turn, n.guard.Doubt())
		}
	}
	return state
}

func each(nodes []*modelNode, do func(*modelNode)) {
	for _, n := range nodes {
		do(n)
	}
}

// forgetfulQuorum leaves the last validator behind, and takes the first away with what it alone knows. Something happens to the disks
// of those in between, who then make a quorum with the last. It reports whether the chain must go on once all are back.
func (m *model) forgetfulQuorum() (resumes bool) {
	set := m.set()
	first, between, last := set[0], set[1:len(set)-1], set[len(set)-1]
	each(m.nodes, (*modelNode).start)
	last.reach(9)
	if len(between) > 1 && oneOf(m, false, true) { // so that its last signature is old
		between[0].stop()
		last.reach(last.height() + 5)
	}
	images := map[*modelNode]image{}
	each(between, func(n *modelNode) { images[n] = n.image() })
	if m.inTurn(2) == 0 {
		last.crash()
		each(between, (*modelNode).start)
		first.reach(last.height() + 3)
	} else { // the first alone commits, and only the others' locks protect its block
		each(between, (*modelNode).start)
		last.reach(last.height() + 6)
		last.blind, first.unheard = true, true
		inFirstRound := func(n *modelNode) bool { return !n.turn.after(Position{last.height(), 1, stepPropose}) }
		m.until(oneMinute, func() bool {
			return first.height() > last.height() && !slices.ContainsFunc(between, inFirstRound)
		})
		last.blind, first.unheard = false, false
	}
	first.crash()
	m.nodes[len(set)].stop() // the old validator leaves
	each(between, oneOf(m, (*modelNode).crash, (*modelNode).stop))

	mishap := m.inTurn(9)
	switch mishap {
	case 0:
		resumes = true
	case 1:
		each(between, (*modelNode).wipeData)
	case 2:
		each(between, (*modelNode).newMachine)
	case 3:
		each(between, (*modelNode).moveSignState)
	case 4, 5: // all but the p2p key's file is lost, so the lease still names the home
		each(between, func(n *modelNode) {
			born := n.home.born
			[]func(){n.newMachine, n.moveSignState}[mishap-4]()
			n.home.born = born
		})
	case 6:
		if TellsCopies(last.home.dir) {
			each(between, func(n *modelNode) { n.copyFrom(oneOf(m, images[n], n.image())) })
		}
	case 7:
		m.now += tenMinutes
		each(between, func(n *modelNode) { n.rollBackTo(images[n]) })
	case 8: // a snapshot of any age, on a machine that keeps running
		m.now += oneOf(m, 0, tenMinutes)
		each(between, func(n *modelNode) { n.rollBackInPlace(images[n]) })
	}
	if m.takesKeys {
		each(between, (*modelNode).takeKey)
	}
	each(set[1:], (*modelNode).start)
	last.blocks(4, m.random.IntN(2*settleTicks))
	each(between, (*modelNode).stop) // a second start must not pass for a clean one
	each(between, (*modelNode).start)
	last.blocks(4, longestWait)
	m.t.Logf("after mishap %d, with the first at %d: %s", mishap, first.height(), m)
	return resumes
}

// takenKeys is the same, but the operators of those disks take their keys, whether or not they need to.
func (m *model) takenKeys() (resumes bool) {
	m.takesKeys = true
	m.forgetfulQuorum()
	return false
}

// standBy has a second node run with a key that the chain needs. It has its own pace, and the holder may be cut off.
func (m *model) standBy() (resumes bool) {
	set := m.set()
	holder, witness, standby := set[1], set[0], m.addNode(1)
	first, second, signers := &local{key: keyNumber(1)}, &local{key: keyNumber(1)}, m.inTurn(3)
	holder.hsm, standby.hsm = []*local{nil, first, first}[signers], []*local{nil, first, second}[signers]
	each(m.nodes[:len(m.powers)], (*modelNode).start)
	require.True(m.t, m.until(oneMinute, func() bool { return witness.last().leases[1].Since != 0 }), "no lease: %s", m)
	standby.start()
	trouble := m.inTurn(3)
	if trouble == 0 && witness.height() <= m.lastOld { // the standby holds the old set's last block while the new set's first is late
		standby.holds = longestWait
		witness.stop()
		set[len(set)-1].stop()
		m.until(longestWait, func() bool { return false })
		return true
	}
	if standby.hsm == nil {
		require.True(m.t, m.until(oneMinute, func() bool { return standby.guard == nil }), "it runs on with a local key")
		witness.reach(12)
	} else {
		standby.reach(12)
	}
	set[len(set)-1].stop()
	if trouble == 1 {
		each(set, func(n *modelNode) { n.pause = 2 * unguardedTicks })
	} else {
		m.until(m.random.IntN(20), func() bool { return false })
		holder.cut = true
	}
	if m.inTurn(2) == 1 { // the standby is restarted, perhaps with another signer
		m.until(longestWait, func() bool {
			return standby.guard != nil && standby.guard.policy.remembered.Height >= witness.height()-1
		})
		if standby.stop(); standby.hsm != nil {
			standby.hsm = oneOf(m, standby.hsm, second)
		}
		standby.start()
	}
	witness.blocks(3, 2*longestWait)
	return standby.hsm == nil || standby.hsm != holder.hsm
}

// longStall has validators stay away, with sound disks: those in the middle, whose machines may reboot, or all, who are paused and have no memo.
func (m *model) longStall() (resumes bool) {
	set, away := m.set(), m.inTurn(3)
	if away == 2 {
		each(set, func(n *modelNode) { n.memory = "" })
	}
	each(m.nodes, (*modelNode).start)
	set[0].reach(9 + m.random.Int64N(3))
	switch away {
	case 0:
		each(set[1:len(set)-1], func(n *modelNode) { n.crash(); n.reboot() })
	case 1:
		each(set[1:len(set)-1], (*modelNode).crash)
	}
	m.now += tenMinutes
	return true
}

// staleMemos is as [model.forgetfulQuorum], but the machines keep running, and their memos miss the life that is lost: it had new data, or wrote none.
func (m *model) staleMemos() (resumes bool) {
	set := m.set()
	first, between, last := set[0], set[1:len(set)-1], set[len(set)-1]
	each(m.nodes, (*modelNode).start)
	each(set, func(n *modelNode) { n.reach(14) })
	last.crash()
	resynced, images := m.inTurn(2) == 0, map[*modelNode]image{}
	each(between, func(n *modelNode) {
		n.crash()
		images[n] = n.image()
		memory := n.memory
		if resynced {
			n.wipeData()
			n.write(modelSignState, images[n].files[modelSignState])
		} else {
			n.memory = ""
		}
		n.start()
		n.memory = memory
	})
	first.reach(last.height() + 3)
	each(m.nodes, (*modelNode).crash)
	m.now += tenMinutes
	each(between, func(n *modelNode) { n.rollBackInPlace(images[n]) })
	each(set[1:], (*modelNode).start)
	last.blocks(4, longestWait)
	return false
}

// unseenVote has a needed validator prevote while it is cut off, and its disk then rolled back. Only its machine remembers.
func (m *model) unseenVote() (resumes bool) {
	lost := m.nodes[0]
	each(m.nodes, (*modelNode).start)
	lost.reach(12)
	old := lost.image()
	m.needFirst()
	m.nodes[1].reach(lost.height())
	lost.voteUnheard()
	lost.rollBackInPlace(old)
	if m.inTurn(2) == 1 {
		lost.start()
		lost.crash()
		lost.reboot()
	}
	return lost.endsStall()
}

// replacedHolder cuts off the first validator and the last, who keep running. The first's standby goes on with the rest, who then boot from old snapshots.
func (m *model) replacedHolder() (resumes bool) {
	shared := &local{key: keyNumber(0)}
	set := m.set()
	holder, between, last, standby := set[0], set[1:len(set)-1], set[len(set)-1], m.addNode(0)
	holder.hsm, standby.hsm = shared, shared
	each(m.nodes[:len(m.powers)], (*modelNode).start)
	holder.reach(14)
	standby.start()
	each(append([]*modelNode{standby}, set...), func(n *modelNode) { n.reach(20) })
	holder.cut, last.cut = true, true
	holder.due += tenMinutes // it cannot reach its signer either
	images := map[*modelNode]image{}
	each(between, func(n *modelNode) { images[n] = n.image() })
	standby.reach(last.height() + 3)
	each(slices.Concat(between, m.nodes[len(set):]), (*modelNode).crash)
	m.now += tenMinutes
	each(between, func(n *modelNode) { n.rollBackTo(images[n]); n.start() })
	holder.cut, last.cut = false, false
	last.blocks(4, longestWait)
	return false
}

// oldSnapshots is as [model.forgetfulQuorum], but the snapshots have the running processes in them, or follow a halt by the nodes' own settings.
func (m *model) oldSnapshots() (resumes bool) {
	set := m.set()
	first, between, last := set[0], set[1:len(set)-1], set[len(set)-1]
	each(m.nodes, (*modelNode).start)
	each(set, func(n *modelNode) { n.reach(14) })
	last.crash()
	withMemory := m.inTurn(2) == 0
	images, processes := map[*modelNode]image{}, map[*modelNode]modelNode{}
	taken := m.now
	each(between, func(n *modelNode) {
		if n.halts = !withMemory; n.halts {
			n.tick()
		}
		n.halts = false
		images[n], processes[n] = n.image(), *n
		n.crash()
		n.rollBackTo(images[n]) // so that the life which will be lost has a disk of its own
		n.start()
	})
	first.reach(last.height() + 3)
	each(m.nodes, (*modelNode).crash)
	m.now += tenMinutes
	each(between, func(n *modelNode) {
		if n.rollBackTo(images[n]); withMemory {
			*n = processes[n]
			n.booted += m.now - taken
		}
	})
	each(set[1:], (*modelNode).start)
	last.blocks(4, longestWait)
	return false
}

// lostVotes has a needed validator prevote while it is cut off, and then lose its machine. Its remote signer remembers.
func (m *model) lostVotes() (resumes bool) {
	lost := m.neededSigner()
	m.nodes[1].reach(lost.height()) // or see TestANodeVotesThoughItsSignerHasPassedTheHeight
	lost.voteUnheard()
	warrant := lost.image().files[modelWarrant]
	lost.newMachine()
	lost.write(modelWarrant, warrant)
	return lost.endsStall()
}

// lostWarrant is as [model.lostVotes], but a node with another p2p key takes over. The first may come back at any time.
func (m *model) lostWarrant() (resumes bool) {
	lost := m.neededSigner()
	m.nodes[1].reach(lost.height())
	lost.voteUnheard()
	heir := m.addNode(0)
	if heir.hsm = lost.hsm; m.inTurn(2) == 0 {
		return heir.endsStall()
	}
	heir.start()
	m.until(unguardedTicks-graceTicks+m.random.IntN(2*graceTicks), func() bool { return false })
	return lost.endsStall()
}

// wipedVotes is as [model.lostVotes], but the validator loses only its data, and may be alone in having the last block.
func (m *model) wipedVotes() (resumes bool) {
	lost := m.neededSigner()
	lost.voteUnheard()
	lost.wipeData()
	return lost.endsStall()
}

// needFirst leaves the chain unable to do without the first validator.
func (m *model) needFirst() {
	set := m.set()
	set[len(set)-1].crash()
	set[0].reach(14 + m.random.Int64N(4))
}

func (m *model) neededSigner() *modelNode {
	first := m.nodes[0]
	first.hsm = &local{key: keyNumber(0)}
	each(m.nodes, (*modelNode).start)
	first.reach(12)
	m.needFirst()
	return first
}

func (n *modelNode) voteUnheard() {
	n.cut = true
	n.until(3*settleTicks, func() bool { return false })
	n.crash()
	n.cut = false
}

func (n *modelNode) endsStall() bool {
	n.start()
	require.True(n.t, n.nodes[1].blocks(2, oneMinute), "the stall goes on: %s", n.model)
	return true
}

// twins start together with a key that the chain needs: before its first lease, or as a holder and a clone of its disk.
func (m *model) twins() (resumes bool) {
	set := m.set()
	first, second := set[0], m.addNode(0)
	if m.inTurn(2) == 1 {
		each(m.nodes[:len(m.powers)], (*modelNode).start)
		first.reach(12)
		first.crash()
		second.home.p2p = first.home.p2p
		second.rollBackTo(first.image())
	}
	each(m.nodes, (*modelNode).start)
	set[len(set)-1].crash()
	set[1].blocks(12, longestWait)
	m.nodes = m.nodes[:len(m.powers)]
	return true
}

func TestNoFaultOfTheModelForksTheChainOrMakesAKeySignTwice(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		run   func(*model) bool
		seeds uint64
	}{
		"disks":     {(*model).forgetfulQuorum, *seeds * 9 / 8},
		"standby":   {(*model).standBy, *seeds / 2},
		"votes":     {(*model).lostVotes, *seeds / 16},
		"wiped":     {(*model).wipedVotes, *seeds / 16},
		"twins":     {(*model).twins, *seeds / 12},
		"snapshots": {(*model).oldSnapshots, *seeds / 12},
		"memos":     {(*model).staleMemos, *seeds / 12},
		"unseen":    {(*model).unseenVote, *seeds / 12},
		"replaced":  {(*model).replacedHolder, *seeds / 16},
		"taken":     {(*model).takenKeys, *seeds * 9 / 16},
		"unheard":   {(*model).lostWarrant, *seeds / 12},
		"stall":     {(*model).longStall, *seeds * 3 / 16},
	} {
		for seed := range fault.seeds {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, seed)
				resumes := fault.run(m)
				require.Empty(t, m.harm)
				resumed := m.heal()
				require.Empty(t, m.harm)
				require.True(t, resumed || !resumes, "the chain did not go on: %s", m)
			})
		}
	}
}

// heal brings every node back, and reports whether the chain goes on within a minute.
func (m *model) heal() bool {
	each(m.nodes, func(n *modelNode) {
		n.cut, n.pause, n.holds = false, 5, 0
		n.start()
	})
	furthest := slices.MaxFunc(m.set(), func(a, b *modelNode) int { return int(a.height() - b.height()) })
	return furthest.blocks(2, oneMinute)
}
