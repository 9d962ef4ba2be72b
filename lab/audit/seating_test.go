package audit

import (
	"bytes"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func TestALeaverKeepsWhatExceedsTheCapAndRegainsTheRestByAHeartbeat(t *testing.T) {
	for name, c := range map[string]struct {
		beyondTheCap      int64
		notice, heartbeat bool
		fails             string
	}{
		"as the rules have it":   {0, true, true, ""},
		"with no notice":         {0, false, true, "5.2"},
		"one unit too much":      {1, true, true, "5.2"},
		"back with no heartbeat": {0, true, false, "6.3"},
	} {
		s := newSpecimen(t)
		whole := shed(s, 0)
		leaver := whole.Members[0]
		leaver.Power -= whole.Total/3 + c.beyondTheCap
		require.Positive(t, leaver.Power)
		for _, set := range []*verify.Set{must(whole.With([]record.Validator{leaver})), whole} {
			handTo(s, set)
			s.truth = must(s.build())
		}
		send := func(height int64, leaving bool) {
			beat := history.Message{Body: &history.Heartbeat{Validator: verify.AddressOf(leaver.PubKey), Leaving: leaving}}
			s.main().Block(height).Body.Txs = []history.Tx{{Messages: []history.Message{beat}}}
		}
		if c.notice {
			send(s.main().Tip()-2, true)
		}
		if c.heartbeat {
			send(s.main().Tip()-1, false)
		}
		for id, check := range map[string]func(*auditor){"5.2": (*auditor).updatesKeepOrder, "6.3": (*auditor).shedStayOut} {
			a := newAuditor(s.truth, nil)
			a.check = &Check{}
			check(a)
			require.Equal(t, id == c.fails, a.check.Failures > 0, "%s: %s", name, id)
		}
	}
}

// Each of seven has a power of one, so the cap is two and a third.
func TestTheCapIsRoundedUpOnlyIfThoseWhoStayWouldHaveNoQuorum(t *testing.T) {
	var members []record.Validator
	for n := range byte(7) {
		members = append(members, record.Validator{PubKey: bytes.Repeat([]byte{n}, 32), Power: 1})
	}
	whole := must(verify.NewSet(members))
	for name, c := range map[string]struct {
		leavers, shed int
		allowed       bool
	}{
		"within the cap":                  {3, 2, true},
		"four of five would be a quorum":  {3, 3, false},
		"three of five would not":         {4, 3, true},
		"no need allows a whole one more": {4, 4, false},
	} {
		before := &history.Body{Txs: make([]history.Tx, 1)}
		for i, member := range whole.Members {
			address := verify.AddressOf(member.PubKey)
			before.Signers = append(before.Signers, history.Signer{Address: address})
			before.Txs[0].Messages = append(before.Txs[0].Messages, history.Message{Body: &history.Heartbeat{Validator: address, Leaving: i < c.leavers}})
		}
		blocks := []*history.Block{
			{Header: &cmttypes.Header{Height: 1}, Body: before},
			{Header: &cmttypes.Header{Height: 2}, Set: whole, NextSet: must(verify.NewSet(whole.Members[c.shed:]))},
		}
		a := &auditor{Run: &history.Run{Main: &history.Chain{First: 1, Blocks: blocks}}}
		require.Equal(t, c.allowed, a.shedInPart(nil, blocks[1], whole, nil), name)
	}
}

func TestWithNoShedAfterOnlyANoticeSheds(t *testing.T) {
	s := newSpecimen(t)
	whole := shed(s, 1)
	failures := func(onlyNotices bool) int {
		a := newAuditor(s.truth, nil)
		a.check, a.Manifest.OnlyNotices = &Check{}, onlyNotices
		a.onlyNoticesShed()
		return a.check.Failures
	}
	require.Zero(t, failures(false))
	require.Equal(t, 1, failures(true))

	leaver := verify.AddressOf(whole.Members[len(whole.Members)-1].PubKey)
	notice := history.Message{Body: &history.Heartbeat{Validator: leaver, Leaving: true}}
	s.main().Block(s.main().Tip() - 1).Body.Txs = []history.Tx{{Messages: []history.Message{notice}}}
	require.Zero(t, failures(true))
}

func TestALeaversPartDoesNotGrowWithoutAHeartbeat(t *testing.T) {
	s := newSpecimen(t)
	whole := shed(s, 0)
	leaver := whole.Members[0]
	leaver.Power -= whole.Total / 3
	for range 2 {
		handTo(s, must(whole.With([]record.Validator{leaver})))
		s.truth = must(s.build())
		leaver.Power++
	}
	notice := history.Message{Body: &history.Heartbeat{Validator: verify.AddressOf(leaver.PubKey), Leaving: true}}
	s.main().Block(s.main().Tip() - 2).Body.Txs = []history.Tx{{Messages: []history.Message{notice}}}
	a := newAuditor(s.truth, nil)
	a.check = &Check{}
	a.shedStayOut()
	require.EqualValues(t, 1, a.check.Failures)
}
