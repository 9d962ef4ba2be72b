package comet

import (
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/internal/private"
	"example.org/changeover/internal/module/verified"
)

func keysOf(s verified.Signatures, set *types.ValidatorSet) *types.ValidatorSet {
	if set.IsNilOrEmpty() {
		return set
	}
	set = set.Copy()
	set.Proposer = set.GetProposer() // a copy, by whose key CometBFT chooses between a batch and single checks
	set.Proposer.PubKey = s.Key(set.Proposer.PubKey)
	for _, validator := range set.Validators {
		validator.PubKey = s.Key(validator.PubKey)
	}
	return set
}

// VerifyOnce has a consensus that is not running yet go by what is known, from its next height on. It would verify
// each precommit as a vote, and three times more in the next block. Only two sets get such keys: that of its tally of
// votes, and the last validators in its own copy of the state. It hashes and saves neither, and the next state takes nothing from them.
func VerifyOnce(machine *Consensus, s verified.Signatures) error {
	chain, err := private.Field[State](machine, "state")
	if err != nil {
		return err
	}
	tally := machine.GetRoundState().Votes
	return Overhear(machine, "verify once", func(now *RoundState) {
		if now.Votes != tally { // so it has just been made, and is empty
			tally = now.Votes
			tally.Reset(now.Height, keysOf(s, chain.Validators))
			chain.LastValidators = keysOf(s, chain.LastValidators)
		}
	}, func(*types.Vote) {})
}
