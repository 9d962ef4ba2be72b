package node

import (
	"context"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/pulse"
)

func (f *follower) keepPulses(ctx context.Context) {
	f.pulses.Run(ctx, pulse.Node{
		Self: f.env.PubKey.Address(), Tip: f.tip, State: f.env.ConsensusState.(*comet.Consensus).GetState,
		Armed: f.armedSet, Executed: f.witness.Executed, Guard: f.guard,
	})
}

func (f *follower) isMinor() bool {
	state, err := f.env.StateStore.Load()
	return err == nil && !state.IsEmpty() && pulse.IsMinor(f.env.PubKey.Address(), state.NextValidators)
}

// armedSet lets the new validators be heard before CometBFT knows of them, so that one that dies just before its first turn is missed.
func (f *follower) armedSet() *cmttypes.ValidatorSet {
	var members []*cmttypes.Validator
	for _, member := range f.readiness.Armed() {
		if key, err := member.PubKey.Parse(); err == nil {
			members = append(members, cmttypes.NewValidator(key, member.Power))
		}
	}
	set := new(cmttypes.ValidatorSet)
	if len(members) == 0 || set.UpdateWithChangeSet(members) != nil {
		return nil
	}
	set.IncrementProposerPriority(1)
	return set
}
