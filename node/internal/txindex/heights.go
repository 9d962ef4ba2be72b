package txindex

import (
	"fmt"
	"math"
	"strconv"

	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
)

// Span is a range of heights, both ends included.
type Span struct{ First, Last int64 }

func (s Span) with(other Span) Span { return Span{min(s.First, other.First), max(s.Last, other.Last)} }

// Unbounded ends the span of a query that sets no upper bound.
const Unbounded = math.MaxInt64 - 1

// HeightsSought returns the heights outside which a query matches nothing. It passes over a condition
// that it cannot read, and gives an error for that too.
func HeightsSought(q *query.Query, heightKey string) (sought Span, err error) {
	sought = Span{First: 1, Last: Unbounded}
	for _, c := range q.Syntax() {
		if c.Tag != heightKey || c.Op == syntax.TExists {
			continue
		}
		height, unreadable := strconv.ParseInt(c.Arg.Value(), 10, 63)
		if unreadable != nil || c.Op == syntax.TContains {
			err = fmt.Errorf("%s: a height can only be compared with a whole number", c)
			continue
		}
		switch c.Op { // the other tokens are no operators
		case syntax.TEq:
			sought = Span{First: max(sought.First, height), Last: min(sought.Last, height)}
		case syntax.TGt:
			sought.First = max(sought.First, height+1)
		case syntax.TGeq:
			sought.First = max(sought.First, height)
		case syntax.TLt:
			sought.Last = min(sought.Last, height-1)
		case syntax.TLeq:
			sought.Last = min(sought.Last, height)
		}
	}
	return sought, err
}

// RefuseUnindexed fails a search that reaches blocks which the node holds and can never index.
func RefuseUnindexed(sought, unindexed Span, heightKey string) error {
	if max(sought.First, unindexed.First) > min(sought.Last, unindexed.Last) {
		return nil
	}
	return fmt.Errorf("this node holds blocks below %d, but not all their results, so it cannot search them: add %s>=%[1]d, or ask another node", unindexed.Last+1, heightKey)
}
