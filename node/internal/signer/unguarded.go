package signer

import "example.org/changeover/node/internal/threshold"

// mostHops ends the word of a node that has gone, which neighbours would otherwise pass back and forth.
const mostHops = 16

// A distance is how many configured links lead to a node that is at a height, and runs no guard.
type distance struct {
	Height int64 `json:"height"`
	Hops   uint8 `json:"hops"`
}

// nearestUnguarded is zero for none.
func (j *policy) nearestUnguarded(v view, heard map[string]bulletin) (nearest distance) {
	switch {
	case !v.Late:
		return distance{}
	case v.Unguarded:
		return distance{v.Height, 1}
	}
	for _, name := range j.neighbours {
		if theirs := heard[name].Distant; theirs.Height == v.Height && theirs.Hops < mostHops && (nearest.Hops == 0 || theirs.Hops < nearest.Hops) {
			nearest = distance{v.Height, theirs.Hops + 1}
		}
	}
	return nearest
}

// beyondProbe reports whether a quorum could be waiting for us without our hearing it: calls don't pass through nodes that
// run no guard, and nobody answers a node that can't make one. A distant one counts only if votes, however old, make up the quorum.
func (j *policy) beyondProbe(v view, heard map[string]bulletin) bool {
	if v.Unguarded || j.voice.mute() || j.anyNeighbour(heard, func(b bulletin) bool { return b.Unguarded == v.Height }) {
		return true
	}
	isPresent := j.presentAt(v)
	voters := powerOf(v, func(a address) bool { return isPresent(a) || v.EverVoted[a] })
	return j.nearestUnguarded(v, heard) != distance{} && threshold.Quorum(voters, totalPower(v)) // bears liars with under a third
}
