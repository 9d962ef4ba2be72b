package catchup

import (
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// lastCommit is a store whose last block was signed at these times.
type lastCommit struct {
	height  int64
	signed  []time.Time
	nextSet string
}

func (c lastCommit) Height() int64 { return c.height }

func (c lastCommit) LoadBlockMeta(int64) *cmttypes.BlockMeta {
	return &cmttypes.BlockMeta{Header: cmttypes.Header{NextValidatorsHash: []byte(c.nextSet)}}
}

func (c lastCommit) LoadSeenCommit(int64) *cmttypes.Commit {
	commit := &cmttypes.Commit{}
	for _, at := range c.signed {
		commit.Signatures = append(commit.Signatures, cmttypes.CommitSig{Timestamp: at})
	}
	return commit
}

func TestABlockIsLateAfterAPartitionButNotAfterAStall(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		waited, took time.Duration
		nextSet      string
		late         bool
	}{
		"an ordinary block":   {second, second, "", false},
		"a slow chain":        {8 * second, 8 * second, "", false},
		"a brief delay":       {4 * second, second, "", false},
		"after a stall":       {time.Minute, time.Minute, "", false},
		"after being cut off": {15 * second, second, "", true},
		"held at a handoff":   {15 * second, second, "another", false},
	} {
		for _, skew := range []time.Duration{-time.Hour, 0, time.Hour} {
			var arrivals Arrivals
			v := View{Now: now.Add(skew), BlockTime: now}
			require.Zero(t, arrivals.LastLate(v, lastCommit{100, []time.Time{now}, ""}), "nothing was waited for")
			v.Now = v.Now.Add(test.waited)
			next := lastCommit{101, []time.Time{now, now.Add(test.took), {}}, test.nextSet}
			require.Equal(t, test.late, arrivals.LastLate(v, next).Equal(v.Now), "%s, with a skew of %s", name, skew)
		}
	}
}
