package history

import (
	"bytes"
	"slices"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func TestOnlyTheEarlySeatsThatThePromisesAllowAreNoHandoff(t *testing.T) {
	member := func(key byte, power int64) record.Validator {
		return record.Validator{PubKey: bytes.Repeat([]byte{key}, 32), Power: power}
	}
	setOf := func(members ...record.Validator) *verify.Set {
		set, err := verify.NewSet(members)
		require.NoError(t, err)
		return set
	}
	planned := setOf(member(1, 5), member(2, 5), member(3, 5), member(4, 5))
	three := []record.Validator{member(1, 1), member(2, 1), member(3, 1)}
	for name, c := range map[string]struct {
		oldPower int64
		seats    []record.Validator
		then     string
		allowed  bool
	}{
		"before the swap":          {300, three, "swap", true},
		"the swap is called off":   {300, three, "leave", true},
		"for two blocks":           {300, three, "stay", false},
		"over a hundredth":         {299, three, "swap", false},
		"four":                     {9000, append(slices.Clone(three), member(4, 1)), "swap", false},
		"with more power":          {9000, []record.Validator{member(1, 1), member(2, 2)}, "swap", false},
		"one that is not new, too": {9000, []record.Validator{member(1, 1), member(8, 1)}, "swap", false},
	} {
		old := setOf(member(9, c.oldPower))
		seated := setOf(append(slices.Clone(c.seats), old.Members...)...)
		blocks := []*Block{
			{Header: &cmttypes.Header{Height: 1}, Set: old, NextSet: seated},
			{Header: &cmttypes.Header{Height: 2}, Set: seated, NextSet: map[string]*verify.Set{"swap": planned, "leave": old, "stay": seated}[c.then]},
		}
		leg := &Leg{Leg: record.Leg{Source: record.SourceList}, Versions: []Version{{Set: planned}}}
		(&Run{Main: &Chain{Genesis: old, First: 1, Blocks: blocks}, Legs: []*Leg{leg}}).findHandoffs()
		// 1.5 then fails, since those are not the source's set.
		require.Equal(t, !c.allowed, leg.Handoff == blocks[0], name)
		require.Equal(t, c.allowed && c.then == "swap", leg.Handoff == blocks[1], name)
	}
}
