package signer

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
)

// roomForAnAnswer is left among a bulletin's sightings: see [policy.answer].
const roomForAnAnswer = 1

// listen takes in what the peers' bulletins hold that is signed and new. It returns the peers who sent a forgery.
func (j *policy) listen(v view, heard map[string]bulletin) map[string]error {
	liars := map[string]error{}
	seated := sync.OnceValue(func() map[address]bool {
		seats := make(map[address]bool, len(v.Validators))
		for _, validator := range slices.Concat(v.Validators, v.Next) {
			seats[address(validator.Address)] = true
		}
		return seats
	})
	// The seenSignatures also has those that have left the set, and may not know it.
	known := func(a address) bool { return a != j.address && (j.witness.seenSignatures.has(a) || seated()[a]) }
	j.probeTable.hear(j.voice.chainID, heard, known, v.Now, j.age, liars)
	j.noteLossReports(v, heard, liars)
	j.hearOfLaterWarrant(heard, liars)
	j.hearRival(v, heard, liars)
	j.findWarrant(v, heard, liars)
	j.voice.resume(heard, v.Now, liars)

	wanted := map[key]crypto.PubKey{j.voice.self: j.voice.pub}
	for _, c := range slices.AppendSeq(j.lossReports.words(), maps.Values(j.probeTable.who(asking, time.Time{}, j.age))) {
		wanted[c.Key], _ = c.Key.decode() // it verified
	}
	j.witness.hear(heard, wanted, j.age, liars)
	return liars
}

// tell completes a bulletin for each peer. A peer that has just spoken for the first time gets
// the whole roll, the others what is new in it, and one that has yet to speak nothing of it.
func (j *policy) tell(v view, own bulletin, heard map[string]bulletin) map[string]bulletin {
	news := j.withLossReports(j.digest(own, newsTicks))
	whole := sync.OnceValue(func() bulletin { return j.withLossReports(j.digest(own, callTicks)) })
	maps.DeleteFunc(j.met, func(peer string, _ int) bool { _, connected := heard[peer]; return !connected })
	told := make(map[string]bulletin, len(heard))
	for peer, theirs := range heard {
		if theirs.spoken() && j.met[peer] == 0 {
			j.met[peer] = j.age
		}
		switch {
		case !theirs.spoken():
			told[peer] = j.answer(own, "")
		case j.age < j.met[peer]+newsTicks:
			told[peer] = j.answer(whole(), theirs.Asks)
		default:
			told[peer] = j.answer(news, theirs.Asks)
		}
		if b := told[peer]; !j.asksStrangers(v) && j.isStranger(peer) {
			b.Asks, b.Height, b.Missing = "", 0, false
			told[peer] = b
		}
	}
	return told
}

// asksStrangers is false while the node counts on a block for its lease, which needs no witness. Its question would tell any peer whose node it is.
func (j *policy) asksStrangers(v view) bool {
	return j.lease.self == nil || v.Following && v.Late || j.behindStock
}

func (j *policy) isStranger(peer string) bool { return !slices.Contains(j.neighbours, peer) }

func (b bulletin) spoken() bool { return b.Following || b.Asks != "" }

// digest adds the calls of the last so many ticks, and for those that ask, the answers.
func (j *policy) digest(b bulletin, ticks int) bulletin {
	var callers []address
	for from, e := range j.probeTable {
		if !e.lapsed(j.age) || j.age < e.recalledUntil {
			callers = append(callers, from)
		}
	}
	slices.Sort(callers)
	for _, from := range callers {
		e := j.probeTable[from]
		recent := j.age < e.heardAt+ticks || e.lapsed(j.age)
		if recent && len(b.Calls) < maxListed {
			b.Calls = append(b.Calls, e.call)
		}
		last, seen := j.witness.proven[from]
		if seen && e.Says&asking != 0 && (recent || j.age < last.since+ticks) && len(b.Sightings) < maxListed-roomForAnAnswer {
			b.Sightings = append(b.Sightings, sighting{e.Key, last.proof})
		}
	}
	return b
}

// answer meets a peer's own question. That is unsigned, so it is not passed on.
func (j *policy) answer(b bulletin, asked key) bulletin {
	pub, err := asked.decode()
	if err != nil {
		b.Unguarded = 0 // it changes with every block, and only one who asks has a use for it
		return b
	}
	b.Answers = asked
	if last := j.probeTable[addressOf(pub)]; last.Time != 0 && len(b.Calls) < maxListed {
		b.Calls = append(slices.Clip(b.Calls), last.call) // see [policy.findWarrant] and [voice.resume]
	}
	if last := j.witness.latest(pub, j.age); last.At != (Position{}) {
		b.Sightings = append(slices.Clip(b.Sightings), sighting{asked, last.proof})
	}
	return b
}
