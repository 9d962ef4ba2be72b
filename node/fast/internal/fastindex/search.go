package fastindex

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/txindex"
)

// maxCandidates bounds the memory and time that one search can take.
const maxCandidates = 50_000

var errTooMany = fmt.Errorf("more than %d results: narrow the search, by height for instance", maxCandidates)

// Tx returns a transaction or nil, and the blocks that were searched.
func (x *Index) Tx(ctx context.Context, hash []byte) (*abci.TxResult, Span, error) {
	searched := x.settled()
	var best *abci.TxResult
	if len(hash) == cmttypes.TxKeySize {
		places, err := x.candidates(ctx, []fingerprint{binary.BigEndian.Uint64(hash)}, searched)
		if err != nil {
			return nil, searched, err
		}
		for _, at := range places {
			found, err := x.txAt(at)
			if err != nil {
				return nil, searched, err
			}
			if found != nil && bytes.Equal(cmttypes.Tx(found.Tx).Hash(), hash) && (best == nil || txindex.Outranks(found, best)) {
				best = found
			}
		}
	}
	if best != nil {
		return best, Span{First: max(searched.First, x.First()), Last: searched.Last}, nil
	}
	first := x.First() // now, since blocks may have been pruned meanwhile
	return nil, Span{First: first, Last: searched.Last}, x.checkFilled(searched, first)
}

func (x *Index) checkFilled(searched Span, first int64) error {
	if searched.First > first || searched.Last < x.blocks.last()-1 {
		return txindex.ErrFilling
	}
	return nil
}

func (x *Index) txAt(at place) (*abci.TxResult, error) {
	b, err := x.read(at.height)
	if b == nil || at.index >= len(b.txs) {
		return nil, err
	}
	return &abci.TxResult{Height: at.height, Index: uint32(at.index), Tx: b.txs[at.index], Result: *b.result(at.index)}, nil
}

// read returns nil only for a block that has just been pruned. No other may be passed over.
func (x *Index) read(height int64) (*block, error) {
	b := x.blocks.get(height)
	if b == nil && height >= x.blocks.first() {
		return nil, fmt.Errorf("this node cannot read block %d or its results: ask another node", height)
	}
	return b, nil
}

// Txs returns the transactions whose events match, oldest first.
func (x *Index) Txs(ctx context.Context, q *query.Query) (found []*abci.TxResult, err error) {
	err = x.search(ctx, q, cmttypes.TxHeightKey, func(b *block, i int, matches func([]abci.Event) bool) {
		if i < len(b.txs) {
			if result := b.result(i); matches(result.Events) {
				found = append(found, &abci.TxResult{Height: b.height, Index: uint32(i), Tx: b.txs[i], Result: *result})
			}
		}
	})
	return found, err
}

// Blocks returns the heights of the blocks whose own events match, oldest first.
func (x *Index) Blocks(ctx context.Context, q *query.Query) (found []int64, err error) {
	err = x.search(ctx, q, cmttypes.BlockHeightKey, func(b *block, i int, matches func([]abci.Event) bool) {
		if i == len(b.txs) && matches(b.result(i).Events) {
			found = append(found, b.height)
		}
	})
	return found, err
}

// search calls try with each place that may match.
func (x *Index) search(ctx context.Context, q *query.Query, heightKey string, try func(*block, int, func([]abci.Event) bool)) error {
	p, err := planOf(q, heightKey)
	if err != nil {
		return err
	}
	indexed, first := x.settled(), x.First()
	if err := x.checkFilled(indexed, max(first, p.within.First)); err != nil {
		return err
	}
	if err := txindex.RefuseUnindexed(p.within, Span{First: x.blocks.first(), Last: first - 1}, heightKey); err != nil {
		return err
	}
	within := Span{First: max(first, p.within.First), Last: min(indexed.Last, p.within.Last)}
	if len(p.values) == 0 {
		return x.walk(ctx, within, heightKey == cmttypes.TxHeightKey, func(b *block, i int) { try(b, i, p.matches) })
	}
	places, err := x.candidates(ctx, p.values, within)
	if err != nil {
		return err
	}
	var b *block
	for i, at := range places {
		if i == 0 || at.height != places[i-1].height {
			if b, err = x.read(at.height); err != nil {
				return err
			}
		}
		if b != nil && at.index <= len(b.txs) {
			try(b, at.index, p.matches)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return ctx.Err()
}

// walk visits every transaction within a span, or else every block's own events.
func (x *Index) walk(ctx context.Context, within Span, txs bool, visit func(*block, int)) error {
	for height, visited := within.First, 0; height <= within.Last && ctx.Err() == nil; height++ {
		if visited++; visited > maxCandidates {
			return errTooMany
		}
		b, err := x.read(height)
		if err != nil {
			return err
		}
		if b != nil && txs {
			for i := range b.txs {
				visit(b, i)
			}
			visited += len(b.txs)
		} else if b != nil {
			visit(b, len(b.txs))
		}
	}
	return ctx.Err()
}

// plan is a query taken apart.
type plan struct {
	within Span
	values []fingerprint
	// byType holds the conditions on each type of event, all of which one event must meet.
	byType map[string][]condition
}

func planOf(q *query.Query, heightKey string) (p plan, err error) {
	p = plan{byType: map[string][]condition{}}
	if p.within, err = txindex.HeightsSought(q, heightKey); err != nil {
		return p, err
	}
	for _, c := range q.Syntax() {
		if c.Tag == heightKey || c.Tag == cmttypes.TxHashKey && c.Op == syntax.TExists && heightKey == cmttypes.TxHeightKey { // neither is in an event
			continue
		}
		if c.Op == syntax.TEq && (c.Arg.Type == syntax.TString || c.Arg.Type == syntax.TNumber) {
			p.values = append(p.values, fingerprintOf(c.Arg.Value()))
		}
		kind := c.Tag[:max(0, strings.LastIndex(c.Tag, "."))]
		compiled, err := query.Compile(syntax.Query{c})
		if err != nil {
			return p, err
		}
		p.byType[kind] = append(p.byType[kind], condition{c, compiled})
	}
	return p, nil
}

func (p plan) matches(events []abci.Event) bool {
	for kind, conditions := range p.byType {
		if !slices.ContainsFunc(events, func(event abci.Event) bool {
			if !strings.HasPrefix(kind, event.Type) && kind != "" {
				return false
			}
			values := map[string][]string{}
			for _, attribute := range event.Attributes {
				key := event.Type + "." + attribute.Key
				values[key] = append(values[key], attribute.Value)
			}
			return !slices.ContainsFunc(conditions, func(c condition) bool { return !c.isMet(values) })
		}) {
			return false
		}
	}
	return true
}

type condition struct {
	syntax.Condition
	compiled *query.Query
}

// isMet goes by the matcher of CometBFT's subscriptions. That reads no sign, as the kv index does in a range.
func (c condition) isMet(values map[string][]string) bool {
	if met, _ := c.compiled.Matches(values); met || c.Arg == nil || c.Arg.Type != syntax.TNumber {
		return met
	}
	return slices.ContainsFunc(values[c.Tag], func(value string) bool {
		if !strings.HasPrefix(value, "-") {
			return false
		}
		number, _, err := big.ParseFloat(value, 10, 64, big.ToNearestEven) // no bound is below zero, so any precision will do
		bound := c.Arg.Number()
		if err != nil || bound == nil {
			return false
		}
		order := number.Cmp(bound)
		return order < 0 && (c.Op == syntax.TLt || c.Op == syntax.TLeq) || order == 0 && (c.Op == syntax.TLeq || c.Op == syntax.TGeq)
	})
}
