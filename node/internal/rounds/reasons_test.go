package rounds

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/store"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestEachLostRoundIsReportedOnceWithWhyTheNodeLeftIt(t *testing.T) {
	for want, happens := range map[Reason]func(*sitting){
		"timeout":  func(s *sitting) { s.waitsForProposer() },
		"partial":  func(s *sitting) { s.state.Proposal = new(cmttypes.Proposal); s.waitsForProposer() },
		"doubtful": func(s *sitting) { s.lastVoted(0, 8); s.waitsForProposer() },
		"behind":   func(s *sitting) { s.lastVoted(0, 8); s.proposerPulsesAt(8); s.waitsForProposer() },
		"absent":   func(s *sitting) { s.lastVoted(0, 7); s.waitsForProposer() },
		"offender": func(s *sitting) { s.offenders.Add(string(s.address(0))); s.waitsForProposer() },
		"silent":   func(s *sitting) { s.dies(0); s.waitsForProposer() },
		"split":    func(s *sitting) { s.waits(cstypes.RoundStepPrevoteWait, time.Second) },
		"outvoted": func(s *sitting) { s.vote(prevote, noBlock, 1, 2); s.waitsForProposer() },
	} {
		sit(t, 4, func(s *sitting) {
			var reasons []Reason
			s.Lost = func(height int64, round int32, proposer cmttypes.Address, why Reason) {
				require.EqualValues(t, 10, height)
				require.Len(t, reasons, int(round))
				require.Equal(t, s.address(int(round)), proposer)
				reasons = append(reasons, why)
			}
			s.blocks, s.state.CommitTime = store.NewBlockStore(dbm.NewMemDB()), time.Now()
			s.stepped(s.state)
			happens(s)
			s.waits(cstypes.RoundStepPrecommitWait, time.Second)
			for range 2 { // the second is left only because the others have
				s.nextRound()
				s.stepped(s.state)
				s.stepped(s.state)
			}
			s.state.Height, s.state.Round = 11, 0
			s.stepped(s.state)
			require.Equal(t, []Reason{want, outvoted}, reasons)
		})
	}
}
