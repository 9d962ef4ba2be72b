package signer

import (
	"cmp"
	"maps"
	"slices"
)

// forgetful holds each validator's word that it had forgotten at the undecided height. It may have voted since, and its
// votes remain. So that word counts however old it is, and though the validator has since called from further back, or gone.
type forgetful map[address]call

// noteForgetful also takes the calls that the roll call table passes over as stale.
func (j *policy) noteForgetful(height int64, heard map[string]bulletin, wanted func(address) bool, liars map[string]error) {
	maps.DeleteFunc(j.forgetful, func(_ address, c call) bool { return c.Height != height })
	for from, e := range j.rollCallTable {
		if e.forgotAt(height) {
			j.forgetful[from] = e.call
		}
	}
	offers := map[address][]offer[call]{}
	for peer, b := range heard {
		for _, c := range b.Calls {
			if _, noted := j.forgetful[c.from]; !noted && c.forgotAt(height) && c.authority() >= j.rollCallTable[c.from].warranted && wanted(c.from) {
				offers[c.from] = append(offers[c.from], offer[call]{peer, c})
			}
		}
	}
	for from, offered := range offers {
		newest := func(a, b call) int { return cmp.Compare(b.Time, a.Time) }
		if c, found := bestTrue(offered, newest, func(c call) error { return c.verify(j.voice.chainID) }, liars); found {
			j.forgetful[from] = c
		}
	}
}

// hasForgotten is false of one that is back at that height and no longer says so: it has found its disk.
func (j *policy) hasForgotten(a address) bool {
	c, noted := j.forgetful[a]
	last := j.rollCallTable[a]
	return noted && (last.Height != c.Height || last.Says&(present|forgot) != present)
}

// withForgetful adds the word of those that no longer give it themselves.
func (j *policy) withForgetful(b bulletin) bulletin {
	for _, from := range slices.Sorted(maps.Keys(j.forgetful)) {
		c, last := j.forgetful[from], j.rollCallTable[from]
		if j.hasForgotten(from) && (last.lapsed(j.age) || !last.forgotAt(c.Height)) && len(b.Calls) < maxListed {
			b.Calls = append(slices.Clip(b.Calls), c)
		}
	}
	return b
}
