package guard

import (
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/types"
)

// Time is counted in ticks, not read from a clock, so that a process that is
// paused or starved doesn't use up its patience without having listened.
const (
	// settleTicks lets a question and its answer cross the network.
	settleTicks = 10
	// graceTicks lets a neighbour connect and answer. It is dialled about once a second.
	graceTicks = 50
	// A node that has forgotten waits this many times as long, so that
	// neighbours who are merely restarting can come back with what they saw.
	forgottenPatience = 3
	// A validator whose last signature is more than this many heights old had
	// stopped signing before the undecided height came.
	recentHeights = 2
)

// A view is what the node's own consensus sees.
type view struct {
	Height     int64 // the undecided one
	Validators []*types.Validator
	Following  bool // consensus is running, as opposed to state sync or block sync
	Moved      bool // the last block's time is later than this process's start
}

// standing is how sure a node is that it may sign.
type standing int

const (
	doubting standing = iota
	cleared           // by a roll call; it keeps asking until the chain has moved on
	sure
)

// A judge decides when signing is safe. It is pure: it has no clock, disk or network.
type judge struct {
	self       key
	pub        crypto.PubKey
	neighbours []string // those that the node is configured to dial
	witness    witness

	remembered Position // the last thing that we know we signed
	forgotten  Position // the last that we have been shown and did not know of
	// kept is what the keepsake held at the start: the last signature, and the last precommit.
	kept, keptPrecommit Position

	standing  standing
	clearedAt int64
	why       error // why we are still doubting

	age, following int // ticks
	wait           vigil
}

// A vigil counts the ticks for which the roll call at a height has been in our favour.
type vigil struct {
	height int64
	ticks  int
	// Counted apart, so that the last neighbour to connect has time to answer.
	withAllHere int
}

func newJudge(chainID string, pub crypto.PubKey, remembered Position, neighbours []string) (*judge, error) {
	self, err := keyOf(pub)
	return &judge{
		self: self, pub: pub, neighbours: neighbours, remembered: remembered,
		witness: witness{ledger: newLedger(chainID), proven: map[key]proof{}},
		why:     errCatchingUp,
	}, err
}

var (
	errCatchingUp = errors.New("catching up")
	errNoQuorum   = errors.New("waiting for a new block, or for more than two-thirds of the power to gather at this height")
	errListening  = errors.New("asking peers what this key has signed")
	errTooMany    = errors.New("a third or more of the power has lost its sign state at this height; see docs/signing-guard.md")
	errForgotten  = errors.New("this key may already have signed here")
)

// permit says why the key must not sign at a position, or nil if it may. Within
// one life the wrapped signer keeps it from signing twice.
func (j *judge) permit(at Position) error {
	switch {
	case !at.after(j.forgotten):
		return errForgotten
	case j.standing == doubting:
		return j.why
	case j.standing == cleared && at.Step == stepPropose && j.forgotLately(at.Height):
		// Peers drop a round's proposal when it ends, so ours could go unreported.
		return errForgotten
	}
	return nil
}

func (j *judge) signed(at Position) {
	if at.after(j.remembered) {
		j.remembered = at
	}
}

// tick weighs the neighbours' bulletins, by name. It returns our own, and the neighbours who lied.
func (j *judge) tick(v view, heard map[string]bulletin) (bulletin, map[string]error) {
	j.age++
	if v.Following {
		j.following++
	}
	others := gather(v.Height, inOrder(heard)).without(j.self)
	liars := j.listen(heard, others.who(asking))
	r := append(j.ownCalls(v, heard, others), others...)
	j.weigh(v, r)

	b := bulletin{Following: v.Following, Roll: r, Sightings: j.witness.testify(r, j.self)}
	if len(r) > 0 {
		b.Height = v.Height
	}
	return b, liars
}

func (j *judge) listen(heard map[string]bulletin, askers map[key]bool) map[string]error {
	liars := map[string]error{}
	for name, b := range heard {
		if err := j.witness.hear(b.Sightings, askers, j.self); err != nil {
			liars[name] = err
		}
	}
	// This also silences a node that finds a twin at work with its key.
	if seen := j.witness.latest(j.self, j.pub).At; seen.after(j.remembered) && seen.after(j.forgotten) {
		j.forgotten, j.standing, j.wait, j.why = seen, doubting, vigil{}, errForgotten
	}
	return liars
}

func (j *judge) ownCalls(v view, heard map[string]bulletin, others roll) roll {
	var own roll
	say := func(s statement, when bool) {
		if when {
			own = append(own, call{Key: j.self, Says: s})
		}
	}
	voter := v.Following && powerOf(v, map[key]bool{j.self: true}) > 0
	unsure := j.standing != sure
	// A long sync would otherwise keep the whole network chattering.
	asks := unsure && (voter || j.age <= graceTicks)
	say(asking, asks)
	say(present, voter && j.forgotten.Height <= v.Height && (unsure || others.wantsPresence()))
	say(forgot, unsure && voter && j.forgotLately(v.Height))
	say(missing, j.standing == doubting && !j.allHere(heard, asks))
	return own
}

func (j *judge) weigh(v view, r roll) {
	movedOn := v.Moved && j.following >= settleTicks && v.Height > j.forgotten.Height+1
	switch {
	case j.standing == sure:
	case movedOn, j.standing == cleared && v.Height > j.clearedAt+recentHeights:
		j.standing = sure
	case j.standing == doubting:
		if j.why = j.rollCall(v, r); j.why == nil {
			j.standing, j.clearedAt = cleared, v.Height
		}
	}
}

// rollCall decides whether to sign on a chain that isn't moving without us.
func (j *judge) rollCall(v view, r roll) error {
	if len(j.neighbours) == 0 && len(v.Validators) == 1 && powerOf(v, map[key]bool{j.self: true}) > 0 && j.forgotten == (Position{}) {
		return nil // there is nobody to ask
	}
	objection := j.objection(v, r)
	if objection != nil || j.wait.height != v.Height {
		j.wait = vigil{height: v.Height}
	}
	if objection != nil {
		return objection
	}
	j.wait.ticks++
	j.wait.withAllHere++
	if len(r.who(missing)) > 0 {
		j.wait.withAllHere = 0
	}
	patience := 1
	if j.shownLately(v.Height) {
		patience = forgottenPatience
	}
	if j.wait.withAllHere < patience*settleTicks && j.wait.ticks < patience*graceTicks {
		return errListening
	}
	return nil
}

func (j *judge) objection(v view, r roll) error {
	here, total := r.who(present), totalPower(v)
	switch {
	case j.forgotten.Height > v.Height:
		return fmt.Errorf("%w: this key signed at %s", errCatchingUp, j.forgotten)
	case !here[j.self]:
		return errCatchingUp
	case 3*powerOf(v, here) <= 2*total:
		// A vote could decide nothing, so withholding it is free.
		return errNoQuorum
	case j.forgotLately(v.Height) && 3*powerOf(v, r.who(forgot)) >= total:
		// Those who forgot have lost their locks too, and could fork the chain.
		return fmt.Errorf("%w (this key was last seen at %s)", errTooMany, j.forgotten)
	}
	return nil
}

// forgotLately reports whether the key may hold a lock at the undecided height
// that we don't know of. It doesn't if the keepsake, which has outlived the sign
// state and which nobody can better, shows no precommit there.
func (j *judge) forgotLately(height int64) bool {
	accountedFor := j.forgotten == j.kept && j.keptPrecommit.Height < height
	return j.shownLately(height) && !accountedFor
}

func (j *judge) shownLately(height int64) bool {
	return j.forgotten != Position{} && j.forgotten.Height >= height-recentHeights
}

// allHere is false for a node with no configured neighbours: it can't know who may yet call.
// A neighbour passes a question on in the same bulletin as its answer, so one that hasn't has yet to look.
func (j *judge) allHere(heard map[string]bulletin, asked bool) bool {
	for _, name := range j.neighbours {
		if b := heard[name]; !b.Following || asked && !b.Roll.who(asking)[j.self] {
			return false
		}
	}
	return len(j.neighbours) > 0
}

func powerOf(v view, keys map[key]bool) (power int64) {
	for _, validator := range v.Validators {
		if k, err := keyOf(validator.PubKey); err == nil && keys[k] {
			power += validator.VotingPower
		}
	}
	return power
}

func totalPower(v view) (power int64) {
	for _, validator := range v.Validators {
		power += validator.VotingPower
	}
	return power
}
