package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	"github.com/cometbft/cometbft/libs/pubsub/query/syntax"
	cmt "github.com/cometbft/cometbft/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/node/internal/background"
	"example.org/changeover/node/internal/txindex"
)

// maxMatches bounds the memory that one search can take.
const maxMatches = 50_000

// maxScans is how many searches may read through the packets at once.
const maxScans = 2

var (
	errFilling  = errors.New("catching up: the archive is still being filled in, and may yet come to hold such a packet")
	errUnplaced = errors.New("this node has such a packet, and cannot tell whether it was emitted by that height: search with no upper bound on tx.height")
)

// packetsSought returns as much of a packet's id as the query fixes, if it asks for packet events.
func packetsSought(q *query.Query) (id PacketID, ok bool) {
	for _, condition := range q.Syntax() {
		event, key, _ := strings.Cut(condition.Tag, ".")
		acknowledged := event == channeltypes.EventTypeWriteAck
		if !acknowledged && event != channeltypes.EventTypeSendPacket {
			continue
		}
		if ok && acknowledged != id.Acknowledged {
			return PacketID{}, false
		}
		id.Acknowledged, ok = acknowledged, true
		if condition.Op != syntax.TEq {
			continue
		}
		switch value, ours := condition.Arg.Value(), endKeys(acknowledged); key {
		case ours.port:
			id.Port = value
		case ours.channel, ours.client:
			id.Channel = value
		case channeltypes.AttributeKeySequence:
			id.Sequence, _ = strconv.ParseUint(value, 10, 64)
		}
	}
	return id, ok
}

// onlyPackets reports whether a query asks for nothing that the archive does not keep of a transaction.
func onlyPackets(q *query.Query) bool {
	return !slices.ContainsFunc(q.Syntax(), func(c syntax.Condition) bool {
		event, _, _ := strings.Cut(c.Tag, ".")
		return event != channeltypes.EventTypeSendPacket && event != channeltypes.EventTypeWriteAck && c.Tag != cmt.TxHeightKey && c.Tag != cmt.BlockHeightKey
	})
}

func (id PacketID) isWhole() bool { return id.Channel != "" && id.Sequence != 0 }

// search returns the places of the packet events that match, inside or outside transactions.
func (s *store) search(ctx context.Context, plan txindex.Plan, like PacketID, inTxs bool) (map[place]bool, error) {
	// Only a search that names a channel and a sequence, or a height, goes straight to its packets. Others read many, and take turns.
	scan := func(visit func(Packet, place) error) error { return s.scanPackets(like, visit) }
	if heights := plan.Heights(); heights.First == heights.Last && !like.isWhole() {
		scan = func(visit func(Packet, place) error) error { return s.scanPlaces(encodeHeight(heights.First), visit) }
	} else if !like.isWhole() {
		if err := s.scans.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.scans.Release(1)
	}
	found := map[place]bool{}
	err := scan(func(packet Packet, at place) error {
		if inTxs == (at.index == outsideTxs) {
			return ctx.Err()
		}
		if plan.Finds(at.height, packet.event()) {
			found[at] = true
		}
		if len(found) > maxMatches {
			return fmt.Errorf("more than %d results: name a channel and a sequence", maxMatches)
		}
		return background.GiveWay(ctx)
	})
	return found, err
}

func (s *store) eventsAt(at place) ([]abci.Event, error) {
	packets, err := s.packetsAt(at)
	return eventsOf(packets), err
}

func eventsOf(packets []Packet) []abci.Event {
	events := make([]abci.Event, len(packets))
	for i := range packets {
		events[i] = packets[i].event()
	}
	return events
}

// A packetSearch is a client's, for nothing but packet events.
type packetSearch struct {
	archive *Archive
	plan    txindex.Plan
	like    PacketID
	inTxs   bool
}

// deepen has the index answer, unless that lacks blocks which the search reaches. The archive then answers alone, if it has every match.
func deepen[T any](ctx context.Context, s packetSearch, paging txindex.Paging,
	index func(context.Context, txindex.Plan, txindex.Paging) (txindex.Found[T], error), load func(place) (T, error),
) (found txindex.Found[T], err error) {
	var forPackets bool
	if s.like, forPackets = packetsSought(s.plan.Query); !forPackets || !onlyPackets(s.plan.Query) {
		return index(ctx, s.plan, paging)
	}
	if s.plan.NamesOne() { // To find one packet CometBFT's index reads every packet of its channel, so it is spared if it can be.
		places, err := s.archived(ctx)
		if err != nil {
			return found, err
		} else if len(places) > 0 && !slices.ContainsFunc(places, place.isUnplaced) {
			if found, err := txindex.PageOf(places, paging, load); !errors.Is(err, errNotHeld) { // unless it has just been cleared
				return found, err
			}
		}
	}
	if found, err = index(ctx, s.plan, paging); !errors.As(err, new(txindex.PartialError)) && !errors.Is(err, txindex.ErrNoIndex) {
		return found, err
	}
	places, err := s.whole(ctx, err)
	if err != nil {
		return found, err
	}
	return txindex.PageOf(places, paging, load)
}

// whole returns every match, or an error. A relayer would take some of the packets for all, and never look back. partial is the index's refusal.
func (s packetSearch) whole(ctx context.Context, partial error) ([]place, error) {
	before := s.lack(ctx, partial) // the archive is both filled in and tidied meanwhile
	if before != nil && !s.plan.NamesOne() {
		return nil, before
	}
	if s.inTxs {
		if err := s.archive.store.checkUnplaced(ctx, s.plan, s.like); err != nil {
			return nil, err
		}
	}
	// A relayer looks outside transactions only once it has been told that the packet is in none.
	held, err := s.holdsTheOne()
	if err != nil {
		return nil, err
	}
	places, err := s.archived(ctx)
	stillHeld, heldErr := s.holdsTheOne()
	if err = cmp.Or(err, heldErr); err != nil || held && stillHeld || len(places) > 0 && s.plan.NamesOne() {
		return places, err
	}
	return places, cmp.Or(before, s.lack(ctx, partial))
}

// holdsTheOne reports whether the search names a packet that the archive has, whether or not that meets its other conditions.
func (s packetSearch) holdsTheOne() (bool, error) {
	if !s.plan.NamesOne() {
		return false, nil
	}
	return s.archive.store.holdsLike(s.like)
}

// archived returns the matches, oldest first. It leaves out the blocks that are not vouched for. An unplaced packet is from none of them.
func (s packetSearch) archived(ctx context.Context) ([]place, error) {
	last := s.archive.vouched()
	found, err := s.archive.store.search(ctx, s.plan, s.like, s.inTxs)
	maps.DeleteFunc(found, func(at place, _ bool) bool { return at.height > last && !at.isUnplaced() })
	return slices.SortedFunc(maps.Keys(found), func(a, b place) int {
		return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.index, b.index))
	}), err
}

// vouched is the last block whose results may be served.
func (a *Archive) vouched() int64 {
	if a.config.Vouched == nil {
		return txindex.Unbounded
	}
	return a.config.Vouched()
}

// deepSearcher is the node's, with the archive behind it.
type deepSearcher struct {
	index   txindex.Searcher
	byHash  func(hash []byte) (*abci.TxResult, error)
	archive *Archive
}

func (x deepSearcher) SearchTxs(ctx context.Context, p txindex.Plan, paging txindex.Paging) (txindex.Found[*abci.TxResult], error) {
	found, err := deepen(ctx, packetSearch{archive: x.archive, plan: p, inTxs: true}, paging, x.index.SearchTxs, func(at place) (*abci.TxResult, error) { return x.resultAt(at, p) })
	if x.archive.isAbsent(ctx, p, err) {
		return txindex.PageOf([]place{{min(x.archive.Extent().Executed, x.archive.vouched()), firstUnplaced}}, paging, absentAt)
	}
	return found, err
}

// SearchBlocks finds the packets that a block sent outside its transactions.
func (x deepSearcher) SearchBlocks(ctx context.Context, p txindex.Plan, paging txindex.Paging) (txindex.Found[int64], error) {
	found, err := deepen(ctx, packetSearch{archive: x.archive, plan: p}, paging, x.index.SearchBlocks, func(at place) (int64, error) { return at.height, nil })
	if x.archive.isAbsent(ctx, p, err) { // like any packet in a stand-in, it is counted among the transactions
		return txindex.Found[int64]{}, nil
	}
	return found, err
}

// resultAt prefers the index's result, which has the transaction's other events too.
func (x deepSearcher) resultAt(at place, plan txindex.Plan) (*abci.TxResult, error) {
	packets, err := x.archive.store.packetsAt(at)
	if at.isUnplaced() { // those of other channels may share its place
		packets = slices.DeleteFunc(packets, func(p Packet) bool { return !plan.Finds(at.height, p.event()) })
	}
	if err != nil || len(packets) == 0 {
		return nil, cmp.Or(err, errNotHeld)
	} else if at.isUnplaced() {
		return standIn(at, eventsOf(packets)), nil
	}
	tx, err := x.archive.store.tx(at)
	if err != nil {
		return nil, err
	}
	indexed, err := x.byHash(cmt.Tx(tx.Bytes).Hash())
	if err == nil && indexed != nil && at == (place{indexed.Height, indexed.Index}) && emitted(packets, indexed.Result.Events) {
		return indexed, nil
	}
	result := &abci.TxResult{Height: at.height, Index: at.index, Tx: tx.Bytes, Result: *tx.result()}
	result.Result.Events = eventsOf(packets)
	return result, nil
}
