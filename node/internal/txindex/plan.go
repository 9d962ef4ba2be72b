package txindex

import (
	"bytes"
	"math/big"
	"slices"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/results"
)

// A Plan is a query, read as CometBFT's kv index reads it. That is not always as it is written: one event must meet all
// the conditions, a later bound replaces an earlier one, and a range of heights overrules a single height.
type Plan struct {
	Query      *query.Query
	heightKey  string
	within     Span
	conditions []condition
	// terms are in every page that has a match, and texts in every result that is one.
	terms []term
	texts [][]byte
}

// A condition is met by an event that has an attribute with that tag, and a value that it accepts.
type condition struct {
	tag     string
	accepts func(value []byte) bool
}

var nowhere = Span{First: Unbounded}

func (p *Plan) ofBlocks() bool { return p.heightKey == cmttypes.BlockHeightKey }

// Heights are those outside which nothing matches.
func (p Plan) Heights() Span { return p.within }

func (p Plan) upTo(last int64) Plan {
	p.within.Last = min(p.within.Last, last)
	return p
}

// Finds reports whether the search would find an event of that height.
func (p Plan) Finds(height int64, event abci.Event) bool {
	result, _ := (&abci.ExecTxResult{Events: []abci.Event{event}}).Marshal() // it has nothing that can fail
	return p.within.Has(height) && p.matches(height, result)
}

// PlanOf reads a search for transactions or for blocks, as the key of its heights says.
func PlanOf(q *query.Query, heightKey string) Plan {
	p := Plan{Query: q, heightKey: heightKey, within: Span{1, Unbounded}}
	conditions := slices.DeleteFunc(slices.Clone(q.Syntax()), func(c syntax.Condition) bool {
		return c.Tag == cmttypes.TxHashKey && c.Op == syntax.TExists && !p.ofBlocks() // which CometBFT refuses
	})
	pinned := p.pinHeight(conditions)
	for _, c := range conditions {
		text := []byte(c.Arg.Value())
		switch {
		case (c.Op == syntax.TExists || c.Op == syntax.TContains) && c.Tag == heightKey && p.ofBlocks():
			p.within = nowhere
		case c.Op == syntax.TExists:
			p.require(c.Tag, func([]byte) bool { return true })
		case c.Op == syntax.TContains:
			p.require(c.Tag, func(value []byte) bool { return bytes.Contains(p.trim(value), text) })
		case c.Op == syntax.TEq && c.Tag != heightKey:
			byParts := !p.ofBlocks() && !pinned
			p.conditions = append(p.conditions, condition{c.Tag, func(value []byte) bool {
				rest, begins := bytes.CutPrefix(value, text)
				return begins && (len(rest) == 0 || byParts && rest[0] == '/')
			}})
			// A value is rarer than a tag, and a query tends to end with its rarest.
			p.terms, p.texts = slices.Insert(p.terms, 0, soughtTerm(tagTerm([]byte(c.Tag), p.ofBlocks()), text)), append(p.texts, text)
		}
	}
	ranges, _, _ := comet.RangesOf(conditions)
	for tag, r := range ranges {
		if tag == heightKey {
			p.within = p.within.within(heightsWithin(r))
			continue
		}
		p.require(tag, func(value []byte) bool {
			number := numberIn(string(p.trim(value)))
			return number != nil && clears(number, r.LowerBound, 1, r.IncludeLowerBound) && clears(number, r.UpperBound, -1, r.IncludeUpperBound)
		})
	}
	return p
}

// pinHeight keeps the plan to the first height that is named, unless there is any other kind of condition on the height.
func (p *Plan) pinHeight(conditions []syntax.Condition) (pinned bool) {
	if slices.ContainsFunc(conditions, func(c syntax.Condition) bool { return c.Tag == p.heightKey && c.Op != syntax.TEq }) {
		return false
	}
	alone := !slices.ContainsFunc(conditions, func(c syntax.Condition) bool { return c.Tag != p.heightKey })
	for _, c := range conditions {
		if c.Tag != p.heightKey || c.Arg.Number() == nil {
			continue
		}
		height, _ := c.Arg.Number().Int64()
		if height > 0 && (!alone || p.ofBlocks() || c.Arg.Value() == strconv.FormatInt(height, 10)) {
			p.within = Span{height, height}
			return true
		} else if height < 0 {
			p.within = nowhere
		}
		break
	}
	if alone && len(conditions) > 0 {
		p.within = nowhere
	}
	return false
}

func (p *Plan) require(tag string, accepts func(value []byte) bool) {
	if p.conditions = append(p.conditions, condition{tag, accepts}); tag != p.heightKey {
		p.terms = append(p.terms, tagTerm([]byte(tag), p.ofBlocks()))
	}
}

func (p *Plan) trim(value []byte) []byte {
	if p.ofBlocks() {
		return value
	}
	return bytes.TrimSpace(value)
}

// numberIn returns nil if the text is no number.
func numberIn(text string) *big.Float {
	if whole, ok := new(big.Int).SetString(text, 10); ok {
		return new(big.Float).SetInt(whole)
	}
	const precision = 125 // CometBFT's
	if number, _, err := big.ParseFloat(text, 10, precision, big.ToNearestEven); err == nil {
		return number
	}
	return nil
}

// clears reports whether a number is on one side of a bound, if there is one. None clears a bound that is a date or a time.
func clears(number *big.Float, bound any, side int, included bool) bool {
	limit, _ := bound.(*big.Float)
	return bound == nil || limit != nil && (number.Cmp(limit) == side || included && number.Cmp(limit) == 0)
}

func heightsWithin(r comet.Range) Span {
	// edge is the height nearest to a bound that clears it.
	edge := func(bound any, side int, included bool, none int64) int64 {
		limit, _ := bound.(*big.Float)
		if bound == nil {
			return none
		} else if limit == nil {
			return Unbounded - none
		}
		height, _ := limit.Int64()
		if height = min(height, Unbounded); !clears(new(big.Float).SetInt64(height), bound, side, included) {
			height += int64(side)
		}
		return height
	}
	return Span{edge(r.LowerBound, 1, r.IncludeLowerBound, 1), edge(r.UpperBound, -1, r.IncludeUpperBound, Unbounded)}
}

func (p *Plan) matches(height int64, result []byte) bool {
	if len(p.conditions) == 0 {
		return true
	}
	if p.conditions[0].tag == p.heightKey { // which counts as an event of its own
		kind, key, _ := bytes.Cut([]byte(p.heightKey), []byte("."))
		event, _ := (&abci.Event{Type: string(kind), Attributes: []abci.EventAttribute{{Key: string(key), Value: strconv.FormatInt(height, 10), Index: true}}}).Marshal()
		return p.isMetBy(event)
	}
	if slices.ContainsFunc(p.texts, func(text []byte) bool { return !bytes.Contains(result, text) }) {
		return false
	}
	for event := range results.Events(result) {
		if p.isMetBy(event) {
			return true
		}
	}
	return false
}

func (p *Plan) isMetBy(event results.Event) bool {
	return !slices.ContainsFunc(p.conditions, func(c condition) bool { return !c.isMetBy(event) })
}

func (c condition) isMetBy(event results.Event) bool {
	kind := event.Type()
	if dot := len(kind); dot == 0 || dot+1 >= len(c.tag) || c.tag[dot] != '.' || c.tag[:dot] != string(kind) {
		return false
	}
	for a := range event.Attributes() {
		if a.Index && string(a.Key) == c.tag[len(kind)+1:] && c.accepts(a.Value) {
			return true
		}
	}
	return false
}
