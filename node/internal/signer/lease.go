package signer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.org/changeover/node/internal/threshold"
	changeover "example.org/changeover/x/changeover/types"
)

// A node votes at a height only after it has executed the block before. So if the state names the one process that may sign with a key,
// a block that names another stops the first, however long that was paused or cut off. Each process claims the lease after its start.
// In a stall no block can move it, so only a process of the holder's home may do without: see [policy.standsBy], and journal/leases.md.
// Only nodes of remote signers take it from each other by themselves: see takekey.go.

const (
	// rivalTicks is how long the word of another process with this key, that it may sign, holds this one back in a stall.
	rivalTicks = 3 * renewTicks
	// homeBytes of a holder's name are the same for each process of one home. The rest are random.
	homeBytes = changeover.LeaseHolderSize / 2
)

var (
	errNoLease     = errors.New("waiting for a block to give this process the key's lease")
	errLeasedAway  = fmt.Errorf("%w, which another node holds", errNoLease)
	errRivalIsHere = fmt.Errorf("%w, and that node is running", errLeasedAway)
	errTwinIsHere  = fmt.Errorf("%w, and another node with this key has as good a right to it: stop one of them", errNoLease)
	errJustSeized  = fmt.Errorf("%w: the node that had its lease until the old set's last block may have voted ahead", errLostState)
)

// A lease is a key's, as one process sees it.
type lease struct {
	self   []byte // nil if the chain has no leases
	remote bool   // the key is with a remote signer
	changeover.LeaseState

	tenure tenure
	// taking is set from the operator's [TakeKey] until this process has the lease.
	taking bool
	// Until the lease changes hands, contested says that another node has been seen to sign under it.
	contested bool
	// claimed is set from when it asks for the lease until another gets it. losses counts those times, since it last could vote with it.
	claimed bool
	losses  int

	due         bool  // a claim is
	dueHeight   int64 // the first at which one was, in the present doubt
	claimHeight int64 // of the last that was sent

	late      tickCount
	rivalTime int64 // of the last call in which another process said that it may sign
	rivalAt   int   // a tick
	// The same, of a process that is in doubt, and has as good a right.
	twinTime int64
	twinAt   int

	// unseated is set if the key was outside the set at the last tick.
	unseated   bool
	unseatedAt int64 // the last height at which it was
}

func (l *lease) held() bool { return l.self != nil && bytes.Equal(l.Holder, l.self) }

// claimedHere reports whether the home's own files show that the holder is one of its processes.
func (l *lease) claimedHere() bool {
	return l.held() || l.Since != 0 && l.tenure.has(l.Holder)
}

// namesAnotherHome is false in a clone of the holder's disk, and true once the home has moved. A home that is taking the key stands in the holder's place.
func (l *lease) namesAnotherHome() bool {
	return l.Since != 0 && !l.taking && !bytes.HasPrefix(l.Holder, l.self[:homeBytes])
}

// isHoldersAlone leaves out the first height after the block that gave the lease. The former holder may have prevoted there already: see [Guard.SignAhead].
func (l *lease) isHoldersAlone(height int64) bool { return height > l.Since+1 }

func (l *lease) inForce(height int64) bool {
	return l.self == nil || l.held() && l.isHoldersAlone(height)
}

// isElsewhere reports whether another home has the lease, or another node has been seen to sign under it.
func (l *lease) isElsewhere() bool {
	return l.self != nil && !l.held() && (l.contested || l.namesAnotherHome() && !l.claimedHere())
}

// foreign is also true if this process has lost the lease to one that may be its clone, or a claim that a stopped node has left behind.
// It is false if nobody has the lease, or an earlier process of this home, which has ended unless the disk was cloned.
func (l *lease) foreign() bool {
	return l.isElsewhere() || l.losses > 0 && l.Since != 0 && !l.claimedHere()
}

// mustClaimFirst is true of a process whose key joins the active set before it has the lease. Every node with that key would otherwise vote at once.
func (l *lease) mustClaimFirst() bool { return l.self != nil && !l.held() && l.unseated }

// contestLease weighs a signature that the home lacks. It is another node's if it was made since this one started, or if this home has moved, and so left its original behind.
func (j *policy) contestLease(v view) {
	l := &j.lease
	if l.self != nil && j.shown.At != j.kept && (j.shown.time().After(v.Started) || l.namesAnotherHome()) {
		l.contested = true
	}
}

// noteLease takes the state after the node's last block.
func (j *policy) noteLease(now changeover.LeaseState) {
	l := &j.lease
	changed := now.Since != l.Since
	if l.LeaseState = now; !changed {
		return
	}
	l.contested = false
	j.outdateSharing()
	if l.held() {
		l.tenure.Names = [][]byte{l.self} // no earlier claim is good any more
	}
	if !l.claimedHere() && (l.claimed || j.standing != doubting) {
		l.claimed = false
		l.losses++
		j.doubt(errLeasedAway)
	}
}

// mayClaim reports whether the chain would take a claim for the key.
func (j *policy) mayClaim(v view) bool {
	return j.votes(v) || j.votesNext(v) || v.Following && j.lease.Awaited
}

// reviewLease decides whether a claim is due. movedOn says that the node would be sure of its past, were there no leases.
func (j *policy) reviewLease(v view, movedOn bool) {
	l := &j.lease
	if j.standing != doubting && j.standsBy() && j.mayClaim(v) {
		j.doubt(errLeasedAway) // its key has come back to the set
	}
	if j.standing != doubting && l.mustClaimFirst() && j.votes(v) {
		j.doubt(errNoLease)
	}
	l.unseated = !j.votes(v)
	if l.unseated && v.Following {
		l.unseatedAt = v.Height
	}
	if j.standing != doubting && l.held() {
		l.losses = 0
	}
	l.late.keep(v.Height, v.Late, false)
	l.due = j.claimIsDue(v, movedOn)
	l.claimed = l.claimed || l.due
	if l.due && l.dueHeight == 0 {
		l.dueHeight = v.Height
	}
}

func (j *policy) claimIsDue(v view, movedOn bool) bool {
	l := &j.lease
	// Each loss doubles the time that the winner has to be seen voting. So two processes cannot take turns for ever.
	const longestWait = 10
	turn := l.Since + changeover.LeaseTerm<<min(l.losses, longestWait)
	switch {
	case l.self == nil || l.held() || !j.mayClaim(v) || v.Height <= 1 || j.reach.Proven > v.Height || l.Since != 0 && v.Height <= turn:
		return false
	case !l.remote && l.isElsewhere():
		return false
	case j.standing != doubting:
		return true
	case j.duplicateVotedLately(v) || j.rivalIsHere():
		return false
	case !l.foreign():
		// A remote signer's claim becomes the key's last signature, and would hide those that peers have yet to show.
		return movedOn || !l.remote && j.following >= settleTicks
	case !j.votes(v):
		return movedOn && !j.votesNext(v) && (l.losses == 0 || !l.Counted) // it has no votes to go by, but a holder that runs sends heartbeats
	case l.unseatedAt != 0 && v.Height <= l.unseatedAt+duplicateHeights:
		return false // the holder has yet to miss its votes
	}
	return movedOn
}

// claimWouldLinger is true while no block is in sight. A claim ages only by blocks, so it could outlive this process, and take the lease from the node that replaces it.
// The claim stays due, so a lease that goes elsewhere still counts as lost. And it is sent once the node begins to listen, which is before the key signs.
func (j *policy) claimWouldLinger(v view) bool {
	return j.standing == doubting && errors.Is(j.why, errNoQuorum) && v.Height == j.lease.dueHeight && !v.Moved && !v.Idle
}

// leaveDoubt reports whether a node may, now that the chain has moved on without it. However long its claim takes, it votes only with the lease.
func (j *policy) leaveDoubt(v view) bool {
	l := &j.lease
	switch {
	case l.self == nil || l.held():
		return l.inForce(v.Height)
	case !l.foreign():
		return !j.votes(v) // or a new validator would send no heartbeats
	}
	return !j.mayClaim(v)
}

// withoutLease says why a node that the quorum probe has cleared must still wait for its lease. The holder's home, or a node of its signer, need not if no block can come without it.
func (j *policy) withoutLease(v view, byProbe bool) error {
	l := &j.lease
	patience := 1
	if l.foreign() && !byProbe {
		patience = graceTicks
	} else if l.foreign() || slices.ContainsFunc(slices.Collect(maps.Keys(j.met)), j.isStranger) {
		patience = settleTicks // for the holder to speak up, or strangers to answer: see [policy.asksStrangers]
	}
	switch {
	case l.inForce(v.Height):
		return nil
	case j.rivalIsHere():
		return errRivalIsHere
	case j.standsBy():
		return errLeasedAway
	case l.twinAt != 0 && j.age < l.twinAt+rivalTicks:
		return errTwinIsHere
	case v.NewSet && l.claimedHere() && l.tenure.Seized && !j.sharesSigner() && !l.isHoldersAlone(v.Height) && j.lastLost.Height < v.Height:
		return errJustSeized
	case l.late.ticks < patience, threshold.Quorum(j.freePower(v), totalPower(v)) && (v.Idle || l.late.ticks < unguardedTicks): // a liar in that quorum only prolongs the wait
		return errNoLease
	}
	return nil
}

// freePower is that of the other validators at this height who are withholding nothing.
func (j *policy) freePower(v view) int64 {
	callers := j.probeTable.who(present, v.Started, j.age)
	return powerOf(v, func(a address) bool {
		return a != j.address && (v.Voted[a] || callers[a].Height == v.Height && !callers[a].withholds())
	})
}

// assertsLease reports whether to tell any other process with this key, in a stall, that this one is here and has the better right.
func (j *policy) assertsLease(v view) bool {
	l := &j.lease
	return l.self != nil && v.Late && j.votes(v) && (j.standing != doubting || l.Since != 0 && !l.foreign())
}

// hearRival takes such a word. One from a process in doubt counts only against a foreign one.
// Two that are in doubt and have the same right are twins, as a holder and its clone are, or any two before the key's first lease.
func (j *policy) hearRival(v view, heard map[string]bulletin, liars map[string]error) {
	l := &j.lease
	if l.self == nil || j.standing != doubting {
		return
	}
	latest := func(since int64, counts func(call) bool) (call, bool) {
		var offers []offer[call]
		for peer, b := range heard {
			for _, c := range b.Calls {
				if c.from == j.address && c.Height == v.Height && c.Time > since && c.signedAfter(v.Started) && !j.voice.latestWarrant().after(c.authority()) && counts(c) {
					offers = append(offers, offer[call]{peer, c})
				}
			}
		}
		return bestTrue(offers, newestCall, func(c call) error { return c.verify(j.voice.chainID) }, liars)
	}
	isRivals := func(c call) bool { return c.Says&leased != 0 && (l.foreign() || !c.withholds()) && !j.voice.made(c) }
	if c, found := latest(l.rivalTime, isRivals); found {
		l.rivalTime, l.rivalAt = c.Time, j.age
	}
	isTwins := func(c call) bool {
		standsBy := l.Since != 0 && c.Says&(lostState|leased) == lostState
		return c.withholds() && c.Says&present != 0 && !standsBy && j.voice.disowns(c)
	}
	if c, found := latest(l.twinTime, isTwins); found {
		l.twinTime, l.twinAt = c.Time, j.age
	}
}

func (j *policy) rivalIsHere() bool {
	return j.lease.rivalAt != 0 && j.age < j.lease.rivalAt+rivalTicks
}

// holderIsAtWork is true of a standby that has nothing to do. A holder that has just voted has time to speak up once the block is late.
func (j *policy) holderIsAtWork(v view) bool {
	return j.lease.foreign() && (j.rivalIsHere() || j.duplicateVotedLately(v) && j.lease.late.ticks < rivalTicks)
}

// leaseReason is what to tell the operator of a validator in doubt on a chain that is moving, if the lease is what it lacks.
func (j *policy) leaseReason(v view) error {
	l := &j.lease
	waits := slices.ContainsFunc([]error{errNoQuorum, errListening, errNoLease}, func(e error) bool { return errors.Is(j.why, e) })
	switch {
	case j.holderIsAtWork(v):
		return errRivalIsHere
	case l.inForce(v.Height) || !j.mayClaim(v) || !v.Moved || v.Late || j.votes(v) && !waits:
		return j.why
	case l.foreign():
		return errLeasedAway
	}
	return errNoLease
}
