package txindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/background"
)

// Tx implements [Index]. It waits for nothing, since it may be called under the application's lock.
func (x *Log) Tx(_ context.Context, hash []byte) (best *abci.TxResult, searched Span, err error) {
	v := x.view()
	if len(hash) == cmttypes.TxKeySize {
		best, err = x.byHash(cmttypes.TxKey(hash))
	}
	if (best == nil || ChangedNothing(best) && !v.filled) && err == nil && (!v.filled || v.own.Last < v.executed-1) {
		best, err = nil, ErrFilling
	}
	return best, Span{max(v.whole.First, x.First()), v.whole.Last}, err // blocks may have been pruned meanwhile
}

// byHash looks no further than a place where the transaction used its sequence, since there is only one.
func (x *Log) byHash(key cmttypes.TxKey) (best *abci.TxResult, failure error) {
	consider := func(found *abci.TxResult, err error) {
		if failure = cmp.Or(failure, err); err == nil && found != nil && (best == nil || Outranks(found, best)) {
			best = found
		}
	}
	settled := func() bool { return failure != nil || best != nil && !ChangedNothing(best) }
	_, err := x.places(hashTerm(key[:]), Span{1, Unbounded}, func(places []place) bool {
		consider(nil, x.visit(context.Background(), places, func(at place, p page) error {
			for r := range p.records() {
				if at.page > 0 && cmttypes.Tx(r.tx).Key() == key {
					consider(r.decode(at.height))
				}
			}
			return nil
		}))
		return settled()
	})
	if consider(nil, err); !settled() && x.kv != nil {
		consider(x.kv.txs.Get(key[:]))
	}
	if failure != nil {
		return nil, failure
	}
	return best, nil
}

func (r record) decode(height int64) (*abci.TxResult, error) {
	found := &abci.TxResult{Height: height, Index: r.index, Tx: bytes.Clone(r.tx)}
	return found, found.Result.Unmarshal(r.result)
}

// Txs implements [Index].
func (x *Log) Txs(ctx context.Context, p Plan, paging Paging) (Found[*abci.TxResult], error) {
	return search(ctx, x, p, paging, record.decode, func(found *Found[*abci.TxResult], p Plan) error {
		places, err := x.kv.searchTxs(ctx, p)
		if err != nil {
			return err
		}
		return countAll(found, places, paging, func(at *abci.TxResult) (*abci.TxResult, error) { return x.kv.txs.Get(at.Tx) })
	})
}

// Blocks implements [Index].
func (x *Log) Blocks(ctx context.Context, p Plan, paging Paging) (Found[int64], error) {
	heightOf := func(_ record, height int64) (int64, error) { return height, nil }
	return search(ctx, x, p, paging, heightOf, func(found *Found[int64], p Plan) error {
		heights, err := x.kv.searchBlocks(ctx, p)
		if err != nil {
			return err
		}
		return countAll(found, heights, paging, func(height int64) (int64, error) { return height, nil })
	})
}

// search counts the log's records that match, and has former count what CometBFT's index has below the log's first block.
func search[T any](
	ctx context.Context, x *Log, p Plan, paging Paging, load func(record, int64) (T, error), former func(*Found[T], Plan) error,
) (found Found[T], _ error) {
	v := x.view()
	own := v.own
	searchFormer := func() error {
		if p := p.upTo(min(own.First-1, x.kv.reach())); !p.within.isEmpty() {
			return former(&found, p)
		}
		return nil
	}
	var matches []record
	countPage := func(at place, pg page) error {
		matches = matches[:0]
		for r := range pg.records() {
			if (at.page == 0) == p.ofBlocks() && p.matches(at.height, r.result) {
				matches = append(matches, r)
			}
		}
		if most := x.config.MostFound; most > 0 && found.Total+len(matches) > most {
			return fmt.Errorf("more than %d results: narrow the search, by height for instance", most)
		}
		return countAll(&found, matches, paging, func(r record) (T, error) { return load(r, at.height) })
	}
	searchOwn := func() error {
		span := own
		for _, earlier := range v.earlier.without(Span{1, x.kv.reach()}) {
			span.First = min(span.First, earlier.First)
		}
		if x.config.Keep == 0 && len(p.terms) > 0 { // whose postings also lead to the blocks before any that the node skipped
			span.First = min(span.First, x.kv.reach()+1)
		}
		return x.candidates(ctx, p, span.within(p.within), paging.NewestFirst, countPage)
	}
	// CometBFT's index is slow, so it is spared if the log has the only match that there can be.
	for _, part := range ordered([]func() error{searchFormer, searchOwn}, paging.NewestFirst || p.NamesOne()) {
		if err := cmp.Or(part(), ctx.Err()); err != nil {
			return Found[T]{}, err
		} else if found.Total > 0 && p.NamesOne() {
			break
		}
	}
	return found, nil
}

// candidates visits the pages within a span that have all of a plan's terms, and perhaps others.
func (x *Log) candidates(ctx context.Context, p Plan, within Span, newestFirst bool, visit func(place, page) error) error {
	if len(p.terms) == 0 || within.isEmpty() {
		return x.walk(ctx, within, p.ofBlocks(), newestFirst, visit)
	}
	for _, stretch := range ordered(x.stretches(within), newestFirst) {
		places, err := x.common(p.terms, stretch)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := x.visit(ctx, ordered(places, newestFirst), visit); err != nil {
			return err
		}
	}
	return nil
}

// fewPages are read sooner than one more term is looked up, which may be in every page.
const fewPages = 4

func (x *Log) common(terms []term, within Span) (common []place, _ error) {
	for i, t := range terms {
		places, err := x.places(t, within, func([]place) bool { return false })
		if err != nil {
			return nil, err
		}
		common = slices.DeleteFunc(places, func(at place) bool {
			_, shared := slices.BinarySearchFunc(common, at, place.compare)
			return i > 0 && !shared
		})
		if len(common) <= fewPages {
			break
		}
	}
	return common, nil
}

// walk visits the pages of transactions within a span, or else the heads.
func (x *Log) walk(ctx context.Context, within Span, heads, newestFirst bool, visit func(place, page) error) (err error) {
	visitHead := visit
	if !heads {
		visitHead = func(at place, head page) error {
			places := make([]place, head.number())
			for i := range places {
				places[i] = place{at.height, uint16(i + 1)}
			}
			return x.visit(ctx, ordered(places, newestFirst), visit)
		}
	}
	height, step := within.First, int64(1)
	if newestFirst {
		height, step = within.Last, -1
	}
	for ; within.Has(height) && err == nil; height += step {
		err = x.visit(ctx, []place{{height, 0}}, visitHead)
	}
	return err
}

// visit passes over a page only if it has just been pruned, or was of an execution that has been rolled back.
func (x *Log) visit(ctx context.Context, places []place, visit func(place, page) error) (err error) {
	var p page
	for _, at := range places {
		if p, err = readPage(x.db, at, p); err == nil {
			err = visit(at, p)
		} else if errors.Is(err, errNoPage) && x.isGone(at) {
			err = nil
		}
		if err = cmp.Or(err, background.GiveWay(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func (x *Log) isGone(at place) bool {
	head, err := readPage(x.db, place{at.height, 0}, nil)
	v := x.view()
	return err == nil && head.number() < uint32(at.page) || at.height < v.own.First && v.earlier.index(at.height) < 0
}
