package audit

import (
	"bytes"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

var otherHash = bytes.Repeat([]byte{7}, 32)

var finalityDoctorings = []doctoring{
	{"saved in a block that lacks it", "1.1", "no verified block there has it", nil, func(s *specimen) {
		payment, _ := s.payment()
		s.add(record.Entry{Saved: &record.Saved{Tx: payment.Hashes[0], Height: payment.Height - 1}})
	}},
	{"saved with another result", "1.1", "reported with code 5", nil, func(s *specimen) {
		payment, _ := s.payment()
		s.add(record.Entry{Saved: &record.Saved{Tx: payment.Hashes[0], Height: payment.Height, Code: 5}})
	}},
	{"exactly two-thirds", "1.2", "in valid signatures", nil, func(s *specimen) {
		block := s.main().Block(5) // three validators of equal power
		s.serve("old0", s.sign(s.main(), *block.Header, block.Set.Members[:2]))
	}},
	{"a signer counted twice", "1.2", "in valid signatures", nil, func(s *specimen) {
		block := s.main().Block(5)
		s.serve("old0", s.sign(s.main(), *block.Header, slices.Repeat(block.Set.Members[:2], 2)))
	}},
	{"signatures from another round", "1.2", "with 0 of", nil, func(s *specimen) {
		signed := s.trueHeader(5)
		signed.Commit.Round++
		s.serve("old0", signed)
	}},
	{"a fork", "1.3", "height 5 has two quorum-signed blocks", []string{"1.4"}, func(s *specimen) {
		s.serve("old0", s.rival(5, s.main().Genesis.Members))
	}},
	{"a fork that only a liar served", "1.3", "signed by a quorum of the old set", nil, func(s *specimen) {
		s.inject("lie", []string{"old0"}, s.truth.End(), 0)
		s.serve("old0", s.rival(s.handoff().Height+1, s.handoff().Set.Members))
	}},
	{"a missing block", "1.4", "lacks larkspur-1 block 2", anything, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Chain == s.main().ID && e.Block != nil && heightOf(e) == 2 })
	}},
	{"a missing height", "1.4", "verified blocks end at 1", anything, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Chain == s.main().ID && heightOf(e) == 2 })
	}},
	{"results that the next header does not cover", "1.4", "with the results that the next header commits to", anything, func(s *specimen) {
		payment, _ := s.payment()
		s.editResults(s.main(), payment.Height, func(results *abci.ResponseFinalizeBlock) { results.TxResults[0].Code++ })
	}},
	{"a transaction slipped into a block", "1.4", "does not match its header", nil, func(s *specimen) {
		block, results := s.block(s.main(), 5)
		block.Data.Txs = append(block.Data.Txs, []byte("extra"))
		s.add(record.Entry{Node: "old0", Block: &record.Block{Block: must(block.Marshal()), Results: must(results.Marshal())}})
	}},
	{"another parent", "1.4", "does not name its parent", nil, func(s *specimen) {
		s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.LastBlockID = blockID(otherHash) }})
	}},
	{"time running backwards", "1.4", "no later than its parent", nil, func(s *specimen) {
		s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.Time = s.handoff().Time }})
	}},
	{"another chain id", "1.4", "names the chain", nil, func(s *specimen) {
		s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.ChainID = "larkspur-2" }})
	}},
	{"a set that the parent did not name", "1.5", "names another set", nil, func(s *specimen) {
		s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.ValidatorsHash = otherHash }})
	}},
	{"one power off at L", "1.5", "never committed", []string{"5.2"}, func(s *specimen) {
		list := slices.Clone(s.handoff().NextSet.Members)
		list[0].Power++
		s.manifest.Route[0] = record.Leg{Source: record.SourceList, List: list}
	}},
	{"the set of another consumer than the plan's", "1.5", "no proof of the launch", []string{"5.2"}, func(s *specimen) {
		s.manifest.Route[0].ConsumerID = "7"
	}},
	{"the old set heeded above L", "1.6", "took the old set's word", []string{"1.2", "1.3", "1.4", "4.5"}, func(s *specimen) {
		s.serve("old0", s.rival(s.handoff().Height+1, s.handoff().Set.Members))
	}},
	{"a new set with no plan", "1.6", "before any handoff", nil, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Mark != nil && e.Mark.Kind == record.PlanApproved })
	}},
	{"never happened", "1.7", "denies", nil, func(s *specimen) {
		payment, _ := s.payment()
		s.add(record.Entry{Node: "new0", Lookup: &record.Lookup{Tx: payment.Hashes[0], Error: "not found; earlier ones are pruned", Earliest: payment.Height, Latest: s.main().Tip()}})
	}},
	{"never happened, from a node that joined later", "1.7", "denies", nil, func(s *specimen) {
		payment, _ := s.payment()
		s.add(record.Entry{Node: "new0", Lookup: &record.Lookup{Tx: payment.Hashes[0], Error: "not found", Earliest: payment.Height + 1, Latest: s.main().Tip()}})
	}},
	{"answering from an old disk", "1.7", "as the newest state", []string{"1.9"}, func(s *specimen) {
		query := must(record.NewQuery("/store/bank/key", nil, abci.ResponseQuery{Height: 30}))
		query.Latest = true
		s.add(record.Entry{Node: "new0", Query: query})
	}},
	{"moved to another height", "1.7", "it was saved at", nil, func(s *specimen) {
		payment, _ := s.payment()
		s.add(record.Entry{Node: "new0", Lookup: &record.Lookup{Tx: payment.Hashes[0], Height: payment.Height + 1}})
	}},
	{"ready on an old disk", "1.7", "having once been at", nil, func(s *specimen) {
		s.add(record.Entry{Node: "new0", Status: &record.Status{Stage: record.StageReady, Height: 30, AppHash: s.main().RootAfter(30)}})
	}},
	{"a payment made twice", "1.8", "took effect at heights", nil, func(s *specimen) {
		_, sent := s.payment()
		s.extend(s.main(), forgery{tx: sent.Tx.Bytes})
	}},
	{"a payment signed again, and made twice", "1.8", "took effect at heights", nil, func(s *specimen) {
		payment, _ := s.payment()
		s.add(record.Entry{Tx: &record.Tx{Bytes: []byte("again"), Replaces: payment.Hashes[0]}})
		s.extend(s.main(), forgery{tx: []byte("again")})
	}},
	{"another state root", "1.9", "block 9: the replay gives state root", nil, func(s *specimen) {
		s.misplay = func(height int64, results *abci.ResponseFinalizeBlock) {
			if height == 9 {
				results.AppHash = otherHash
			}
		}
	}},
	{"other results", "1.9", "other results", nil, func(s *specimen) {
		s.misplay = func(_ int64, results *abci.ResponseFinalizeBlock) { results.TxResults = nil }
	}},
	{"other events", "1.9", "other events", nil, func(s *specimen) {
		s.misplay = func(_ int64, results *abci.ResponseFinalizeBlock) { results.Events = nil }
	}},
	{"another balance", "1.9", "otherwise than the replay", nil, func(s *specimen) {
		answer := s.main().LastProven(history.SupplyKey(s.main().Denom))
		unproven := abci.ResponseQuery{Height: answer.Response.Height, Value: []byte("1")}
		s.add(record.Entry{Node: "new0", Query: must(record.NewQuery(answer.Path, answer.Data, unproven))})
	}},
	{"no genesis", "1.9", "lacks the genesis", nil, func(s *specimen) { s.genesis = nil }},
	{"two prevotes", "1.10", "two different prevotes", nil, prevoteTwice},
	{"no votes", "1.10", "lacks any vote", nil, func(s *specimen) { s.drop(func(e record.Entry) bool { return e.Vote != nil }) }},
	{"one validator unheard", "1.10", "lacks any vote of", nil, func(s *specimen) {
		unheard := verify.AddressOf(s.main().Genesis.Members[0].PubKey)
		s.drop(func(e record.Entry) bool { return e.Vote != nil && bytes.Contains(e.Vote.Vote, unheard[:]) })
	}},
	{"a refused payment made", "1.11", "refused as final", []string{"6.5"}, func(s *specimen) {
		refusePayment(s)
	}},
}

func prevoteTwice(s *specimen) {
	for _, id := range []cmttypes.BlockID{{}, blockID(otherHash)} {
		vote := s.vote(s.main(), s.main().Genesis.Members[0], &cmttypes.Vote{Type: cmtproto.PrevoteType, Height: 5, Round: 7, BlockID: id})
		s.add(record.Entry{Vote: must(record.NewVote(vote))})
	}
}

func TestOnlyANodeToldToMisbehaveIsExcused(t *testing.T) {
	for verb, excused := range map[string]bool{"equivocate": true, "lie": true, "wipe": false, "rollback": false, "corrupt": false} {
		s := newSpecimen(t)
		prevoteTwice(s)
		s.inject(verb, s.nodesOf(s.main().Genesis)[:1], s.truth.End(), 0)
		require.Equal(t, excused, s.audit().Passed(), verb)
	}
}

func TestANodeMayHavePrunedATransaction(t *testing.T) {
	s := newSpecimen(t)
	payment, _ := s.payment()
	s.add(record.Entry{Node: "new0", Lookup: &record.Lookup{Tx: payment.Hashes[0], Error: "not found; earlier ones are pruned", Earliest: payment.Height + 1, Latest: s.main().Tip()}})
	require.Empty(t, s.audit().Violations())
}

// The survey asks each node for old blocks and their results. What it gets must be the chain's.
func TestAnHonestNodesOwnResultsAreHeldAgainstTheChain(t *testing.T) {
	for name, edit := range map[string]func(*abci.ResponseFinalizeBlock){
		"a payment that succeeded is said to have failed": func(r *abci.ResponseFinalizeBlock) { r.TxResults[0].Code = 5 },
		"the events are gone":                             func(r *abci.ResponseFinalizeBlock) { r.TxResults[0].Events = nil },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			payment, _ := s.payment()
			height := payment.Height
			for _, p := range s.truth.Payments { // the newest, which no node may have pruned
				if p.Chain == s.main() && p.Code == 0 {
					height = max(height, p.Height)
				}
			}
			block, results := s.block(s.main(), height)
			serve := func() {
				s.add(record.Entry{Node: "new3", Block: &record.Block{Block: must(block.Marshal()), Results: must(results.Marshal())}})
			}
			serve()
			require.Empty(t, s.audit().Violations(), "the true results pass")
			edit(results)
			serve()
			require.False(t, s.audit().Passed(), "new3 served false results for block %d, and the audit passed", height)
		})
	}
}

// This is what a set does when it decides a block, forgets that, and decides another: no key signs twice in a round.
func TestAQuorumOfPrecommitsForAnotherBlockIsAFork(t *testing.T) {
	for name, c := range map[string]struct {
		signers int
		fork    bool
	}{"two of three, as a control": {2, false}, "all three": {3, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			block := s.main().Block(5)
			for _, member := range block.Set.Members[:c.signers] {
				vote := &cmttypes.Vote{Type: cmtproto.PrecommitType, Height: 5, Round: 7, BlockID: blockID(otherHash), Timestamp: block.Time}
				s.add(record.Entry{Vote: must(record.NewVote(s.vote(s.main(), member, vote)))})
			}
			require.Equal(t, c.fork, s.fails("1.3"), "whether 1.3 fails")
		})
	}
}

// The old set's nodes went on as if there had been no handoff, and nobody fetched their header.
func TestTheOldSetsPrecommitsAboveLAreAFork(t *testing.T) {
	for signers, fork := range map[int]bool{2: false, 3: true} {
		s := newSpecimen(t)
		last := s.handoff()
		for _, member := range last.Set.Members[:signers] {
			vote := &cmttypes.Vote{Type: cmtproto.PrecommitType, Height: last.Height + 1, BlockID: blockID(otherHash), Timestamp: last.Time}
			s.add(record.Entry{Vote: must(record.NewVote(s.vote(s.main(), member, vote)))})
		}
		require.Equal(t, fork, s.fails("1.3"), "%d of three", signers)
	}
}
