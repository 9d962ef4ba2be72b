package undecoded

import "slices"

// LeastEvidenceItem is fewer bytes than any true item of [EvidenceLists] takes, even an absent signature.
const LeastEvidenceItem = 16

// EvidenceLists returns the paths of all the lists in CometBFT's EvidenceList, which is itself at a path.
func EvidenceLists(at ...Number) []Path {
	lists := []Path{
		{1},                // the pieces of evidence
		{1, 2, 1, 1, 2, 4}, // the signatures of an attack's conflicting block
		{1, 2, 1, 2, 1},    // that block's validators
		{1, 2, 3},          // an attack's byzantine validators
	}
	for i, within := range lists {
		lists[i] = slices.Concat(at, within)
	}
	return lists
}
