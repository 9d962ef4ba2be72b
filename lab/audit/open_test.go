package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

var openDoctorings = []doctoring{
	{"evidence committed twice", "6.1", "already committed", nil, func(s *specimen) {
		s.extend(s.main(), forgery{evidence: []cmttypes.Evidence{doubleVote(s), doubleVote(s)}})
	}},
	{"evidence that nobody signed", "6.1", "no validator of that height signed", nil, func(s *specimen) {
		evidence := doubleVote(s)
		evidence.VoteB.Signature[0]++
		s.extend(s.main(), forgery{evidence: []cmttypes.Evidence{evidence}})
	}},
	{"evidence with another power", "6.1", "misstates the voting power", nil, func(s *specimen) {
		evidence := doubleVote(s)
		evidence.ValidatorPower++
		s.extend(s.main(), forgery{evidence: []cmttypes.Evidence{evidence}})
	}},
	{"evidence with another date", "6.1", "height and time", nil, func(s *specimen) {
		evidence := doubleVote(s)
		evidence.Timestamp = evidence.Timestamp.Add(1)
		s.extend(s.main(), forgery{evidence: []cmttypes.Evidence{evidence}})
	}},
	{"an attack that the true header is evidence of", "6.1", "shows no conflict", nil, func(s *specimen) {
		s.extend(s.main(), forgery{evidence: []cmttypes.Evidence{attackWith(s, s.trueHeader(5))}})
	}},
	{"an attack by a third, and no more", "6.1", "could fool no light client", nil, func(s *specimen) {
		s.extend(s.main(), forgery{evidence: []cmttypes.Evidence{attackWith(s, s.rival(5, s.main().Genesis.Members[:1]))}})
	}},
	{"a proposer from the old set", "6.1", "proposer outside its set", nil, func(s *specimen) {
		s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.ProposerAddress = s.handoff().ProposerAddress }})
	}},
	{"a false signature beside a quorum", "6.1", "false signature", nil, func(s *specimen) {
		s.extend(s.main(), forgery{recommit: func(c *cmttypes.Commit) { c.Signatures[len(c.Signatures)-1].Signature[0]++ }})
	}},
	{"a last commit of one", "6.1", "lacks a commit for its parent", []string{"1.2", "1.9"}, func(s *specimen) {
		s.extend(s.main(), forgery{recommit: func(c *cmttypes.Commit) { c.Signatures = c.Signatures[:1] }})
	}},
	{"a date of the proposer's choosing", "6.1", "not by its last commit", nil, func(s *specimen) {
		parent := lastWhole(s.main())
		s.extend(s.main(), forgery{recommit: func(c *cmttypes.Commit) { *c = *s.trueHeader(parent.Height).Commit }})
	}},
	{"a node that no longer validates, left behind", "6.1", "old0 was left behind", nil, func(s *specimen) { leaveBehind(s, "old0") }},
	{"a node that never got as far as answering", "6.1", "old0 was left behind: it ended silent", nil, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Status != nil && e.Node == "old0" })
		s.add(record.Entry{At: s.truth.End().Add(-2 * time.Minute), Node: "old0", Usage: &record.Usage{Uptime: time.Second}})
	}},
	{"the launch set, after the hub had moved on", "6.2", "though it had decided on", nil, approveAgainAtTheEnd},
	{"no proof of the hub's queue", "6.2", "lacks a proof of the updates that the hub had queued", nil, func(s *specimen) {
		s.drop(func(e record.Entry) bool {
			return e.Query != nil && string(e.Query.Data) == history.QueueKey(s.truth.Legs[0].ConsumerID).Key
		})
	}},
	{"shed, and seated again unheard", "6.3", "with no heartbeat in between", nil, func(s *specimen) {
		handTo(s, shed(s, 1))
	}},
	{"a refused payment made", "6.5", "sent once and refused with code 32", []string{"1.11"}, refusePayment},
	{"a payment made that found no room", "6.5", "refused for want of room", nil, func(s *specimen) {
		payment, sent := s.payment()
		sent.Tx = &record.Tx{Bytes: sent.Tx.Bytes, Due: sent.Tx.Due, Fixed: true}
		s.drop(func(e record.Entry) bool { return e.Attempt != nil && e.Attempt.Tx == payment.Hashes[0] })
		refusal := record.Attempt{Tx: payment.Hashes[0], Sent: payment.Due, Deferred: true, Log: "catching up, or cut off, so this node has not kept the transaction: the mempool has no room"}
		s.add(record.Entry{At: payment.Due, Chain: payment.Chain.ID, Node: "new0", Attempt: &refusal})
	}},
	{"a fixed wallet's reply unrecorded", "6.5", "lacks the reply", nil, func(s *specimen) {
		payment, sent := s.payment()
		sent.Tx = &record.Tx{Bytes: sent.Tx.Bytes, Due: sent.Tx.Due, Fixed: true}
		s.drop(func(e record.Entry) bool { return e.Attempt != nil && e.Attempt.Tx == payment.Hashes[0] })
	}},
	{"a fixed wallet that sends again", "6.5", "2 times", nil, func(s *specimen) {
		sendFixed(s, record.Attempt{Reply: record.NoReply}, record.Attempt{Reply: record.NoReply})
	}},
	{"a yes that vanished", "6.6", "accepted by new0", nil, func(s *specimen) { sendFixed(s, record.Attempt{Reply: record.Accepted}) }},
	{"a long wait under attack", "6.7", "check 4.1 did not hold", []string{"4.1"}, func(s *specimen) {
		s.inject("attack", []string{"stranger0"}, s.handoff().Seen, 0)
		wait(s, 61*time.Second)
	}},
	{"a block discarded too soon", "6.8", "new0 no longer serves block", nil, func(s *specimen) {
		kept := s.truth.MustKeep("new0", s.truth.End())
		s.add(record.Entry{At: s.truth.End().Add(time.Millisecond), Node: "new0", Unserved: &record.Unserved{Route: "block", Height: kept[0], Error: "pruned"}})
	}},
	{"an archive node that pruned", "6.8", "old0 no longer serves block", nil, func(s *specimen) { s.manifest.KeepBlocks = 0; discardFirstBlock(s) }},
	{"an archive node that pruned, and left", "6.8", "old0 last said that its blocks begin at", nil, func(s *specimen) {
		s.manifest.KeepBlocks = 0
		s.inject("leave", []string{"old0"}, s.truth.End().Add(-time.Millisecond), 0)
		s.drop(func(e record.Entry) bool { return e.Unserved != nil && e.Node == "old0" })
	}},
	{"nobody asked for a kept block", "6.8", "the oldest that it must keep", nil, func(s *specimen) {
		s.manifest.KeepBlocks = 0
		s.drop(func(e record.Entry) bool { return e.Unserved != nil && e.Unserved.Route == "block" })
	}},
}

// doubleVote is sound evidence, against a validator that was told to equivocate.
func doubleVote(s *specimen) *cmttypes.DuplicateVoteEvidence {
	block := s.main().Block(5)
	s.inject("equivocate", s.nodesOf(block.Set)[:1], s.truth.End(), 0)
	vote := func(id cmttypes.BlockID) *cmttypes.Vote {
		return s.vote(s.main(), block.Set.Members[0], &cmttypes.Vote{Type: cmtproto.PrevoteType, Height: 5, Round: 7, BlockID: id, Timestamp: block.Time})
	}
	return &cmttypes.DuplicateVoteEvidence{
		VoteA: vote(cmttypes.BlockID{}), VoteB: vote(blockID(otherHash)),
		TotalVotingPower: block.Set.Total, ValidatorPower: block.Set.Members[0].Power, Timestamp: block.Time,
	}
}

func attackWith(s *specimen, conflicting *cmttypes.SignedHeader) *cmttypes.LightClientAttackEvidence {
	common := s.main().Block(conflicting.Height - 1)
	var members []*cmttypes.Validator
	for _, member := range common.Set.Members {
		members = append(members, cmttypes.NewValidator(ed25519.PubKey(member.PubKey), member.Power))
	}
	return &cmttypes.LightClientAttackEvidence{
		ConflictingBlock: &cmttypes.LightBlock{SignedHeader: conflicting, ValidatorSet: cmttypes.NewValidatorSet(members)},
		CommonHeight:     common.Height, TotalVotingPower: common.Set.Total, Timestamp: common.Time,
	}
}

// leaveBehind has a node that started long ago stay at height 2.
func leaveBehind(s *specimen, node string) {
	s.drop(func(e record.Entry) bool { return e.Status != nil && e.Node == node })
	for _, at := range []time.Time{s.truth.End().Add(-2 * time.Minute), s.truth.End()} {
		s.add(record.Entry{At: at, Node: node, Status: &record.Status{Height: 2, AppHash: s.main().RootAfter(2)}})
	}
}

// approveAgainAtTheEnd dates the plan's last approval after updates that came later than L.
func approveAgainAtTheEnd(s *specimen) {
	s.add(record.Entry{Mark: &record.Mark{Kind: record.PlanRenewed, Height: s.main().TipAt(s.truth.End())}})
}

// shed approves a second plan at the tip, and leaves out the smallest validators. It returns the whole set.
func shed(s *specimen, smallest int) *verify.Set {
	last := lastWhole(s.main())
	s.manifest.Route = append(s.manifest.Route, record.Leg{Source: record.SourceList, List: s.main().Genesis.Members})
	s.add(record.Entry{Mark: &record.Mark{Kind: record.PlanApproved, Height: last.Height}})
	handTo(s, must(verify.NewSet(last.NextSet.Members[:len(last.NextSet.Members)-smallest])))
	s.truth = must(s.build())
	return last.NextSet
}

// answer changes the one reply that a saved payment got.
func answer(s *specimen, reply record.Attempt) {
	payment, _ := s.payment()
	s.drop(func(e record.Entry) bool { return e.Attempt != nil && e.Attempt.Tx == payment.Hashes[0] })
	reply.Tx, reply.Sent = payment.Hashes[0], payment.Due
	s.add(record.Entry{At: payment.Due, Node: "new0", Attempt: &reply})
}

func refusePayment(s *specimen) { answer(s, record.Attempt{Reply: record.RefusedFinal, Code: 32}) }

// sendFixed has a fixed wallet send a payment at L, which no block has.
func sendFixed(s *specimen, replies ...record.Attempt) {
	tx, at := []byte("fixed"), s.handoff().Seen
	s.add(record.Entry{At: at, Tx: &record.Tx{Bytes: tx, Due: at, Fixed: true}})
	for _, reply := range replies {
		reply.Tx, reply.Sent = record.HashOf(tx), at
		s.add(record.Entry{At: at, Node: "new0", Attempt: &reply})
	}
}

func discardFirstBlock(s *specimen) {
	s.add(record.Entry{At: s.truth.End().Add(time.Millisecond), Node: "old0", Unserved: &record.Unserved{Route: "block", Height: 1, Error: "pruned"}})
}

func (s *specimen) failsSaying(check, saying string) bool {
	return slices.ContainsFunc(s.audit().Violations(), func(v Violation) bool { return v.Check == check && strings.Contains(v.Evidence, saying) })
}

func TestTheCapBoundsSheddingAndNotWhatTheShedAreThenGiven(t *testing.T) {
	s := newSpecimen(t)
	shed(s, 2)
	require.True(t, s.fails("5.2"), "two of the four are over a third")

	s = newSpecimen(t)
	whole := shed(s, 1)
	require.Empty(t, s.audit().Violations())

	// The hub then changes one validator's power, and gives the one that is out as much as all had.
	a := newAuditor(s.truth, nil)
	leg, tip := a.Legs[0], a.Main.Block(a.Main.Tip())
	seatedChange := record.Validator{PubKey: whole.Members[0].PubKey, Power: whole.Members[0].Power + 1}
	next := &history.Block{Header: &cmttypes.Header{Height: tip.Height + 1}, Set: tip.NextSet, NextSet: must(tip.NextSet.With([]record.Validator{seatedChange}))}
	for name, c := range map[string]struct {
		key     []byte
		allowed bool
	}{
		"the one that was shed":     {whole.Members[3].PubKey, true},
		"one that was never seated": {s.main().Genesis.Members[0].PubKey, false},
	} {
		grown := must(whole.With([]record.Validator{seatedChange, {PubKey: c.key, Power: whole.Total}}))
		leg.Versions = append(leg.Versions, history.Version{Set: grown, Arrived: next.Height})
		require.Equal(t, c.allowed, a.findShed(leg, next, len(leg.Versions)-1) >= 0, name)
	}
}

func TestABlockIsDatedAsCometBFTWouldHaveIt(t *testing.T) {
	// The smallest validator votes nil, first. The largest votes next, and the other two after it.
	for late, valid := range map[time.Duration]bool{0: false, time.Second: true, 2 * time.Second: true, 3 * time.Second: false} {
		s := newSpecimen(t)
		parent := lastWhole(s.main())
		began, members := parent.Time.Add(time.Second), parent.Set.Members
		s.extend(s.main(), forgery{edit: func(h *cmttypes.Header) { h.Time = began.Add(late) }, recommit: func(c *cmttypes.Commit) {
			for i, member := range members {
				vote := &cmttypes.Vote{Type: cmtproto.PrecommitType, Height: c.Height, Round: c.Round, Timestamp: began}
				if i < len(members)-1 {
					vote.BlockID, vote.Timestamp = c.BlockID, began.Add(time.Duration(i+1)*time.Second)
				}
				c.Signatures[i] = s.vote(s.main(), member, vote).CommitSig()
			}
		}})
		require.Equal(t, valid, !s.fails("6.1"), late)
	}
}

func TestSoundEvidencePasses(t *testing.T) {
	s := newSpecimen(t)
	s.extend(s.main(), forgery{evidence: []cmttypes.Evidence{doubleVote(s), attackWith(s, s.rival(5, s.main().Genesis.Members[:2]))}})
	require.Empty(t, s.audit().Violations())
}

func TestWhatExcusesANodeThatIsLeftBehind(t *testing.T) {
	for name, c := range map[string]struct {
		verb, on string
		length   time.Duration
		excused  bool
	}{
		"it is down":                 {"crash", "old0", 0, true},
		"it has only just come back": {"crash", "old0", 110 * time.Second, true},
		"it came back long ago":      {"crash", "old0", time.Second, false},
		"it is slowed":               {"slow", "old0", 0, false},
		"another is slowed":          {"slow", "old1", 0, false},
		"its only sentry is down":    {"kill", "sentry0", 0, true},
		"it was delegated to":        {"delegate", "old0", 110 * time.Second, false},
		"it was attacked":            {"attack", "old0", 110 * time.Second, false},
	} {
		s := newSpecimen(t)
		s.manifest.Nodes = append(s.manifest.Nodes, record.Node{Name: "sentry0", Chain: s.main().ID, SentryOf: "old0"})
		leaveBehind(s, "old0")
		s.inject(c.verb, []string{c.on}, s.truth.End().Add(-2*time.Minute), c.length)
		require.Equal(t, c.excused, !s.fails("6.1"), name)
	}
}

func TestTheDrainWaitsForANodeThatHasOnlyJustStopped(t *testing.T) {
	s := newSpecimen(t)
	s.drop(func(e record.Entry) bool {
		return e.Status != nil && e.Node == "old0" && s.truth.End().Sub(e.At) < 12*time.Second
	})
	require.NotEmpty(t, Outstanding(must(s.build())))
}

func TestWhatAFixedWalletLosesIsNotHeldAgainstOrdinaryChecks(t *testing.T) {
	for _, reply := range []record.Attempt{{Reply: record.NoReply}, {Reply: record.Refused}, {Reply: record.RefusedFinal, Code: 32}} {
		s := newSpecimen(t)
		sendFixed(s, reply)
		require.Empty(t, s.audit().Violations())
		require.Empty(t, Outstanding(must(s.build())))
	}
}

func TestAnErrorAllowsEitherResult(t *testing.T) {
	for _, reply := range []record.Reply{record.NoReply, record.Refused} {
		s := newSpecimen(t)
		answer(s, record.Attempt{Reply: reply})
		require.Empty(t, s.audit().Violations())
	}
}

func TestOnlyAStockNodesOwnYesPromisesNothing(t *testing.T) {
	for stock, excused := range map[string]bool{"new0": true, "old0": false} {
		s := newSpecimen(t)
		sendFixed(s, record.Attempt{Reply: record.Accepted})
		s.manifest.Nodes[slices.IndexFunc(s.manifest.Nodes, func(node record.Node) bool { return node.Name == stock })].Stock = true
		require.Equal(t, excused, !s.fails("6.6"), stock)
	}
}

func TestWhatExcusesAYesThatVanished(t *testing.T) {
	for name, c := range map[string]struct {
		verb    string
		nodes   int // the smallest
		after   time.Duration
		excused bool
	}{
		"a third of the power is wiped": {"wipe", 3, time.Second, true},
		"less is":                       {"wipe", 1, time.Second, false},
		"it was wiped before":           {"wipe", 3, -5 * time.Second, false},
		"it is wiped over a minute on":  {"wipe", 3, 61 * time.Second, false},
		"all are killed":                {"kill", 4, time.Second, false},
	} {
		s := newSpecimen(t)
		sendFixed(s, record.Attempt{Reply: record.Accepted})
		smallestFirst := s.nodesOf(s.handoff().NextSet)
		slices.Reverse(smallestFirst)
		s.inject(c.verb, smallestFirst[:c.nodes], s.handoff().Seen.Add(c.after), time.Millisecond)
		require.Equal(t, c.excused, !s.fails("6.6"), name)
	}
	for name, c := range map[string]struct {
		verb    string
		nodes   []string
		excused bool
	}{
		"its standard node is killed for good":   {"kill", []string{"new0"}, false},
		"that and another are":                   {"kill", []string{"new0", "old0"}, false},
		"two others are":                         {"kill", []string{"old0", "old1"}, false},
		"it and another are stopped, and go too": {"leave", []string{"new0", "old0"}, false},
	} {
		s := newSpecimen(t)
		sendFixed(s, record.Attempt{Reply: record.Accepted})
		s.manifest.Receipts = true
		for i := range s.manifest.Nodes {
			s.manifest.Nodes[i].Fast = false
		}
		s.inject(c.verb, c.nodes, s.handoff().Seen.Add(time.Second), 0)
		require.Equal(t, c.excused, !s.fails("6.6"), name)
	}
}

func TestAnAttackExcusesNothing(t *testing.T) {
	s := newSpecimen(t)
	second := stallUnderLoad(s, s.handoff().Height+15, 30*time.Second)
	s.inject("attack", s.nodesOf(s.handoff().NextSet), second.Add(time.Millisecond), 29*time.Second)
	stallUnderLoad(s, s.handoff().Height+1, 30*time.Second)
	require.True(t, s.fails("4.3"), "it has no window of its own")

	s = newSpecimen(t)
	s.inject("attack", []string{"stranger0"}, s.handoff().Seen, s.truth.End().Sub(s.handoff().Seen)-time.Millisecond)
	run := must(s.build())
	require.Equal(t, s.truth.Link(s.link()).DrainStart(), run.Link(run.Linked()[0]).DrainStart(), "nor does it put off the drain")
	require.Empty(t, s.audit().Violations())
}

func TestOnlyALostDiskExcusesLostHistory(t *testing.T) {
	for name, c := range map[string]struct {
		verb, flipped string
		excused       bool
	}{
		"wiped":                   {"wipe", "", true},
		"its block store damaged": {"corrupt", "blockstore.db/000001.log", true},
		"only its index damaged":  {"corrupt", "index.db/000001.log", false},
		"killed":                  {"kill", "", false},
		"cut off":                 {"partition", "", false},
	} {
		s := newSpecimen(t)
		s.manifest.KeepBlocks = 0
		discardFirstBlock(s)
		s.drop(func(e record.Entry) bool { return e.Node == "old0" && e.Unserved != nil && e.Unserved.Height > 1 })
		s.inject(c.verb, []string{"old0"}, s.truth.End().Add(-5*time.Second), time.Second)
		if c.flipped != "" {
			s.entries[len(s.entries)-1].Fault.Flipped = map[string][]string{"old0": {c.flipped}}
		}
		require.Equal(t, c.excused, !s.failsSaying("6.8", "old0 no longer serves"), name)
	}
}

func TestALongEpochLengthensTheDrain(t *testing.T) {
	require.Equal(t, 2*time.Minute, history.Drain(5*time.Second))
	require.Equal(t, 12*time.Minute, history.Drain(10*time.Minute))

	s := newSpecimen(t)
	s.manifest.HubEpoch = 10 * time.Minute
	require.True(t, s.failsSaying("5.3", "block 600, which ends the epoch"), "the hub's validators changed, and no epoch passed that on")
	require.NotEmpty(t, Outstanding(must(s.build())))
}
