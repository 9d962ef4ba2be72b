package signer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/threshold"
)

// Patience is counted in ticks, not read from a clock, so that a process that
// is paused or starved doesn't use it up without having listened.
const (
	// settleTicks lets a question and its answer cross the network.
	settleTicks = 10
	// graceTicks lets a neighbour connect and answer. It is dialled about once a second.
	graceTicks = 50
	// A node that has lost its sign state waits this many times as long, so that
	// neighbours who are merely restarting can come back with what they saw.
	lostStatePatience = 3
	// A node that has no quorum probe to go by waits this long for a neighbour that is away.
	unguardedTicks = 150
	// A loss of sign state at one height counts for this many more.
	recentHeights = 2
)

// A view is what the node's own consensus sees.
type view struct {
	Now, Started     time.Time
	Height           int64              // the undecided one
	Validators, Next []*types.Validator // of that height, and of the one after
	Following        bool               // consensus is running, as opposed to state sync or block sync
	Moved            bool               // the last block's time is later than this process's start
	Genesis          bool               // the node has no block yet
	NewSet           bool               // this is the first height after a handoff
	LastBlock        bool               // it is the last before one
	Extended         bool               // its precommits need extensions
	Voted            map[address]bool   // at this height, since this process's start
	EverVoted        map[address]bool   // at this height

	// Turn is the round that consensus is in, with stepPrevote if it has asked for that round's prevote.
	Turn Position
	// Prevoted is the hash, empty for none, of the block that more than two-thirds prevoted for in each round that has one.
	Prevoted map[int32][]byte
	// Proposed is the block of that round's proposal, or zero.
	Proposed cmtproto.BlockID
	// AwaitsOwnPrevote is true if more than two-thirds are past their prevotes, and consensus has not gone on.
	AwaitsOwnPrevote bool
	// Late is set once the height has lasted longer than it should, and Locked while consensus is locked on a block.
	Late, Locked bool
	// Idle is set while consensus waits for a transaction.
	Idle bool
	// SignerUnsure is set if a standby may have used the key since this node did: see [Guard.SignsAlone].
	SignerUnsure bool

	// Heights are those that the neighbours' consensus reports, by name.
	Heights map[string]int64
	// Unguarded is true if a neighbour is at the node's height and runs no guard, or a peer that it dialled is there and none runs one.
	Unguarded bool
	// UnguardedAbove says the same of the next height, of a peer that has been asked. A node that holds a last block stays below its peers there.
	UnguardedAbove bool
	// Asked are the peers, by name, that such a node has asked for the next height's votes.
	Asked map[string]bool
	// NextProposer is that of the next height's first round.
	NextProposer address

	Reach Reach
}

// standing is how sure a node is that it may sign.
type standing int

const (
	doubting standing = iota
	cleared           // for a chain that is waiting; it keeps asking until the chain has moved on
	sure
)

// A policy decides when signing is safe. It is pure: it has no clock, disk or network.
type policy struct {
	address     address
	neighbours  []string // the peers that the node is configured to dial
	hasSeeds    bool
	voice       voice
	probeTable  probeTable
	lossReports lossReports
	witness     witness
	met         map[string]int // the tick at which each peer first spoke

	adopting   bool     // see Config
	remembered Position // the last thing that we know we signed
	ahead      Position // see [Guard.SignAhead]
	lastLost   Position // the last that we did not know of, and a peer has shown or the [memo] has
	shown      proof    // the last of those that was shown
	lostBefore Position // what an earlier life had lost when it signed: see [lock.Lost]
	history    history
	// kept is what the sign state backup held at the start: the last signature, and the last precommit.
	kept, keptPrecommit Position

	reach Reach // as of the last tick
	lease lease

	presence      presence
	absent        bool // it was away for long before this start, and has yet to learn that it signed nothing meanwhile
	upgradeHeight int64
	watchedHalt   int64 // see [policy.mayBeRestored]

	stopped    bool
	standing   standing
	clearedAt  int64
	overridden bool  // it was the operator who cleared it
	why        error // why we are still doubting

	age, following int // ticks
	probe, noProbe tickCount

	silencedAt int       // the tick at which it last ceased to be sure
	aside      tickCount // see [policy.stepAside]

	// See [policy.listenAhead].
	behindStock  bool
	noProbeAhead tickCount
}

// A tickCount counts the ticks for which an argument for signing at a height has held.
type tickCount struct {
	height int64
	ticks  int
	// Counted apart, so that the last neighbour to connect has time to answer.
	withAllHere int
}

func (w *tickCount) keep(height int64, holds, allHere bool) {
	if !holds || w.height != height {
		*w = tickCount{height: height}
	}
	if !holds {
		return
	}
	w.ticks++
	if w.withAllHere++; !allHere {
		w.withAllHere = 0
	}
}

func (w *tickCount) lasted(withAllHere, otherwise int) bool {
	return w.withAllHere >= withAllHere || w.ticks >= otherwise
}

func newPolicy(cfg Config, pub crypto.PubKey) (*policy, error) {
	self, err := keyOf(pub)
	return &policy{
		address: addressOf(pub), neighbours: cfg.Neighbours, hasSeeds: cfg.HasSeeds, remembered: cfg.LastSigned, adopting: cfg.Adopting,
		voice:      voice{chainID: cfg.ChainID, self: self, pub: pub, key: cfg.CallKey},
		probeTable: probeTable{}, lossReports: lossReports{}, met: map[string]int{},
		witness: witness{seenSignatures: newSeenSignatures(cfg.ChainID, pub), proven: map[address]testimony{}},
		why:     errCatchingUp,
	}, err
}

var (
	errCatchingUp = errors.New("catching up")
	errNoQuorum   = errors.New("waiting for a new block, or for more than two-thirds of the power to gather at this height")
	errListening  = errors.New("asking peers what this key has signed")
	errTooMany    = errors.New("a third or more of the power has lost its sign state at this height, or has a standby that said so; see docs/reference/signing-guard.md")
	errLostState  = errors.New("this key may already have signed here")
	errPassed     = errors.New("this key has already signed there, or beyond")
	errReplaced   = errors.New("peers do not heed this node, since another node of its signer has a later warrant; see docs/reference/signing-guard.md")
	errUnnoted    = fmt.Errorf("%w, and is waiting for more than two-thirds of the power to take note of that", errLostState)
)

func (j *policy) signed(at Position) {
	if at.after(j.remembered) {
		j.remembered = at
	}
}

// tick weighs the peers' bulletins, by name. It returns ours for each, and the peers who lied.
func (j *policy) tick(v view, heard map[string]bulletin) (map[string]bulletin, map[string]error) {
	j.age++
	j.reach = v.Reach
	if v.Following {
		j.following++
	}
	liars := j.listen(v, heard)
	j.recall(v)
	j.stepAside()
	j.dateLoss(v)
	j.notePresence(v)
	j.listenAhead(v, heard)

	says, own := j.statement(v, heard)
	if c, said := j.voice.say(says, v, j.probeTable.lastQuestion(j.age), j.age); said {
		j.probeTable[j.address] = entry{call: c, heardAt: j.age}
	}
	j.weigh(v, says, heard)
	return j.tell(v, own, heard), liars
}

// recall compares what the key is known to have signed with what we remember. This also
// silences a node that finds a duplicate signer at work with its key.
func (j *policy) recall(v view) {
	shown := j.witness.latest(j.voice.pub, j.age).proof
	seen := shown.At
	if j.adopting && j.standing == doubting && j.kept == (Position{}) && seen.Height <= v.Height {
		j.signed(seen)
	}
	if seen.after(j.remembered) && seen.after(j.shown.At) {
		j.lastLost, j.shown = slices.MaxFunc([]Position{j.lastLost, seen}, Position.compare), shown
		j.contestLease(v)
		j.outdateSharing()
		j.voice.suspect = j.voice.warrant != nil // whoever signed that may have a later one, of which our own peers no longer know
		j.doubt(errLostState)
	}
}

func (j *policy) doubt(why error) {
	if j.standing == sure {
		j.silencedAt, j.adopting = j.age, false // what it is shown from now on is no signature of its own
	}
	j.standing, j.why, j.overridden = doubting, why, false
	j.probe, j.noProbe, j.noProbeAhead, j.aside = tickCount{}, tickCount{}, tickCount{}, tickCount{}
	j.lease.due, j.lease.dueHeight = false, 0
}

// statement is what we have to say to all validators, and the bulletin what we have to say to our peers alone.
func (j *policy) statement(v view, heard map[string]bulletin) (says statement, b bulletin) {
	say := func(s statement, when bool) {
		if when {
			says |= s
		}
	}
	voter, unsure := j.votes(v), j.standing != sure
	// A long sync would otherwise keep the whole network chattering.
	asks := unsure && (voter || j.votesNext(v) || j.age <= graceTicks)
	if asks {
		b.Asks, b.Height = j.voice.self, v.Height
	}
	b.Following, b.Missing = v.Following, j.standing == doubting && !j.allHere(heard, asks)
	if v.UnguardedAbove {
		b.Unguarded = v.Height + 1
	} else if v.Unguarded {
		b.Unguarded = v.Height
	}
	b.Distant = j.nearestUnguarded(v, heard)
	say(asking, asks)
	say(present, voter && j.lastLost.Height <= v.Height && j.unconfirmed(v.Height) == nil && (unsure || j.wantedAt(v.Height) || v.Late && j.lossReports.hasWordAt(v.Height)))
	say(lostState, unsure && voter && j.lostStateLately(v.Height))
	say(missing, asks && j.standing == doubting && (b.Missing || j.anyNeighbour(heard, func(b bulletin) bool { return b.Missing })))
	say(answered, asks && j.standing == cleared)
	say(leased, j.assertsLease(v))
	say(returned, voter && j.mayBeRestored(v) || says&present != 0 && v.SignerUnsure)
	say(halted, says&present != 0 && follows(v, j.presence.Halt))
	if j.standing == doubting && j.holderIsAtWork(v) || j.isDisplaced(v) {
		says = 0 // peers keep one call for each key, and the holder's is the true one
	}
	return says, b
}

func (j *policy) votes(v view) bool {
	return v.Following && powerOf(v, func(a address) bool { return a == j.address }) > 0
}

// wantedAt reports whether a validator at a height is waiting to learn who else is.
func (j *policy) wantedAt(height int64) bool {
	for from, c := range j.probeTable.who(asking|present, time.Time{}, j.age) {
		if from != j.address && c.Height == height {
			return true
		}
	}
	return false
}

func (j *policy) weigh(v view, says statement, heard map[string]bulletin) {
	moved := v.Moved || j.lease.held() // which needs no clock
	movedOn := moved && j.following >= settleTicks && j.peersHadTime() && v.Height > j.lastLost.Height+1 && !j.duplicateMayVote(v)
	j.reviewLease(v, movedOn)
	switch {
	case j.standing == sure:
	case j.standsAside():
		if j.stoodAsideInVain(v) {
			j.standing = sure
		}
	case j.standing == doubting && movedOn && j.leaveDoubt(v), j.standing == cleared && (movedOn || v.Height > j.clearedAt+recentHeights):
		j.standing, j.history = sure, wholeHistory
	case j.standing == cleared && !j.overridden && j.tooManyLostState(v):
		j.doubt(errTooMany) // each may have been cleared before it heard of the other
	case j.standing == doubting:
		if j.why = j.waitedFor(v, says, heard); j.why == nil {
			j.standing, j.clearedAt = cleared, v.Height
		}
	}
}

// waitedFor decides whether to sign on a chain that isn't moving without us.
func (j *policy) waitedFor(v view, says statement, heard map[string]bulletin) error {
	objection := j.objection(v, says)
	j.probe.keep(v.Height, objection == nil, says&missing == 0 && len(j.probeTable.who(missing, v.Started, j.age)) == 0)
	unheard := errors.Is(objection, errNoQuorum) && j.beyondProbe(v, heard) && !j.lostStateLately(v.Height)
	level, allLevel := j.levelWithNeighbours(v)
	j.noProbe.keep(v.Height, unheard && level, allLevel)

	patience := 1
	if j.shownLately(v.Height) || j.lostStateLately(v.Height) || j.hasSeeds && len(heard) == 0 {
		patience = lostStatePatience
	}
	byProbe := j.probe.lasted(patience*settleTicks, patience*graceTicks)
	listened := byProbe || j.noProbe.lasted(graceTicks, unguardedTicks)
	switch {
	case listened && (j.mayBeRestored(v) || j.lostStateLately(v.Height)) && !j.goneNoFurther(v):
		return errAbsent
	case listened && j.lostStateLately(v.Height) && !j.notedByQuorum(v):
		return errUnnoted
	case listened:
		return j.withoutLease(v, byProbe)
	case objection == nil, j.noProbe.ticks > 0:
		return errListening
	}
	return objection
}

func (j *policy) objection(v view, says statement) error {
	switch {
	case j.lastLost.Height > v.Height:
		return fmt.Errorf("%w: this key signed at %s", errCatchingUp, j.lastLost)
	case j.lease.foreign() && j.rivalIsHere():
		return errRivalIsHere
	case says&present == 0 && j.needsOverrideAhead(v):
		return fmt.Errorf("%w, and cannot tell the others that it has the old set's last block", errLostState)
	case j.votes(v) && j.unconfirmed(v.Height) != nil:
		return j.unconfirmed(v.Height)
	case says&present == 0:
		return errCatchingUp
	case !threshold.Quorum(j.presentPower(v), totalPower(v)): // bears liars with under a third
		// A vote could decide nothing, so withholding it is free.
		return errNoQuorum
	case j.tooManyLostState(v):
		return fmt.Errorf("%w (this key was last seen at %s)", errTooMany, slices.MaxFunc([]Position{j.lastLost, j.lostBefore}, Position.compare))
	case j.lostStateLately(v.Height) && j.voice.mute():
		return fmt.Errorf("%w, and without a warrant it cannot tell the others so", errLostState)
	case j.duplicateMayVote(v):
		return errDuplicateAtWork
	}
	return nil
}

// tooManyLostState reports whether we are among a third who may have lost their locks, and so could fork the chain.
func (j *policy) tooManyLostState(v view) bool {
	return j.lostStateLately(v.Height) && threshold.Veto(j.lostStatePower(v), totalPower(v)) // bears no liar: lost locks use up consensus's allowance for faults
}

func (j *policy) presentPower(v view) int64 { return powerOf(v, j.presentAt(v)) }

// presentAt counts only what was signed after our start: a call or a vote from before it may be a recording of the past.
func (j *policy) presentAt(v view) func(address) bool {
	callers := j.probeTable.who(present, v.Started, j.age)
	return func(a address) bool { return a == j.address || v.Voted[a] || callers[a].Height == v.Height }
}

// levelWithNeighbours reports whether a neighbour is at our height and none is above it, and whether all
// are at it. Consensus then brings us any block, and any vote of ours at this height, that they have.
func (j *policy) levelWithNeighbours(v view) (some, all bool) {
	if len(j.neighbours) == 0 {
		return true, false
	}
	level := 0
	for _, name := range j.neighbours {
		switch height := v.Heights[name]; {
		case height > v.Height:
			return false, false
		case height == v.Height:
			level++
		}
	}
	return level > 0, level == len(j.neighbours)
}

// allHere is false for a node with no configured neighbours: it can't know who may yet call.
func (j *policy) allHere(heard map[string]bulletin, asked bool) bool {
	silent := func(b bulletin) bool { return !b.Following || asked && b.Answers != j.voice.self }
	return len(j.neighbours) > 0 && !j.anyNeighbour(heard, silent)
}

func (j *policy) anyNeighbour(heard map[string]bulletin, says func(bulletin) bool) bool {
	return slices.ContainsFunc(j.neighbours, func(name string) bool { return says(heard[name]) })
}

func powerOf(v view, counts func(address) bool) (power int64) {
	for _, validator := range v.Validators {
		if counts(address(validator.Address)) {
			power += validator.VotingPower
		}
	}
	return power
}

func totalPower(v view) int64 { return powerOf(v, func(address) bool { return true }) }
