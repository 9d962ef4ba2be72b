package proposers

import (
	cmt "github.com/cometbft/cometbft/types"
)

// Magnified returns a set that, given to CometBFT for one height, makes it forget its priorities.
//
// It has the same members in the same proportions, with as much power as CometBFT allows. One turn at that scale dwarfs the
// former priorities, and the return to the true powers divides them away. The powers differ a little, so that no tie is broken by those.
func Magnified(members []*cmt.Validator) (magnified []*cmt.Validator) {
	var total int64
	for _, v := range members {
		total += v.VotingPower
	}
	factor := cmt.MaxTotalVotingPower / 2 / total
	for i, v := range members {
		magnified = append(magnified, cmt.NewValidator(v.PubKey, v.VotingPower*factor+factor/int64(3+i)))
	}
	return magnified
}
