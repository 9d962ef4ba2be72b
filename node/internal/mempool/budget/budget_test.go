package budget

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/mempool/budget/budgettest"
)

const megabyte, most = 1_000_000, 20 * megabyte

// play goes through a height whose rounds have proposals of so many parts, or none for 0. The last is committed.
func (b *Budget) play(parts ...uint32) {
	height := max(1, b.round.height)
	for round, total := range parts {
		b.Stepped(budgettest.Round(height, int32(round), total))
	}
	b.Stepped(budgettest.Round(height+1, 0, 0))
}

func TestOnlyRoundsThatKeepLosingLargeProposalsCutTheBudget(t *testing.T) {
	b := New(0)
	for _, rounds := range [][]uint32{{0, 0, 0, 0, 64}, {1, 1, 1, 1, 1}, {64, 0, 64, 0, 64}, {64, 64}} {
		b.play(rounds...)
		require.InDelta(t, untimedBytes, b.Bytes(most), 1, rounds)
	}
	b.play(16, 16)
	require.InDelta(t, untimedBytes/2, b.Bytes(most), 1)
	b.play(8)
	require.InDelta(t, untimedBytes/4*3, b.Bytes(most), 1)

	b = New(0)
	for round, want := range []int{untimedBytes, untimedBytes, untimedBytes / 4, partBytes, partBytes} {
		b.Stepped(budgettest.Round(1, int32(round), 16))
		require.InDelta(t, want, b.Bytes(most), 1, "within a height")
	}
}

// As when a sentry passes nothing on while it executes.
func TestARoundIsLostIfItsProposerVotedThoughItsProposalNeverCame(t *testing.T) {
	b, state := New(0), budgettest.Round(1, 0, 0)
	state.Votes.SetRound(3)
	for ; state.Round < 3; state.Round++ {
		b.Stepped(state)
		vote := cmttypes.MakeVoteNoError(t, budgettest.Signer, "", 0, 1, state.Round, cmtproto.PrevoteType, cmttypes.BlockID{}, time.Now())
		_, err := state.Votes.AddVote(vote, "", false)
		require.NoError(t, err)
	}
	require.InDelta(t, untimedBytes/4, b.Bytes(most), 1)
}

func TestAThirdOfTheProposersCannotKeepBlocksSmall(t *testing.T) {
	b := New(0)
	for range 20 {
		b.play(16, 16)
	}
	require.Equal(t, partBytes, b.Bytes(most))
	for range 50 {
		b.play(16, 16)
		b.Ran(megabyte, time.Minute)
		for range 2 {
			b.play(16)
			b.Ran(megabyte, leastRunTime)
		}
	}
	b.play(16, 16)
	b.Ran(megabyte, time.Minute)
	require.InDelta(t, megabyte, b.Bytes(most), 1)
}

func TestBlocksAreSizedByTheTimeThatTheyTakeToRun(t *testing.T) {
	b := New(0)
	// run returns the budget after so many full blocks.
	run := func(blocks int, overhead, perMegabyte time.Duration) int {
		for range blocks {
			size := b.Bytes(most)
			b.Ran(size, overhead+perMegabyte*time.Duration(size)/megabyte)
		}
		return b.Bytes(most)
	}
	b.Ran(0, time.Millisecond)
	require.InDelta(t, untimedBytes, b.Bytes(most), 1, "an empty block shows nothing")
	require.InEpsilon(t, 0.7*megabyte, run(1, 0, time.Second), 0.01)
	require.InEpsilon(t, 0.7*megabyte, run(1, time.Minute, time.Second), 0.01, "one pause changes nothing")
	require.InEpsilon(t, 0.7*megabyte, run(1, 0, time.Millisecond), 0.01, "and nor does one cheap block")
	require.Equal(t, partBytes, run(3, 0, time.Minute))
	b.Ran(0, time.Millisecond)
	require.InEpsilon(t, 7*megabyte, run(3, 0, time.Second/10), 0.01, "it soon grows back")

	b = New(5 * time.Second)
	require.InEpsilon(t, 5*megabyte, run(2, 0, time.Second), 0.01, "on a chain of slow blocks")
	b = New(0)
	require.Greater(t, run(30, 2*time.Second, time.Second), 3*megabyte, "what every block takes is no reason for small ones")
}

type slowCommit struct{ abci.BaseApplication }

func (slowCommit) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	time.Sleep(leastRunTime)
	return nil, nil
}

func TestExecutionDuringTheVoteCountsForTheBlockThatWasExecuted(t *testing.T) {
	for decided, want := range map[string]int{"the same": megabyte / 2, "another": megabyte} {
		synctest.Test(t, func(t *testing.T) {
			b := New(0)
			app := b.Time(slowCommit{})
			_, _ = app.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Hash: []byte("the same")})
			time.AfterFunc(leastRunTime, app.Ahead())
			time.Sleep(time.Minute)
			_, _ = app.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Hash: []byte(decided), Txs: [][]byte{make([]byte, megabyte)}})
			_, _ = app.Commit(t.Context(), nil)
			require.InDelta(t, want, b.Bytes(most), 1, decided)
		})
	}
}

// stored has large blocks, of which the last four took a second round.
type stored struct {
	comet.Blocks
	signer cmttypes.Address
}

func (stored) Height() int64 { return 100 }
func (stored) LoadBlockMeta(int64) *cmttypes.BlockMeta {
	return &cmttypes.BlockMeta{BlockSize: megabyte}
}
func (stored) LoadBlockCommit(int64) *cmttypes.Commit { return nil }
func (s stored) LoadSeenCommit(height int64) *cmttypes.Commit {
	return &cmttypes.Commit{Height: height, Round: int32(height / 97), Signatures: []cmttypes.CommitSig{{ValidatorAddress: s.signer}}}
}

type oneSet struct{ comet.StateStore }

func (oneSet) LoadValidators(int64) (*cmttypes.ValidatorSet, error) {
	return budgettest.Round(1, 0, 0).Validators, nil
}

func TestARestartRemembersLostRoundsButNotAbsentProposers(t *testing.T) {
	b := New(0)
	b.Recall(stored{}, oneSet{})
	require.InDelta(t, untimedBytes, b.Bytes(most), 1)
	b.Recall(stored{signer: budgettest.Signer.PrivKey.PubKey().Address()}, oneSet{})
	require.InDelta(t, untimedBytes/4, b.Bytes(most), 1)
}
