package statesync

import (
	"errors"
	"fmt"
	"time"

	"example.org/changeover/node/internal/statesync/join"
)

// This file has every decision of a start on joining, skipping and repair. It does no I/O: the driver in arrive.go
// reads the facts, performs the effects, and comes back. A kill at any point leaves facts from which a new machine goes on.

// A stage is what a node that is starting is about.
type stage int

const (
	inspecting stage = iota // it has checked its data, and done nothing else
	repairing               // its state has an app hash mismatch, or is too old for its binary, and is being given up
	scouting                // it asks whether skipping is worth a try
	skipping                // it has a state, and fetches a later one
	joining                 // it has no state in place, and fetches one
	following               // it has a state, or starts from genesis
	stopped                 // it cannot go on
)

// An effect is something that the driver does. Any failure ends the start, but that of a search.
type effect int

const (
	retractBlock     effect = iota // take what came of the last block out of the archive and the index
	awaitOffer                     // wait until a peer has a state to give
	quarantine                     // set the data aside as damaged
	forgetMismatch                 // remove the header that showed an earlier state to be wrong
	undoSkip                       // take the store back to the node's blocks
	giveUp                         // set sound data aside, for a state that has been verified
	install                        // make the fetched state the node's
	takeBack                       // return to the data that was given up
	bearDamage                     // return to damaged data, and start again
	noteFailedSkip                 // execute blocks for a while, before skipping again
	awaitFollower                  // wait until a peer follows the chain
	startFromGenesis               // begin with no state

	// A search is the last effect of its step, and its failure is an input to the next.
	scout           // see whether peers have the changesets, and the chain has done enough
	fetchChangesets // bring the store to the tip
	fetchNewer      // get any later state, and keep the present one until that is verified
	fetchState      // get any state
)

func (e effect) isSearch() bool { return e >= scout }

// facts are what the home says at one moment.
type facts struct {
	height      int64 // of the state that is in place, or 0
	quarantined bool  // the data has been set aside, and not yet replaced
	givenUpAt   int64 // the height of sound data that can be taken back, or 0
	bearable    bool  // damaged data can be, with which the node was running
	hasFollowed bool  // the node has been on this chain before
	hasStore    bool  // there is a chunked store to build on

	wanted     means // by the last process, and still allowed
	chunked    bool
	missedMany bool // probably, and the settings allow skipping

	hadMismatch bool  // a signed header has shown some state to be wrong
	mismatch    error // how it shows the one in place to be
	refusal     error // why the binary cannot go on from a state that is sound
	noRefetch   error // why either kind of state is to stay
	lowest      int64 // a state below this height is of no use to the binary

	mustJoin bool  // the operator has turned state sync on, or the genesis file lacks the state
	syncIsOn bool  // the first of those
	noTrust  error // why no state could be verified
	noReplay error // why the node must not start from genesis
}

// A step is the machine's output.
type step struct {
	next    stage
	effects []effect
	why     error // for the log, or as the node's last words
}

func (s step) after(effects ...effect) step {
	s.effects = append(effects, s.effects...)
	return s
}

func to(next stage, effects ...effect) step { return step{next: next, effects: effects} }

func (s step) because(why error) step {
	s.why = why
	return s
}

// advance takes the facts as they are now, and the failure of the stage's search, if any.
func (at stage) advance(f facts, failure error) step {
	switch {
	case at == inspecting, at == repairing:
		return inspect(f)

	case at == scouting && failure == nil:
		return to(skipping, fetchChangesets)
	case at == scouting:
		return to(following)

	case at == skipping && failure == nil:
		return to(following, giveUp, install, forgetMismatch)
	case at == skipping && !f.quarantined:
		return to(following, noteFailedSkip, undoSkip).because(failure)

	case failure == nil:
		return to(following, install, forgetMismatch)
	case f.givenUpAt == 0 && !f.bearable && !errors.Is(failure, join.ErrNothingOffered):
		return to(stopped).because(failure)
	case f.givenUpAt == 0 && at == skipping:
		return to(joining, fetchState)
	default:
		return doWithout(f, failure)
	}
}

const (
	joinByHand     = "If the chain has had an upgrade since that block, this binary cannot execute it: run join with --chain-rpc, and the --trust-height and --trust-hash of a recent block"
	rollBackByHand = joinByHand + ". Otherwise check that this is the chain's binary, and run rollback to execute that block again"
)

func inspect(f facts) step {
	switch {
	case f.quarantined:
		return chooseSearch(f).after(undoSkip)
	case f.mismatch == nil && f.refusal != nil && f.noRefetch != nil:
		return to(stopped).because(fmt.Errorf("%w. %s. It does not fetch another state: %w", f.refusal, joinByHand, f.noRefetch))
	case f.mismatch == nil && f.refusal != nil:
		return to(repairing, awaitOffer, quarantine).because(f.refusal)
	case f.mismatch == nil:
		return chooseSearch(f).after(forgetMismatch, undoSkip)
	case f.noRefetch != nil:
		return to(stopped, retractBlock).because(fmt.Errorf("the node's state is wrong: %w. %s. It does not fetch another state: %w", f.mismatch, rollBackByHand, f.noRefetch))
	default:
		return to(repairing, retractBlock, awaitOffer, quarantine).because(f.mismatch)
	}
}

func chooseSearch(f facts) step {
	switch {
	case f.height == 0 && f.noTrust == nil:
		return to(joining, fetchState)
	case f.height == 0 && f.syncIsOn && f.givenUpAt == 0:
		return to(stopped).because(f.noTrust)
	case f.height == 0:
		return doWithout(f, f.noTrust)
	case f.wanted == byAnyMeans:
		return to(skipping, fetchNewer)
	case f.chunked && f.wanted == byChangesets:
		return to(skipping, fetchChangesets)
	case f.chunked && f.missedMany: // executing gains only by what is left of each second, and changesets are ten times as fast
		return to(scouting, scout)
	default:
		return to(following)
	}
}

// doWithout is for a node that has no state in place, and gets none.
func doWithout(f facts, why error) step {
	switch {
	case f.givenUpAt > 0:
		return to(following, takeBack, undoSkip, forgetMismatch).because(why)
	case f.bearable:
		return to(stopped, bearDamage).because(why)
	case f.noReplay != nil:
		return to(stopped).because(fmt.Errorf("%w, and %w", why, f.noReplay))
	case f.quarantined && f.hasFollowed: // Replaying is then a repair, which takes another node's blocks.
		return to(following, awaitFollower, startFromGenesis, forgetMismatch).because(why)
	default:
		return to(following, startFromGenesis, forgetMismatch).because(why)
	}
}

const (
	// genesisPatience is how long a node that could replay the chain from its first
	// block looks for a state. If the peers turn out to have pruned, it looks again.
	genesisPatience = 8 * time.Second
	// storePatience takes its place if there is a store to build on, which a start from genesis would waste.
	storePatience = time.Minute
)

// patience is how long a node with no state looks for one. Zero is for ever.
func (f facts) patience() time.Duration {
	switch {
	case f.bearable: // the search ends as that of any node that holds a state
		return 0
	case f.noReplay != nil, f.mustJoin, f.lowest > 0, f.hadMismatch: // in the last case, the same blocks would most likely come to the same again
		return 0
	case f.hasStore:
		return storePatience
	default:
		return genesisPatience
	}
}
