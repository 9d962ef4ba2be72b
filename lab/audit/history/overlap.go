package history

import (
	"crypto/sha256"
	"math"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// OverlapTotal is the least total power of a set in an overlap.
const OverlapTotal = 1_000_000_000_000

// Counterweight is the address of a key that nobody holds, since it is a hash.
var Counterweight = func() verify.Address {
	key := sha256.Sum256([]byte("changeover overlap counterweight"))
	return verify.AddressOf(key[:])
}()

// takeOutOverlaps leaves in each block's Set and NextSet only what a source must answer for. Whether
// a block may have an overlap at all, and with whom in it, is for 1.6 to say.
func (r *Run) takeOutOverlaps() {
	for i, block := range r.Main.Blocks {
		if i > 0 {
			block.Set = r.Main.Blocks[i-1].NextSet
		}
		switch {
		case block.NextSeated == block.Seated:
			block.NextSet = block.Set
		case block.NextSeated != nil && r.Manifest.Overlap > 0:
			if own := withoutOverlap(block.NextSeated, block.Set); own != nil {
				block.NextSet = r.learnSet(own)
			}
		}
	}
}

// withoutOverlap returns nil unless a set is another, scaled by a power of ten, beside seats that cannot change any
// group's standing against a third or two-thirds. Of the sets that it could be, it picks the nearest in total to the last.
func withoutOverlap(seated, last *verify.Set) (nearest *verify.Set) {
	if seated.Total < OverlapTotal {
		return nil
	}
	var members []record.Validator
	var seats, counterweight int64
	for _, member := range seated.Members {
		switch {
		case verify.AddressOf(member.PubKey) == Counterweight:
			counterweight = member.Power
		case member.Power == 1:
			seats++
		default:
			members = append(members, member)
		}
	}
	distance := func(set *verify.Set) float64 { return math.Abs(math.Log(float64(set.Total) / float64(last.Total))) }
	for scale := int64(10); divide(members, 10); scale *= 10 {
		own, err := verify.NewSet(members)
		if err != nil {
			break
		}
		// With no counterweight, the seats would tip a group of exactly two-thirds over.
		balanced := counterweight == 2*seats || counterweight == 0 && own.Total%3 != 0
		if balanced && scale > 6*seats && (nearest == nil || distance(own) < distance(nearest)) {
			nearest = own
		}
	}
	return nearest
}

// divide reports false if that leaves a remainder.
func divide(members []record.Validator, by int64) bool {
	for i, member := range members {
		if members[i].Power /= by; member.Power%by != 0 {
			return false
		}
	}
	return true
}

// SeatedAt is [Chain.SetAt] as CometBFT has it, with any overlap.
func (c *Chain) SeatedAt(height int64) *verify.Set {
	if parent := c.Block(height - 1); parent != nil {
		return parent.NextSeated
	}
	return c.SetAt(height)
}
