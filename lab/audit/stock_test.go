package audit

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

// runStock makes stock nodes of those that are named, or else of all.
func runStock(s *specimen, names ...string) {
	stock := func(name string) bool { return len(names) == 0 || slices.Contains(names, name) }
	for i, node := range s.manifest.Nodes {
		s.manifest.Nodes[i].Stock = node.Chain == s.main().ID && stock(node.Name)
	}
	var statuses []record.Entry
	s.drop(func(e record.Entry) bool {
		if e.Status == nil || !stock(e.Node) {
			return false
		}
		e.Status = &record.Status{Height: e.Status.Height, AppHash: e.Status.AppHash, Earliest: e.Status.Earliest}
		statuses = append(statuses, e)
		return true
	})
	for _, e := range statuses {
		s.add(e)
	}
}

// The four promises hold on any node. Whoever lengthens this list weakens the audit.
func TestOnlyTheChecksOfABroadcastsCodeDoNotApplyToStockNodes(t *testing.T) {
	require.Equal(t, []string{"6.5", "6.6"}, slices.Sorted(maps.Keys(onlyOurNodes)))
	skipped := func(s *specimen) (ids []string) {
		for _, group := range s.audit().Groups {
			for _, check := range group.Checks {
				if check.Skipped {
					ids = append(ids, check.ID)
				}
			}
		}
		return ids
	}
	ours, mixed, stock := newSpecimen(t), newSpecimen(t), newSpecimen(t)
	runStock(mixed, "old0", "new0")
	runStock(stock)
	require.Equal(t, skipped(ours), skipped(mixed))
	require.ElementsMatch(t, append(skipped(ours), "6.5", "6.6"), skipped(stock))
	require.Empty(t, stock.audit().Violations())
}

func TestOnlyAStockNodesOwnCodeIsNotFinal(t *testing.T) {
	for stock, excused := range map[string]bool{"new0": true, "old0": false} {
		s := newSpecimen(t)
		refusePayment(s)
		runStock(s, stock)
		require.Equal(t, excused, !s.fails("6.5"), stock)
	}
}

func TestAStockNodeMayDenyOnlyWhatIsBelowItsOldestBlock(t *testing.T) {
	for name, c := range map[string]struct {
		stock   string
		above   int64
		excused bool
	}{
		"it lacks the block": {"new0", 1, true},
		"it has the block":   {"new0", 0, false},
		"it is one of ours":  {"old0", 1, false},
	} {
		s := newSpecimen(t)
		runStock(s, c.stock)
		payment, _ := s.payment()
		s.add(record.Entry{Node: "new0", Lookup: &record.Lookup{Tx: payment.Hashes[0], Error: "not found", Earliest: payment.Height + c.above, Latest: s.main().Tip()}})
		require.Equal(t, c.excused, !s.fails("1.7"), name)
	}
}

func TestAStockNodeMustKeepWhatItWasAskedToKeep(t *testing.T) {
	for name, discard := range map[string]func(*specimen){
		"it refuses a block": func(s *specimen) {
			kept := s.truth.MustKeep("new0", s.truth.End())
			s.add(record.Entry{Node: "new0", Unserved: &record.Unserved{Route: "block", Height: kept[0], Error: "pruned"}})
		},
		"its status says that it has pruned": func(s *specimen) {
			s.manifest.KeepBlocks = 0
			s.drop(func(e record.Entry) bool { return e.Unserved != nil })
		},
	} {
		s := newSpecimen(t)
		runStock(s)
		discard(s)
		require.True(t, s.fails("6.8"), name)
	}
}
