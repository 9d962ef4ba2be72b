package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	sdkmath "cosmossdk.io/math"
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
		for _, answer := range books.answers(history.BalanceKey(account.Address, denom)) {
			height := answer.Response.Height
			if due := account.Coins.AmountOf(denom).Add(books.gain(account.Name, denom, height)); !due.Equal(amountIn(answer)) {
				a.failf("%s has %s%s at height %d, where the blocks leave it %s", account.Name, amountIn(answer), denom, height, due)
			}
		}
	}
	for _, answer := range books.answers(history.AccountKey(account.Address)) {
		var packed codectypes.Any
		var stored authtypes.BaseAccount
		height := answer.Response.Height
		if packed.Unmarshal(answer.Response.Value) != nil || stored.Unmarshal(packed.Value) != nil {
			a.failf("the account of %s does not decode at height %d", account.Name, height)
		} else if due := books.sequence(account.Name, height); stored.Sequence != due {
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

func (b *books) upTo(account string, height int64) []datedPosting {
	postings := b.postings[account]
	end, _ := slices.BinarySearchFunc(postings, height+1, func(p datedPosting, height int64) int { return int(p.height - height) })
	return postings[:end]
}

func (b *books) gain(account, denom string, height int64) sdkmath.Int {
	sum := sdkmath.ZeroInt()
	for _, posting := range b.upTo(account, height) {
		sum = sum.Add(posting.Got.AmountOf(denom)).Sub(posting.Spent.AmountOf(denom))
	}
	return sum
}

func (b *books) sequence(account string, height int64) (taken uint64) {
	for _, posting := range b.upTo(account, height) {
		if posting.TakesSequence {
			taken++
		}
	}
	return taken
}
