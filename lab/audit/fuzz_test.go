package audit

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"example.org/changeover/lab/audit/record"
)

// FuzzAnswers has an honest node return anything at all.
func FuzzAnswers(f *testing.F) {
	shared := must(original())
	for _, has := range []func(record.Entry) []byte{
		func(e record.Entry) []byte { return orEmpty(e.Header).Signed },
		func(e record.Entry) []byte { return orEmpty(e.Block).Block },
		func(e record.Entry) []byte { return orEmpty(e.Query).Response },
	} {
		f.Add(has(shared.entries[slices.IndexFunc(shared.entries, func(e record.Entry) bool { return has(e) != nil })]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newSpecimen(t)
		s.add(record.Entry{Header: &record.Header{Signed: data}})
		s.add(record.Entry{Block: &record.Block{Block: data}})
		s.add(record.Entry{Vote: &record.Vote{Vote: data}})
		s.add(record.Entry{Query: &record.Query{Path: "/store/bank/key", Response: data}})
		s.audit()
	})
}

// FuzzTransactions has each chain commit any transaction at all, and call it a success.
func FuzzTransactions(f *testing.F) {
	shared := must(original())
	var longest []byte // a relayer's, with a header, packets and proofs
	for _, e := range shared.entries {
		var block cmtproto.Block
		if block.Unmarshal(orEmpty(e.Block).Block) == nil {
			longest = slices.MaxFunc(append(block.Data.Txs, longest), func(a, b []byte) int { return len(a) - len(b) })
		}
	}
	f.Add(longest)
	f.Fuzz(func(t *testing.T, tx []byte) {
		s := newSpecimen(t)
		for _, chain := range s.truth.Chains {
			s.extend(chain, forgery{tx: append([]byte{}, tx...), response: tookEffect, events: []abci.Event{event("send_packet")}})
		}
		s.audit()
	})
}

func orEmpty[T any](p *T) (value T) {
	if p != nil {
		value = *p
	}
	return value
}
