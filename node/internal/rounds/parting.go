package rounds

import (
	"bytes"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/threshold"
)

const (
	// A validator is missed once its pulse has stopped, which on a busy chain takes turnsUnmissed blocks. Until then its turn would be waited for.
	turnsUnmissed = 3
	longestStay   = 1500 * time.Millisecond
)

// TakeLastTurn has a validator that is stopping propose first, if its turn is that near.
func TakeLastTurn(self cmttypes.Address, state func() *comet.RoundState, blocksCome func() bool) {
	turn := nextTurn(self, state())
	for began := time.Now(); time.Since(began) < longestStay && blocksCome() && state().Height <= turn; {
		time.Sleep(10 * time.Millisecond)
	}
}

// nextTurn returns 0 unless it is near, and the others have a quorum.
func nextTurn(self cmttypes.Address, state *comet.RoundState) (height int64) {
	set := state.Validators.Copy()
	if _, own := set.GetByAddress(self); own == nil || threshold.Veto(own.VotingPower, set.TotalVotingPower()) { // no conclusion rests on it
		return 0
	}
	for ahead := range int64(turnsUnmissed + 1) {
		if bytes.Equal(set.GetProposer().Address, self) {
			return state.Height + ahead
		}
		set.IncrementProposerPriority(1)
	}
	return 0
}
