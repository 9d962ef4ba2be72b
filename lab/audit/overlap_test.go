package audit

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func TestAnOverlapKeepsItsBounds(t *testing.T) {
	member := func(name string, power int64) record.Validator {
		return record.Validator{PubKey: ed25519.GenPrivKeyFromSecret([]byte(name)).PubKey().Bytes(), Power: power}
	}
	setOf := func(members ...record.Validator) *verify.Set { return must(verify.NewSet(members)) }
	old, next, scaled := setOf(member("old", 5)), setOf(member("new", 1)), member("new", history.OverlapTotal)
	beside := setOf(scaled, member("old", 1))
	// Each has what L, and the five blocks after it, name for the next. The overlap lasts for two.
	for name, c := range map[string]struct {
		named  []*verify.Set
		honest bool
	}{
		"as it should be":   {[]*verify.Set{next, beside, beside, beside, next, next}, true},
		"from L+1":          {[]*verify.Set{beside, beside, beside, beside, next, next}, false},
		"a block too long":  {[]*verify.Set{next, beside, beside, beside, beside, next}, false},
		"a block too short": {[]*verify.Set{next, beside, beside, next, next, next}, false},
		"with a stranger":   {[]*verify.Set{next, beside, setOf(scaled, member("old", 1), member("stranger", 1)), beside, next, next}, false},
	} {
		blocks := []*history.Block{{Header: &cmttypes.Header{Height: 1}, Seated: old, Set: old, NextSeated: old, NextSet: old}}
		for i, named := range c.named {
			parent := blocks[i]
			blocks = append(blocks, &history.Block{
				Header: &cmttypes.Header{Height: parent.Height + 1, Time: parent.Time.Add(time.Second)},
				Seated: parent.NextSeated, Set: parent.NextSet, NextSeated: named, NextSet: next,
			})
		}
		a := &auditor{check: &Check{}, Run: &history.Run{Main: &history.Chain{First: 1, Blocks: blocks}, Legs: []*history.Leg{{Handoff: blocks[1]}}}}
		a.Manifest = &record.Manifest{Overlap: 2 * time.Second}
		a.overlapsKeepTheirBounds()
		require.Equal(t, c.honest, a.check.Failures == 0, name)
	}
}
