package signer

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"example.org/changeover/node/internal/threshold"
)

// lossReports holds each validator's word that it had lost its sign state at the undecided height. It may have voted since, and its
// votes remain. So that word counts however old it is, and though the validator has since called from further back, or gone.
//
// Validators keep these words on disk, and say in their calls which they have. A key that lost sign state signs only once more than
// two-thirds have just the words that it has, its own among them. Any two such quorums share over a third of the power. So the later
// key counts the earlier, unless all of those have lost their disks since, and then it counts them.
type lossReports map[address]call

// noteLossReports also takes the calls that the probe table passes over. Words for a later height stay, since a node that has lost its data must still answer for them.
func (j *policy) noteLossReports(v view, heard map[string]bulletin, liars map[string]error) {
	maps.DeleteFunc(j.lossReports, func(_ address, c call) bool { return c.Height < v.Height })
	unnoted := make(map[address]bool, len(v.Validators))
	for _, validator := range v.Validators {
		from := address(validator.Address)
		if _, noted := j.lossReports[from]; noted {
			continue
		}
		if last := j.probeTable[from]; last.lostStateAt(v.Height) {
			j.lossReports[from] = last.call
		} else {
			unnoted[from] = true
		}
	}
	offers := map[address][]offer[call]{}
	for peer, b := range heard {
		for _, c := range b.Calls {
			if unnoted[c.from] && c.lostStateAt(v.Height) {
				offers[c.from] = append(offers[c.from], offer[call]{peer, c})
			}
		}
	}
	for from, offered := range offers {
		if c, found := bestTrue(offered, newestCall, func(c call) error { return c.verify(j.voice.chainID) }, liars); found {
			j.lossReports[from] = c
		}
	}
}

func (f lossReports) words() (words []call) {
	for _, from := range slices.Sorted(maps.Keys(f)) {
		words = append(words, f[from])
	}
	return words
}

// hasWordAt is answered as a question would be. A node that takes over from a standby has no other way to ask, since its warrant has been replaced.
func (f lossReports) hasWordAt(height int64) bool {
	return slices.ContainsFunc(f.words(), func(c call) bool { return c.Height == height })
}

// digest names those who lost sign state at a height. It is empty if none did, or if the node has been at a later one, and may have dropped some.
func (f lossReports) digest(height int64) string {
	if len(f) == 0 {
		return ""
	}
	named := fmt.Append(nil, height)
	for _, c := range f.words() {
		if c.Height != height {
			return ""
		}
		named = append(named, c.from...)
	}
	return fmt.Sprintf("%X", sha256.Sum256(named))
}

// keepLossReports saves the words, and only then lets the validator say that it has them. One that has not signed
// lately says nothing: if it lost its disk, nobody could show it that it had lost anything.
func (g *Guard) keepLossReports(v view) {
	j := g.policy
	digest := j.lossReports.digest(v.Height)
	if digest == j.voice.noted {
		return
	}
	j.voice.noted = ""
	if digest == "" || !j.votes(v) || !isRecent(j.remembered, v.Height) && !j.shownLately(v.Height) {
		return
	}
	if g.lock.LossReports = j.lossReports.words(); g.lockFiles.write(g.lockToSave()) == nil {
		j.voice.noted = digest
	}
}

// notedByQuorum reports whether every key that loses its sign state from now on is sure to count ours, and we have counted every one before it.
func (j *policy) notedByQuorum(v view) bool {
	_, said := j.lossReports[j.address]
	digest, callers := j.lossReports.digest(v.Height), j.probeTable.who(present, v.Started, j.age)
	power := powerOf(v, func(a address) bool {
		noting := j.probeTable[a].noting
		return a == j.address || callers[a].Says != 0 && noting.Noted == digest && noting.signedAfter(v.Started)
	})
	return said && digest != "" && threshold.Quorum(power, totalPower(v)) // bears liars with under a third: two quorums share an honest member
}

func (j *policy) lostStatePower(v view) int64 { return powerOf(v, j.lostAt(v)) }

// lostAt includes our own key. It leaves out one that is back, has listened to its peers, and no longer says so: it has found its disk.
// A word under a warrant is never taken back, since the one that is back may be another node of that signer, and know nothing of this one's votes.
func (j *policy) lostAt(v view) func(address) bool {
	saying, back := j.probeTable.who(lostState, v.Started, j.age), j.probeTable.who(present, v.Started, j.age)
	return func(a address) bool {
		word, said := j.lossReports[a]
		listened := word.Warrant == nil && back[a].Height == v.Height && back[a].Says&(asking|answered) != asking
		return a == j.address || saying[a].Says != 0 || said && !listened
	}
}

// withLossReports adds the word of those that no longer give it themselves, or are not heard, and the last signature of each.
func (j *policy) withLossReports(b bulletin) bulletin {
	for _, c := range j.lossReports.words() {
		if last := j.probeTable[c.from]; (last.lapsed(j.age) || !last.lostStateAt(c.Height)) && len(b.Calls) < maxListed {
			b.Calls = append(slices.Clip(b.Calls), c)
			if shown, seen := j.witness.proven[c.from]; seen && len(b.Sightings) < maxListed-roomForAnAnswer {
				b.Sightings = append(slices.Clip(b.Sightings), sighting{c.Key, shown.proof})
			}
		}
	}
	return b
}
