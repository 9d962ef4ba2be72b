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
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmt "github.com/cometbft/cometbft/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/results"
	"example.org/changeover/node/internal/txindex"
)

// maxMatches bounds the memory that one search can take.
const maxMatches = 50_000

// maxScans is how many searches may read through the packets at once.
const maxScans = 2

var (
	errNoIndex  = errors.New("indexing is disabled: only packet events can be searched for")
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

// heightSought returns the one height that a query allows, if it does.
func heightSought(q *query.Query) (int64, bool) {
	for _, condition := range q.Syntax() {
		if condition.Op == syntax.TEq && (condition.Tag == cmt.TxHeightKey || condition.Tag == cmt.BlockHeightKey) {
			height, err := strconv.ParseInt(condition.Arg.Value(), 10, 64)
			return height, err == nil
		}
	}
	return 0, false
}

// onlyPackets reports whether a query asks for nothing that the archive does not keep of a transaction.
func onlyPackets(q *query.Query) bool {
	return !slices.ContainsFunc(q.Syntax(), func(c syntax.Condition) bool {
		event, _, _ := strings.Cut(c.Tag, ".")
		return event != channeltypes.EventTypeSendPacket && event != channeltypes.EventTypeWriteAck && c.Tag != cmt.TxHeightKey && c.Tag != cmt.BlockHeightKey
	})
}

func (id PacketID) namesOne() bool { return id.Channel != "" && id.Sequence != 0 }

// search returns the places of the packet events that match, inside or outside transactions.
func (s *store) search(ctx context.Context, q *query.Query, like PacketID, inTxs bool) (map[place]bool, error) {
	// Only a search that names a channel and a sequence, or a height, goes straight to its packets. Others read many, and take turns.
	scan := func(visit func(Packet, place) error) error { return s.scanPackets(like, visit) }
	if height, named := heightSought(q); named && !like.namesOne() {
		scan = func(visit func(Packet, place) error) error { return s.scanPlaces(encodeHeight(height), visit) }
	} else if !like.namesOne() {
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
		matches, err := packet.matches(q, at.height)
		if matches {
			found[at] = true
		}
		if len(found) > maxMatches {
			return fmt.Errorf("more than %d results: name a channel and a sequence", maxMatches)
		}
		return errors.Join(err, ctx.Err())
	})
	return found, err
}

// matches reports whether a query would find the packet, had it been emitted at a height.
func (p Packet) matches(q *query.Query, at int64) (bool, error) {
	height, event := []string{strconv.FormatInt(at, 10)}, p.event()
	values := map[string][]string{cmt.TxHeightKey: height, cmt.BlockHeightKey: height}
	for _, attribute := range event.Attributes {
		values[event.Type+"."+attribute.Key] = []string{attribute.Value}
	}
	return q.Matches(values)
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

// admit is the gate that a node's index has, for a node that keeps none.
func (a *Archive) admit(ctx context.Context, q *query.Query, heightKey string) error {
	if a.config.Admit == nil {
		return nil
	}
	return a.config.Admit(ctx, q, heightKey)
}

// A packetSearch is a client's, with what the archive may lack for it.
type packetSearch struct {
	archive   *Archive
	query     *query.Query
	heightKey string
	like      PacketID
	complete  bool
	gap       table // that it reaches, or 0
}

// begin fails a search that may reach what the archive lacks, unless it names one packet, which is a whole answer by itself.
// A relayer would take some of the packets for all, and never look back.
func (a *Archive) begin(ctx context.Context, q *query.Query, like PacketID, heightKey string) (s packetSearch, err error) {
	s = packetSearch{archive: a, query: q, heightKey: heightKey, like: like, complete: a.Extent().packetsAreWhole()}
	sought, _ := txindex.HeightsSought(q, heightKey) // a bound that cannot be read is none
	if s.gap, err = a.store.gapReached(sought.First, like); err == nil && !s.whole() && !like.namesOne() {
		err = s.refusal(ctx)
	}
	return s, err
}

func (s packetSearch) whole() bool { return s.complete && s.gap == 0 }

// archived leaves out the blocks that are not vouched for. An unplaced packet is from none of them.
func (s packetSearch) archived(ctx context.Context) (map[place]bool, error) {
	found, err := s.archive.store.search(ctx, s.query, s.like, s.heightKey == cmt.TxHeightKey)
	if vouched := s.archive.config.Vouched; vouched != nil {
		last := vouched()
		maps.DeleteFunc(found, func(at place, _ bool) bool { return at.height > last && !at.isUnplaced() })
	}
	return found, err
}

// completes takes the index's error. The archive makes up for the blocks that the index lacks, but for the sends that have been cleared.
// Relayers do without those, and ask for one height or up to the latest. Whoever states a range is given all of it, or the error.
func (s *packetSearch) completes(err error) error {
	if !errors.As(err, new(txindex.PartialError)) || !onlyPackets(s.query) {
		return err
	}
	sought, _ := txindex.HeightsSought(s.query, s.heightKey)
	ranged := sought.First < sought.Last && sought.Last != txindex.Unbounded
	if ranged && !s.like.namesOne() && (!s.like.Acknowledged || sought.First < s.archive.Extent().Lowest) {
		return err
	}
	if s.like.namesOne() && !s.like.Acknowledged {
		s.gap = cmp.Or(s.gap, pastTable)
	}
	return nil
}

// unlessDenied is for a search that has found nothing. A relayer looks outside transactions only once it has been told that the packet is in none.
func (s packetSearch) unlessDenied(ctx context.Context) error {
	if s.whole() {
		return nil
	}
	if held, err := s.archive.store.holdsLike(s.like); held || err != nil {
		return err
	}
	return s.refusal(ctx)
}

// deepTxIndex adds the archive's transactions to the node's index, if it keeps one.
type deepTxIndex struct {
	comet.TxIndexer
	archive *Archive
}

func (x deepTxIndex) Search(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	like, forPackets := packetsSought(q)
	var behind error
	switch _, disabled := x.TxIndexer.(*comet.NullTxIndexer); {
	case disabled && (!forPackets || !onlyPackets(q)):
		return nil, errNoIndex
	case !forPackets:
		return x.TxIndexer.Search(ctx, q)
	case disabled:
		behind = x.archive.admit(ctx, q, cmt.TxHeightKey)
	}
	ctx = results.AllDecoded(ctx)
	search, err := x.archive.begin(ctx, q, like, cmt.TxHeightKey)
	if err != nil {
		return nil, err
	}
	if err := x.archive.store.checkUnplaced(ctx, q, like); err != nil {
		return nil, err
	}
	archived, err := search.archived(ctx)
	if err != nil {
		return nil, err
	}
	var results []*abci.TxResult
	// To find one packet the index reads every packet of its channel, so it is spared if it can be.
	anyUnplaced := slices.ContainsFunc(slices.Collect(maps.Keys(archived)), place.isUnplaced)
	if !like.namesOne() || len(archived) == 0 || anyUnplaced {
		if behind != nil {
			return nil, behind
		}
		results, err = x.TxIndexer.Search(ctx, q)
		if err := search.completes(err); err != nil {
			return nil, err
		}
	}
	indexed := map[PacketID]bool{}
	for _, result := range results {
		delete(archived, place{result.Height, result.Index})
		if anyUnplaced { // The index may be older than the archive, and then knows the place.
			for _, packet := range packetsIn(result.Result.Events) {
				indexed[packet.ID] = true
			}
		}
	}
	for at := range archived {
		if result, err := x.resultAt(at, q, indexed); err == nil {
			results = append(results, result)
		} else if !errors.Is(err, errNotHeld) {
			return nil, err
		}
	}
	if len(results) > 0 {
		return results, nil
	}
	return nil, search.unlessDenied(ctx)
}

// resultAt prefers the index's result, which has the transaction's other events too. It makes no stand-in for packets that are found already.
func (x deepTxIndex) resultAt(at place, q *query.Query, found map[PacketID]bool) (*abci.TxResult, error) {
	packets, err := x.archive.store.packetsAt(at)
	if err != nil {
		return nil, err
	}
	if at.isUnplaced() {
		packets = slices.DeleteFunc(packets, func(p Packet) bool {
			matches, _ := p.matches(q, at.height) // those of other channels may share its place
			return found[p.ID] || !matches
		})
		if len(packets) == 0 {
			return nil, errNotHeld
		}
		return standIn(at, eventsOf(packets)), nil
	}
	tx, err := x.archive.store.tx(at)
	if err != nil {
		return nil, err
	}
	indexed, err := x.Get(cmt.Tx(tx.Bytes).Hash())
	if err == nil && indexed != nil && at == (place{indexed.Height, indexed.Index}) && emitted(packets, indexed.Result.Events) {
		return indexed, nil
	}
	result := &abci.TxResult{Height: at.height, Index: at.index, Tx: tx.Bytes, Result: *tx.result()}
	result.Result.Events = eventsOf(packets)
	return result, nil
}

// deepBlockIndex does the same for packets that a block sent outside its transactions.
type deepBlockIndex struct {
	comet.BlockIndexer
	archive *Archive
}

func (x deepBlockIndex) Search(ctx context.Context, q *query.Query) (heights []int64, err error) {
	like, forPackets := packetsSought(q)
	var indexErr error
	switch _, disabled := x.BlockIndexer.(*comet.NullBlockIndexer); {
	case disabled && (!forPackets || !onlyPackets(q)):
		return nil, errNoIndex
	case !forPackets:
		return x.BlockIndexer.Search(ctx, q)
	case disabled:
		indexErr = x.archive.admit(ctx, q, cmt.BlockHeightKey)
	default:
		heights, indexErr = x.BlockIndexer.Search(ctx, q)
	}
	search, err := x.archive.begin(ctx, q, like, cmt.BlockHeightKey)
	if err := cmp.Or(search.completes(indexErr), err); err != nil {
		return nil, err
	}
	archived, err := search.archived(ctx)
	for at := range archived {
		heights = append(heights, at.height)
	}
	if len(heights) == 0 && err == nil {
		return nil, search.unlessDenied(ctx)
	}
	slices.Sort(heights)
	return slices.Compact(heights), err
}

// blockSearch shows a pruned block that sent packets as its header alone. A relayer reads only the
// height from it, and then asks blockResults.
func (h handlers) blockSearch(ctx *rpctypes.Context, q string, page, perPage *int, order string) (*coretypes.ResultBlockSearch, error) {
	env := *h.deep
	env.BlockStore = hollowBlocks{h.deep.BlockStore, h.archive}
	return txindex.WholePages(&env, h.stock.BlockStore)(ctx, q, page, perPage, order)
}

type hollowBlocks struct {
	comet.Blocks
	archive *Archive
}

func (s hollowBlocks) LoadBlock(height int64) *cmt.Block {
	if block := s.Blocks.LoadBlock(height); block != nil {
		return block
	}
	packets, _ := s.archive.store.packetsAt(place{height, outsideTxs})
	if meta := s.LoadBlockMeta(height); meta != nil && len(packets) > 0 {
		return &cmt.Block{Header: meta.Header, Data: cmt.Data{Txs: cmt.Txs{}}, Evidence: cmt.EvidenceData{Evidence: cmt.EvidenceList{}}}
	}
	return nil
}

// blockResults gives the packet events of a pruned block that sent packets outside its transactions.
// Any other pruned height stays an error, lest it be taken for a block in which nothing happened.
func (h handlers) blockResults(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlockResults, error) {
	results, err := h.archive.config.BlockResults(h.stock, height)
	if err == nil || height == nil || *height >= h.archive.Extent().Executed {
		return results, err
	}
	events, archiveErr := h.archive.store.eventsAt(place{*height, outsideTxs})
	if archiveErr != nil || len(events) == 0 {
		return nil, errors.Join(err, archiveErr)
	}
	child, err := h.archive.Header(*height + 1)
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultBlockResults{Height: *height, FinalizeBlockEvents: events, AppHash: child.AppHash}, nil
}
