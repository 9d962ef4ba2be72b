package catchup

import (
	"slices"
	"time"
)

// pacedBy is how many blocks show the chain's pace. It is more than absent proposers are likely to delay in a row.
// Of those that no absent proposer has delayed, fewPrompt are enough.
const pacedBy, fewPrompt = 16, 3

// gaps are the last blocks, for how long each took. A node's own settings need not be the validators', and a handoff may change theirs.
type gaps []Arrival

func (g *gaps) note(block Arrival) {
	if !block.timeless() {
		*g = append((*g)[max(0, len(*g)+1-pacedBy):], block)
	}
}

// pace is how soon the next block may come, or 0 if that is unknown. Where the blocks cannot show that it is more than guess, it is not.
func (g gaps) pace(guess time.Duration) time.Duration {
	if len(g) < 2 {
		return 0
	}
	took, prompt := make([]time.Duration, len(g)), 0
	for i, block := range g {
		if took[i] = block.Decided.Sub(block.Proposed); block.Idle {
			took[i] = min(took[i], guess)
		} else if block.Prompt {
			prompt++
		}
	}
	slices.Sort(took)
	pace := took[1] // one may be short by chance, as a chain's first is
	if len(g) < pacedBy && prompt < fewPrompt {
		return min(pace, guess)
	}
	return pace
}
