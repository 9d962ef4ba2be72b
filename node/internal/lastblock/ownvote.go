package lastblock

import (
	"errors"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/threshold"
)

var errOwnVoteHeld = errors.New("this precommit alone would commit the set's last block, so it goes to peers first")

// HoldOwnQuorum has consensus sign through the hold. A node's own vote otherwise goes straight to its consensus, and the hold
// leaves room for it. That cannot stop one which is a quorum by itself.
func (r *Reactor) HoldOwnQuorum(key cmttypes.PrivValidator, states comet.StateStore) {
	r.consensus.SetPrivValidator(heldKey{key, r, states})
}

type heldKey struct {
	cmttypes.PrivValidator
	reactor *Reactor
	states  comet.StateStore
}

// SignVote is called with consensus's lock held. To fail is the only way to keep a signed vote from it.
func (k heldKey) SignVote(chainID string, signed *cmtproto.Vote) error {
	if err := k.PrivValidator.SignVote(chainID, signed); err != nil || signed.Type != cmtproto.PrecommitType || len(signed.BlockID.Hash) == 0 {
		return err
	}
	r, set := k.reactor, k.reactor.consensus.Validators
	if _, self := set.GetByIndex(signed.ValidatorIndex); !threshold.Quorum(self.VotingPower, set.TotalVotingPower()) { // no liar matters: the key is our own
		return nil
	}
	chain, err := k.states.Load()
	if err != nil || !r.waitsAt(chain) {
		return err
	}
	if !chain.ConsensusParams.ABCI.VoteExtensionsEnabled(signed.Height) {
		signed.ExtensionSignature = nil
	}
	vote, err := cmttypes.VoteFromProto(signed)
	if err != nil {
		return err
	}
	go func() {
		if !r.KeepsOwn(vote) {
			_, _ = r.consensus.AddVote(vote, itself(vote.Round)) // which only queues it
		}
	}()
	return errOwnVoteHeld
}
