package audit

import (
	"bytes"
	"slices"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func TestOnlyTheLongUnheardMayBePassedOverAndOnlyAThird(t *testing.T) {
	key := func(n byte) []byte { return bytes.Repeat([]byte{n}, 32) }
	setOf := func(keys ...byte) *verify.Set {
		var members []record.Validator
		for _, n := range keys {
			members = append(members, record.Validator{PubKey: key(n), Power: 1})
		}
		return must(verify.NewSet(members))
	}
	whole := setOf(1, 2, 3, 4, 5, 6)
	for name, c := range map[string]struct {
		second, judged *verify.Set // the set of L+2, and the one that is looked for
		heard          time.Duration
		allowed        bool
	}{
		"a third":                   {setOf(1, 2, 3, 4), setOf(1, 2, 3, 4), shedAfter, true},
		"one of them is back":       {setOf(1, 2, 3, 4), setOf(1, 2, 3, 4, 5), shedAfter, true},
		"half":                      {setOf(1, 2, 3), setOf(1, 2, 3), shedAfter, false},
		"one that was heard lately": {setOf(1, 2, 3, 4), setOf(1, 2, 3, 4), shedAfter - 1, false},
		"another, later":            {setOf(1, 2, 3, 4, 5), setOf(1, 2, 3, 4), shedAfter, false},
		"nobody at first":           {whole, setOf(1, 2, 3, 4, 5), shedAfter, false},
	} {
		beat := history.Message{Body: &history.Heartbeat{Validator: verify.AddressOf(key(6))}}
		blocks := []*history.Block{
			{Header: &cmttypes.Header{Height: 1}, Body: &history.Body{Txs: []history.Tx{{Messages: []history.Message{beat}}}}},
			{Header: &cmttypes.Header{Height: 2, Time: time.Time{}.Add(c.heard)}, Set: &verify.Set{}, NextSet: whole},
			{Header: &cmttypes.Header{Height: 3}, Set: whole, NextSet: c.second},
		}
		a := &auditor{Run: &history.Run{Manifest: &record.Manifest{}, Main: &history.Chain{First: 1, Blocks: blocks}}}
		leg := &history.Leg{ApprovedHeight: 1, Handoff: blocks[1], Versions: []history.Version{{Set: whole}}}
		require.Equal(t, c.allowed, a.findPassedOver(leg, c.judged, 0, 9) >= 0, name)
		blocks[0].Body = &history.Body{}
		require.Equal(t, c.allowed, a.findPassedOver(leg, c.judged, 0, 9) >= 0, "%s: silence counts from the plan's approval", name)
		a.Manifest.OnlyNotices = true
		require.Negative(t, a.findPassedOver(leg, c.judged, 0, 9), "%s: the default passes nobody over", name)
	}
}

func TestOnlyThoseInALongRunMayBePassedOver(t *testing.T) {
	var members []record.Validator
	for n := range byte(30) {
		members = append(members, record.Validator{PubKey: bytes.Repeat([]byte{n}, 32), Power: 1})
	}
	whole := must(verify.NewSet(members))
	for name, c := range map[string]struct {
		absent  []int
		allowed bool
	}{
		"five in a row":      {[]int{3, 4, 5, 6, 7}, true},
		"round the end":      {[]int{28, 29, 0, 1, 2}, true},
		"four in a row":      {[]int{3, 4, 5, 6}, false},
		"five, and one more": {[]int{3, 4, 5, 6, 7, 20}, false},
	} {
		var beats []history.Message
		var present []record.Validator
		for i, member := range whole.Members {
			if !slices.Contains(c.absent, i) {
				present = append(present, member)
				beats = append(beats, history.Message{Body: &history.Heartbeat{Validator: verify.AddressOf(member.PubKey), Height: 1}})
			}
		}
		blocks := []*history.Block{
			{Header: &cmttypes.Header{Height: 1}, Body: &history.Body{Arms: true, Txs: []history.Tx{{Messages: beats}}}},
			{Header: &cmttypes.Header{Height: 2, Time: time.Time{}.Add(shedAfter)}, Set: &verify.Set{}, NextSet: whole},
			{Header: &cmttypes.Header{Height: 3}, Set: whole, NextSet: must(verify.NewSet(present))},
		}
		a := &auditor{Run: &history.Run{Manifest: &record.Manifest{}, Main: &history.Chain{First: 1, Blocks: blocks}}}
		require.Equal(t, c.allowed, a.passedOver(&history.Leg{ApprovedHeight: 1, Handoff: blocks[1]}) != nil, name)
	}
}

func TestAnEarlySeatNeedsAHeartbeat(t *testing.T) {
	s := newSpecimen(t)
	for key, heard := range map[string]bool{string(s.handoff().NextSet.Members[0].PubKey): true, string(bytes.Repeat([]byte{7}, 32)): false} {
		a := newAuditor(s.truth, nil)
		old := s.main().Genesis
		seated := must(old.With([]record.Validator{{PubKey: []byte(key), Power: 1}}))
		require.Equal(t, heard, len(a.unheardAmong(seated, old, a.Legs[0].ApprovedHeight, s.handoff().Height)) == 0)
	}
}
