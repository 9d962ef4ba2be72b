package rounds

import (
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/proposers"
	"example.org/changeover/node/internal/threshold"
)

const (
	// A validator is missed once its pulse has stopped, which on a busy chain takes turnsUnmissed blocks. Until then its turn would be waited for.
	turnsUnmissed = 3
	longestStay   = 1500 * time.Millisecond
)

// TakeLastTurn has a validator that is stopping propose first, if its turn is that near and the others have a quorum.
func TakeLastTurn(self cmttypes.Address, state func() *comet.RoundState, blocksCome func() bool) {
	now := state()
	ahead, near := proposers.TurnsUntil(self, now.Validators, turnsUnmissed+1)
	if _, own := now.Validators.GetByAddress(self); !near || threshold.Veto(own.VotingPower, now.Validators.TotalVotingPower()) { // no conclusion rests on it
		return
	}
	for turn, began := now.Height+int64(ahead), time.Now(); time.Since(began) < longestStay && blocksCome() && state().Height <= turn; {
		time.Sleep(10 * time.Millisecond)
	}
}
