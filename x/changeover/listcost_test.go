package changeover_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// longList has skewed powers.
func longList(size int) powers {
	set := powers{}
	for i := range size {
		set[fmt.Sprint("listed", i)] = int64(10_000 / (i + 20))
	}
	return set
}

// paidList takes half, and names its members.
func paidList(set powers) *types.ListTerms {
	list := &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 2}}
	for name, power := range set {
		listed := listOf(powers{name: power}).Validators[0]
		listed.Name = name
		list.Validators = append(list.Validators, listed)
	}
	return list
}

// onAList has let the heartbeats expire.
func onAList(t testing.TB, set powers) *chain {
	c := newChain(t, oldSet)
	c.handOver(paidList(set), set)
	clear(c.beating)
	c.now = c.now.Add(time.Minute)
	c.block()
	return c
}

// BenchmarkABlockOfAList is the whole application's work on an empty block, with 180 validators that are paid.
func BenchmarkABlockOfAList(b *testing.B) {
	cpu := func() int64 {
		var used syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return used.Utime.Nano() + used.Stime.Nano()
	}
	for name, misses := range map[string]func(validator, height int64) bool{
		"all sign":          func(_, _ int64) bool { return false },
		"a tenth are down":  func(validator, _ int64) bool { return validator%10 == 0 },
		"a tenth come late": func(validator, height int64) bool { return (validator+height)%10 == 0 },
	} {
		b.Run(name, func(b *testing.B) {
			c := onAList(b, longList(180))
			c.blocks(25)
			votes, next := c.votes(c.height), c.sets[c.height].Hash()
			var events int
			began := cpu()
			for b.Loop() {
				c.height, c.now = c.height+1, c.now.Add(time.Second)
				for i := range votes {
					if votes[i].BlockIdFlag = cmtproto.BlockIDFlagCommit; misses(int64(i), c.height) {
						votes[i].BlockIdFlag = cmtproto.BlockIDFlagAbsent
					}
				}
				result := must(c.app.FinalizeBlock(&abci.RequestFinalizeBlock{
					Height: c.height, Time: c.now, NextValidatorsHash: next, DecidedLastCommit: abci.CommitInfo{Votes: votes},
				}))
				must(c.app.Commit())
				events += len(result.Events)
			}
			b.ReportMetric(float64(cpu()-began)/1e3/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(events)/float64(b.N), "events/op")
		})
	}
}
