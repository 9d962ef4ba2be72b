package txindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/results"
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
	_, err := x.places(hashTerm(key[:]), func(places []place) bool {
		consider(nil, x.visit(context.Background(), places, func(at place, p page) error {
			for r := range p.records() {
				if at.page > 0 && cmttypes.Tx(r.tx).Key() == key {
					consider(r.decode(context.Background(), at.height))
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

func (r record) decode(ctx context.Context, height int64) (*abci.TxResult, error) {
	found := &abci.TxResult{Height: height, Index: r.index, Tx: bytes.Clone(r.tx)}
	return found, results.Decode(ctx, found, r.result)
}

// Txs implements [Index].
func (x *Log) Txs(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	decode := func(r record, height int64) (*abci.TxResult, error) { return r.decode(ctx, height) }
	return search(ctx, x, planOf(q, cmttypes.TxHeightKey), decode, func(below int64) ([]*abci.TxResult, error) {
		found, err := x.kv.txs.Search(ctx, q)
		return slices.DeleteFunc(found, func(tx *abci.TxResult) bool { return tx.Height >= below }), err
	})
}

// Blocks implements [Index].
func (x *Log) Blocks(ctx context.Context, q *query.Query) ([]int64, error) {
	heightOf := func(_ record, height int64) (int64, error) { return height, nil }
	return search(ctx, x, planOf(q, cmttypes.BlockHeightKey), heightOf, func(below int64) ([]int64, error) {
		found, err := x.kv.events.Search(ctx, q)
		return slices.DeleteFunc(found, func(height int64) bool { return height >= below }), err
	})
}

// search gives what CometBFT's index has below the log's first block, and then an answer for each of the log's records that matches.
func search[T any](ctx context.Context, x *Log, p plan, answer func(record, int64) (T, error), former func(below int64) ([]T, error)) (found []T, err error) {
	v := x.view()
	if !v.filled && p.within.First < v.whole.First {
		return nil, ErrFilling
	}
	if base := x.config.Blocks.Base(); base > 0 {
		if err := RefuseUnindexed(p.within, Span{base, v.whole.First - 1}, p.heightKey); err != nil {
			return nil, err
		}
	}
	if p.within.First <= min(v.own.First-1, x.kv.reach()) {
		if found, err = former(v.own.First); err != nil {
			return nil, err
		}
	}
	first := v.own.First
	if x.config.Keep == 0 && len(p.terms) > 0 { // whose postings also lead to the blocks before any that the node skipped
		first = min(first, x.kv.reach()+1)
	}
	err = x.candidates(ctx, p, Span{max(p.within.First, first), min(p.within.Last, v.own.Last)}, func(at place, pg page) error {
		for r := range pg.records() {
			if (at.page == 0) != p.ofBlocks() || !p.matches(at.height, r.result) {
				continue
			}
			one, err := answer(r, at.height)
			if err != nil {
				return err
			}
			found = append(found, one)
		}
		if most := x.config.MostFound; most > 0 && len(found) > most {
			return fmt.Errorf("more than %d results: narrow the search, by height for instance", most)
		}
		return nil
	})
	if err = cmp.Or(err, ctx.Err()); err != nil { // CometBFT gives what it has so far, with no error, once ctx ends
		return nil, err
	}
	return found, nil
}

// fewPages are read sooner than one more term is looked up, which may be in every page.
const fewPages = 4

// candidates visits, oldest first, the pages within a span that have all of a plan's terms, and perhaps others.
func (x *Log) candidates(ctx context.Context, p plan, within Span, visit func(place, page) error) error {
	if len(p.terms) == 0 || within.First > within.Last {
		return x.walk(ctx, within, p.ofBlocks(), visit)
	}
	var common []place
	for i, t := range p.terms {
		places, err := x.places(t, func([]place) bool { return false })
		if err != nil {
			return err
		}
		places = slices.DeleteFunc(places, func(at place) bool {
			_, shared := slices.BinarySearchFunc(common, at, place.compare)
			return i > 0 && !shared || at.height < within.First || at.height > within.Last
		})
		if common = places; len(common) <= fewPages {
			break
		}
	}
	return x.visit(ctx, common, visit)
}

// walk visits every page within a span, or only the heads.
func (x *Log) walk(ctx context.Context, within Span, heads bool, visit func(place, page) error) (err error) {
	for height := within.First; height <= within.Last && err == nil; height++ {
		if heads {
			err = x.visit(ctx, []place{{height, 0}}, visit)
		} else if err = cmp.Or(ctx.Err(), readBlock(x.db, height, visit)); errors.Is(err, errNoPage) && height < x.view().own.First {
			err = nil
		}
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
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (x *Log) isGone(at place) bool {
	head, err := readPage(x.db, place{at.height, 0}, nil)
	return err == nil && head.number() < uint32(at.page) || at.height < x.view().own.First
}
