package rounds

import (
	"slices"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// stalled is a chain whose fifth block came late by so much.
type stalled struct {
	wholeBlocks
	by  time.Duration
	txs int
}

func (s stalled) LoadBlockMeta(height int64) *cmttypes.BlockMeta {
	at := time.Unix(2*height, 0)
	if height >= 5 {
		at = at.Add(s.by)
	}
	return &cmttypes.BlockMeta{Header: cmttypes.Header{Time: at}, NumTxs: s.txs}
}

func TestAStandardProposerHurriesOnlyBehindABacklogAfterAStall(t *testing.T) {
	for name, test := range map[string]struct {
		chain         stalled
		waiting, self int
		want          time.Duration
	}{
		"both":                 {stalled{by: time.Minute, txs: 200}, 200, 0, timeoutCommit / 2},
		"no stall":             {stalled{txs: 200}, 5000, 0, timeoutCommit},
		"one block will do":    {stalled{by: time.Minute, txs: 200}, 199, 0, timeoutCommit},
		"a quiet chain":        {stalled{by: time.Minute, txs: 1}, 2, 0, timeoutCommit},
		"it is another's turn": {stalled{by: time.Minute, txs: 200}, 200, 1, timeoutCommit},
	} {
		sit(t, 2, func(s *sitting) {
			s.blocks, s.self, s.Waiting = test.chain, s.address(test.self), func() int { return test.waiting }
			s.justCommitted()
			require.Equal(t, test.want, s.waits(cstypes.RoundStepNewHeight, timeoutCommit), name)
		})
	}
}

func TestAChainThatStaysFullMakesUpNoMoreThanItLost(t *testing.T) {
	const pause = time.Second
	for _, votes := range []time.Duration{100 * ms, 3 * time.Second} {
		for lost, want := range map[time.Duration]time.Duration{10 * time.Second: 10 * time.Second, time.Hour: arrearsBlocks / 2 * pause / 2} {
			intervals, gained := append(slices.Repeat([]time.Duration{pause + votes}, arrearsBlocks-1), pause+votes+lost), time.Duration(0)
			for range 2 * arrearsBlocks {
				next := pause + votes
				if arrears(intervals) >= pause {
					next, gained = next-pause/2, gained+pause/2
				}
				intervals = append(intervals[1:], next)
			}
			require.LessOrEqual(t, gained, want)
			require.Greater(t, gained, want-pause)
		}
	}
}

func TestAStandardProposerChecksForAMomentAfterABlockThatHasFilledThePause(t *testing.T) {
	for checksTake, want := range map[time.Duration]time.Duration{0: 0, 100 * ms: 100 * ms, time.Minute: 250 * ms} {
		sit(t, 2, func(s *sitting) {
			began := time.Now()
			s.self, s.Waiting, s.Checking = s.address(0), func() int { return 0 }, func() bool { return time.Since(began) < checksTake }
			require.Equal(t, want, s.waits(cstypes.RoundStepNewHeight, 0))
		})
	}
}
