package audit

import (
	"fmt"
	"slices"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// sample is the specimen's own, and may be changed.
func (s *specimen) sample() *record.Sample {
	sample := *s.manifest.Sample
	sample.Accounts, sample.Records, s.manifest.Sample = slices.Clone(sample.Accounts), slices.Clone(sample.Records), &sample
	return &sample
}

// A proven state cannot be falsified, so these change what it should be.
var sampleDoctorings = []doctoring{
	{"a coin that is missing", "1.12", "udollar at height", nil, func(s *specimen) {
		account := &s.sample().Accounts[0]
		account.Coins = account.Coins.Add(sdk.NewInt64Coin(s.main().SecondDenom, 1))
	}},
	{"records that have changed", "1.12", "no block had amended it", nil, func(s *specimen) {
		records := s.sample().Records
		for i := range records {
			records[i].Hash = nil
		}
	}},
	{"a record that is missing", "1.12", "records at height", nil, func(s *specimen) { s.sample().AllRecords++ }},
	{"a sample that was mostly not proven", "1.12", "lacks proofs of the final state", nil, func(s *specimen) {
		sample := s.sample()
		for id := range uint64(100) {
			sample.Records = append(sample.Records, record.SampledRecord{ID: 1<<40 + id})
		}
	}},
}

func TestADoctoredSampleFails(t *testing.T) { requireEachToFail(t, varied, sampleDoctorings) }

func TestAPaymentThatTheStateDoesNotShowFailsWithNoReplay(t *testing.T) {
	for want, doctor := range map[string]func(*history.Posting){
		`^\[\]$`:                        func(*history.Posting) {},
		`^\[\{1.12 \w+ has \d+ulark`:    func(fee *history.Posting) { fee.Spent = fee.Spent.Add(fee.Spent...) },
		`^\[\{1.12 \w+ has sequence \d`: func(fee *history.Posting) { fee.TakesSequence = false },
	} {
		run := must(copyOf(t, varied).build())
		run.Replayable = false
		isFee := func(p history.Posting) bool { return p.TakesSequence && !p.Spent.IsZero() }
		block := run.Main.Blocks[slices.IndexFunc(run.Main.Blocks, func(b *history.Block) bool { return slices.ContainsFunc(b.Body.Ledger.Postings, isFee) })]
		postings := block.Body.Ledger.Postings
		doctor(&postings[slices.IndexFunc(postings, isFee)])
		require.Regexp(t, want, fmt.Sprint(Audit(run, nil).Violations()))
	}
}
