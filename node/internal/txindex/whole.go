package txindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmttypes "github.com/cometbft/cometbft/types"
)

// PartialError refuses a search that reaches blocks which the node cannot search: it joined after them or has pruned them,
// or the chain began again from an export. A search with no lower bound reaches them all.
type PartialError struct {
	// First is the block from which the answer is whole.
	First     int64
	HeightKey string
	// Held is set if the node has some of those blocks, without their results.
	Held bool
}

func (e PartialError) Error() string {
	if e.Held {
		return fmt.Sprintf("this node holds blocks below %d, but not all their results, so it cannot search them: add %s>=%[1]d, or ask another node", e.First, e.HeightKey)
	}
	return fmt.Sprintf("this node cannot search blocks below %d, which are pruned, so its answer might be partial: add %s>=%[1]d, or ask a node that has them", e.First, e.HeightKey)
}

// Lacks implements [Index].
func (x *Log) Lacks(p Plan) error {
	if err := x.lacksKeys(p); err != nil {
		return err
	}
	v, base := x.view(), x.config.Blocks.Base()
	first := max(v.whole.First, x.config.InitialHeight)
	switch lacked := p.within.within(Span{1, first - 1}); {
	case lacked.isEmpty() || x.holds(v, lacked, p):
		return nil
	case !v.filled:
		return ErrFilling
	default:
		return PartialError{First: first, HeightKey: p.heightKey, Held: 0 < base && base <= lacked.Last}
	}
}

// whole is the one judge of whether the index's answer may be given. Either it has the one occurrence that the query names, or
// the index has every block that the query reaches: the latest, as [Finder.admit] sees to, and the earliest.
func whole[T any](ctx context.Context, f *Finder, p Plan, search func(Plan) (Found[T], error)) (found Found[T], err error) {
	if found, err = named(f, p, search); found.Total > 0 || err != nil {
		return found, err
	}
	if err := f.admit(ctx, p.within); err != nil {
		return found, err
	} else if f.Index == nil {
		return found, p.noIndex()
	}
	before := f.Index.Lacks(p) // the first block falls as the index is filled in, and rises as it is pruned
	if before != nil && !p.NamesOne() {
		return found, before
	}
	if found, err = search(p.upTo(f.searchable())); err != nil || found.Total > 0 && p.NamesOne() {
		return found, err
	}
	return found, cmp.Or(before, f.Index.Lacks(p))
}

// named finds nothing unless the query names one occurrence. No other block can change that answer, so even a node that is behind gives it.
func named[T any](f *Finder, p Plan, search func(Plan) (Found[T], error)) (none Found[T], _ error) {
	if f.Index == nil || !p.NamesOne() {
		return none, nil
	}
	return search(p.upTo(f.searchable()))
}

// HeldTxs is for the node's own narrow searches. It gives every match among the blocks that the node holds, or fails.
func HeldTxs(ctx context.Context, x Index, q *query.Query) ([]*abci.TxResult, error) {
	return held(ctx, x, PlanOf(q, cmttypes.TxHeightKey), x.Txs)
}

func held[T any](ctx context.Context, x Index, p Plan, search func(context.Context, Plan, Paging) (Found[T], error)) ([]T, error) {
	err := x.Lacks(p)
	if partial, is := errors.AsType[PartialError](err); err != nil && (!is || partial.Held) {
		return nil, err
	}
	found, err := search(ctx, p, Paging{Size: math.MaxInt})
	return found.Page, err
}

const signatureTag = "tx.signature"

// identities are the sets of attributes that name one occurrence.
var identities = [][]string{
	{signatureTag},
	{"ethereum_tx.ethereumTxHash"}, // by which cosmos/evm finds a receipt
	{"send_packet.packet_src_channel", "send_packet.packet_sequence"},
	{"send_packet.packet_source_client", "send_packet.packet_sequence"},
	{"write_acknowledgement.packet_dst_channel", "write_acknowledgement.packet_sequence"},
	{"write_acknowledgement.packet_dest_client", "write_acknowledgement.packet_sequence"},
}

// NamesOne reports whether the whole chain can have no more than one match.
func (p Plan) NamesOne() bool {
	const shortestSignature = 32 // any less may be only the part before a slash, which others share
	open := func(tag string) bool {
		return !slices.ContainsFunc(p.Query.Syntax(), func(c syntax.Condition) bool {
			return c.Tag == tag && c.Op == syntax.TEq && (tag != signatureTag || len(c.Arg.Value()) >= shortestSignature)
		})
	}
	return slices.ContainsFunc(identities, func(tags []string) bool { return !slices.ContainsFunc(tags, open) })
}
