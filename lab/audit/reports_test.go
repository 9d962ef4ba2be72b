package audit

import (
	"slices"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/verify"
)

// The record's first evidence is moved into a transaction of the block before.
func TestAReportCountsFromTheNextBlockIfItIsTrue(t *testing.T) {
	chain := must(copyOf(t, troubled).build()).Main
	holder := chain.Blocks[slices.IndexFunc(chain.Blocks, func(b *history.Block) bool { return b.Body != nil && len(b.Body.Evidence) > 0 })]
	votes := holder.Body.Evidence[0].(*cmttypes.DuplicateVoteEvidence)
	report := cmttypes.DuplicateVoteEvidence{VoteA: votes.VoteA, VoteB: votes.VoteB.Copy()}
	offender := verify.Address(votes.VoteA.ValidatorAddress)

	holder.Body.Offenders = nil
	require.False(t, chain.SignedTwice(offender, holder.Height))
	chain.Block(holder.Height - 1).Body.Reports = []*cmttypes.DuplicateVoteEvidence{&report}
	require.False(t, chain.SignedTwice(offender, holder.Height-1))
	require.True(t, chain.SignedTwice(offender, holder.Height))

	require.NoError(t, validReport(chain, report))
	report.VoteB.Timestamp = report.VoteB.Timestamp.Add(1)
	require.ErrorContains(t, validReport(chain, report), "signed")
}
