package tree

import "slices"

// prefetch asks for stretches in as few reads as it can. Left to guess from single reads, the kernel either makes one
// for each chunk, or reads megabytes ahead that nobody will ask for, and that push the blocks' own data out of its cache.
func prefetch(f file, stretches []stretch) {
	if disk, is := f.(diskFile); is {
		for _, run := range runsOf(stretches) {
			disk.willNeed(run)
		}
	}
}

// runsOf joins those that are so close that to read what lies between costs less than another read. It uses their room.
func runsOf(stretches []stretch) []stretch {
	const bridged = 32 << 10
	slices.SortFunc(stretches, byOffset)
	runs := stretches[:0]
	for _, s := range stretches {
		if last := len(runs) - 1; last >= 0 && s.offset <= runs[last].end()+bridged {
			runs[last].length = max(runs[last].end(), s.end()) - runs[last].offset
		} else {
			runs = append(runs, s)
		}
	}
	return runs
}
