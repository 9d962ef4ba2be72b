package doctor

import (
	"fmt"
	"strings"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// plannedSize is how many validators the subject would seat, as far as that is known.
func (f *Facts) plannedSize() int {
	if f.Draft == nil && len(f.New.Validators) > 0 {
		return len(f.New.Validators)
	}
	return kindNamed(f.Subject.Source).size(f)
}

func (f *Facts) knowsRoom() bool { return f.ahead() && f.Consensus.Block != nil && f.plannedSize() > 0 }

// room is no problem, since the module sees to it. But voters should know of a parameter that will change, and of blocks that will hold less.
func room(f *Facts, found *findings) {
	now, size := types.BlockLimitsOf(f.Consensus.Block, f.Consensus.Evidence), f.plannedSize()
	then := now.WithRoomFor(size)
	var raised []string
	if then.Bytes > now.Bytes {
		raised = append(raised, fmt.Sprintf("block.max_bytes from %d to %d", now.Bytes, then.Bytes))
	}
	if then.EvidenceBytes > now.EvidenceBytes && (f.Phase != handoff.Armed && f.Phase != handoff.Committed) { // then it is zero, until L
		raised = append(raised, fmt.Sprintf("evidence.max_bytes from %d to %d", now.EvidenceBytes, then.EvidenceBytes))
	}
	if len(raised) > 0 {
		found.add(Warning, "A block is too small for the votes of %d validators, evidence and a transaction. At the swap the module will raise %s.", size, strings.Join(raised, ", and ")).
			mend("Nothing need be done. To choose the limits yourselves, raise them first, in a proposal of their own.")
	}
	if has, left := now.TxRoom(len(f.Signing().Validators)), then.TxRoom(size); now.Bytes != -1 && left < has/2 {
		found.add(Warning, "CometBFT sets room aside for each validator's vote, so a block will hold %d bytes of transactions where it now holds %d.", left, has).
			mend("To keep that room, first raise the consensus parameter block.max_bytes to %d, in a proposal of its own.", then.Bytes+has-left)
	}
}
