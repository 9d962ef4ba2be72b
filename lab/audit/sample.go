package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// sampleAddsUp holds every proven value of the sample to what the blocks up to its height must have made of it.
// Its cost does not grow with the state, so it stands in for the replay where that is too dear.
func (a *auditor) sampleAddsUp() {
	sample := a.Manifest.Sample
	if sample == nil {
		if a.check.Skipped = true; !a.Replayable { // or else the replay has checked more
			a.skip("The record names no sample of the state.")
		}
		return
	}
	books := newBooks(a.Main)
	for _, account := range sample.Accounts {
		a.accountAddsUp(account, books)
	}
	for _, r := range sample.Records {
		for _, answer := range books.answers(history.RecordKey(r.ID)) {
			amended, ever := books.amended[r.ID]
			height, hash := answer.Response.Height, sha256.Sum256(answer.Response.Value)
			if (!ever || height < amended) && !bytes.Equal(hash[:], r.Hash) {
				a.failf("record %d is not at height %d what it was in the genesis, and no block had amended it", r.ID, height)
			}
		}
	}
	for _, answer := range books.answers(history.RecordCountKey()) {
		height, stored := answer.Response.Height, append(make([]byte, 8), answer.Response.Value...)
		if count, due := binary.BigEndian.Uint64(stored[len(stored)-8:]), sample.AllRecords+books.newRecords[height]; count != due {
			a.failf("there are %d records at height %d, where the blocks leave %d", count, height, due)
		}
	}
	a.sampleWasProven()
}

func (a *auditor) accountAddsUp(account record.SampledAccount, books *books) {
	for _, denom := range history.SampledDenoms(a.Manifest) {
		due := account.Coins.AmountOf(denom)
		for answer, postings := range books.statements(account.Name, history.BalanceKey(account.Address, denom)) {
			for _, posting := range postings {
				due = due.Add(posting.Got.AmountOf(denom)).Sub(posting.Spent.AmountOf(denom))
			}
			if !due.Equal(amountIn(answer)) {
				a.failf("%s has %s%s at height %d, where the blocks leave it %s", account.Name, amountIn(answer), denom, answer.Response.Height, due)
			}
		}
	}
	var due uint64
	for answer, postings := range books.statements(account.Name, history.AccountKey(account.Address)) {
		for _, posting := range postings {
			if posting.TakesSequence {
				due++
			}
		}
		var packed codectypes.Any
		var stored authtypes.BaseAccount
		height := answer.Response.Height
		if packed.Unmarshal(answer.Response.Value) != nil || stored.Unmarshal(packed.Value) != nil {
			a.failf("the account of %s does not decode at height %d", account.Name, height)
		} else if stored.Sequence != due {
			a.failf("%s has sequence %d at height %d, where the blocks leave it %d", account.Name, stored.Sequence, height, due)
		}
	}
}

// sampleWasProven bears the silence of some nodes, since each is asked only for its share.
func (a *auditor) sampleWasProven() {
	keys := history.SampleKeys(a.Manifest)
	all := len(keys)
	switch lacking := len(slices.DeleteFunc(keys, func(key history.Key) bool { return a.provenAfterLoad(a.Main, key) != nil })); {
	case lacking == 0:
	case 2*lacking > all && !a.Halted(a.Main) && a.canBeAsked(a.Main):
		a.missingf("proofs of the final state of %d of the sample's %d entries", lacking, all)
	default:
		a.caveatf("Of the sample's %d entries, %d were not proven after the load.", all, lacking)
	}
}

// books are the ledgers of a chain's blocks, as far as the record has every body.
type books struct {
	chain      *history.Chain
	last       int64
	postings   map[string][]datedPosting
	newRecords map[int64]uint64 // up to each height
	amended    map[uint64]int64 // first, at this height
}

type datedPosting struct {
	*history.Posting
	height int64
}

func newBooks(chain *history.Chain) *books {
	b := &books{chain: chain, postings: map[string][]datedPosting{}, newRecords: map[int64]uint64{}, amended: map[uint64]int64{}}
	for _, block := range chain.Blocks {
		if block.Body == nil {
			break // 1.4 says whether that is a gap
		}
		ledger := block.Body.Ledger
		for i, posting := range ledger.Postings {
			b.postings[posting.Account] = append(b.postings[posting.Account], datedPosting{&ledger.Postings[i], block.Height})
		}
		for _, id := range ledger.Amended {
			if _, before := b.amended[id]; !before {
				b.amended[id] = block.Height
			}
		}
		b.newRecords[block.Height], b.last = b.newRecords[b.last]+ledger.NewRecords, block.Height
	}
	return b
}

// answers are the proven ones that the books reach, one for each height.
func (b *books) answers(key history.Key) []*history.Answer {
	reached := slices.DeleteFunc(slices.Clone(b.chain.Proven(key)), func(answer *history.Answer) bool { return answer.Response.Height > b.last })
	return slices.CompactFunc(reached, func(x, y *history.Answer) bool { return x.Response.Height == y.Response.Height })
}

// statements pairs each answer about an account's key with the account's postings since the answer before.
func (b *books) statements(account string, key history.Key) iter.Seq2[*history.Answer, []datedPosting] {
	return func(yield func(*history.Answer, []datedPosting) bool) {
		postings := b.postings[account]
		for _, answer := range b.answers(key) {
			end := sort.Search(len(postings), func(i int) bool { return postings[i].height > answer.Response.Height })
			if !yield(answer, postings[:end]) {
				return
			}
			postings = postings[end:]
		}
	}
}
