package api

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	gogoproto "github.com/cosmos/gogoproto/proto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/lazy"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/undecoded"
)

// A request can decode to many times its size, and a short one can ask for the whole state in one page.
const (
	decodedPerByte = 32
	// A query that is larger than smallRequest, or asks for more than smallPage, runs as one of largeAtOnce. One above largeRequest runs alone.
	smallRequest, largeRequest  = 16 << 10, 1 << 20
	smallPage, largestPage      = 1000, 50_000
	largeAtOnce, searchesAtOnce = 4, 6
	// longestTurn keeps a query that is stuck from holding up the others.
	longestTurn = time.Minute
	// An address may have queriesOfOne running. All may have twice that, and up to mostQueries with those that have outlasted a briefTurn.
	queriesOfOne, mostQueries, briefTurn = 16, 256, time.Second
	// broadcastTurn is shorter, since a broadcast may wait for one that is behind it.
	broadcastTurn = 10 * time.Second

	// blockWithTxs is bounded by its block, and gives no next key that would show a page to be cut.
	blockWithTxs = "/cosmos.tx.v1beta1.Service/GetBlockWithTxs"

	// These are fields of the SDK's PageRequest and PageResponse.
	limitField, nextKeyField = 3, 1
)

var errPageTooLarge = status.Errorf(codes.InvalidArgument, "the answer has more than %d items: ask for it in pages, with a pagination.limit of at most that", largestPage)

// limits bound a query of the SDK's, whether that comes by gRPC, by REST or as an ABCI query.
type limits struct {
	large, largest *fair.Turns
	// A search's request is small, but its page may have 32 MB.
	broadcasts, searches *fair.Turns
	// One of the lookups decodes a transaction with its events, or a block. Simulations wait for the application's lock.
	lookups, simulations *fair.Turns
	// Queries of the state may be slow, and share the cores in slices. So do REST's routes that are the application's own.
	queries, routes *fair.Turns
	pagings         sync.Map // by method, of those that exist
}

func newLimits() *limits {
	few := func() *fair.Turns {
		return fair.NewTurns(2*largeAtOnce, longestTurn).AtMost(largeAtOnce, 2*largeAtOnce)
	}
	many := func() *fair.Turns { return fair.NewTurns(2*queriesOfOne, briefTurn).AtMost(queriesOfOne, mostQueries) }
	return &limits{
		large: fair.NewTurns(largeAtOnce, longestTurn), largest: fair.NewTurns(1, longestTurn),
		broadcasts: fair.NewTurns(largeAtOnce, broadcastTurn), searches: fair.NewTurns(searchesAtOnce, longestTurn),
		lookups: few(), simulations: few(), queries: many(), routes: many(),
	}
}

// awaitBroadcast gives a turn to one of over largeRequest by gRPC, whose work goes on when its connection has lost its room. open lasts until the stop.
func (l *limits) awaitBroadcast(call, open context.Context, size int) (end func(), err error) {
	if size <= largeRequest {
		return func() {}, nil
	}
	ctx, cancel := lazy.Either(call, open)
	defer cancel()
	client, _ := callerOf(call)
	if end, err = l.broadcasts.Await(ctx, client); err != nil && open.Err() != nil {
		err = rpc.ErrStopping
	}
	return end, err
}

type encodedHandler func(ctx context.Context, request []byte) (reply []byte, _ error)

// within gives every call a turn, which covers its work and its encoding, and so bounds the memory of all.
// It takes any limit for a page, since relayers ask for everything. It fails if there is too much, and never gives a part for the whole.
func (l *limits) within(ctx context.Context, client fair.Client, method string, request []byte, answer encodedHandler) ([]byte, error) {
	paging := l.pagingOf(method)
	limit, err := paging.limitIn(request)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "the request is malformed: %v", err)
	}
	rpc.KeepTurn(ctx, func() {}) // it waits for one with none
	yielding, end, err := rpc.AwaitTurn(ctx, l.turnsFor(method, len(request), limit), client)
	if err != nil {
		return nil, err
	}
	defer rpc.KeepTurn(ctx, end)
	if len(request) <= smallRequest { // only its turn bounds what a larger one has decoded to
		ctx = yielding
	}
	if limit <= largestPage || method == blockWithTxs {
		return answer(ctx, request)
	}
	return paging.longList(ctx, request, limit, answer)
}

// turnsFor leaves no method out. Each kind has its own, so that a crowd of one kind holds up no other.
func (l *limits) turnsFor(method string, size int, page uint64) *fair.Turns {
	switch {
	case size > largeRequest:
		return l.largest
	case size > smallRequest || page > smallPage:
		return l.large
	case method == GetTxsEvent:
		return l.searches
	case simulates(method) || method == ABCIQuery:
		return l.simulations
	case isRelayed(method):
		return l.lookups
	default:
		return l.queries
	}
}

// paging has the fields in which a method's request and reply speak of pages. They are 0 if it has none.
type paging struct{ request, reply protowire.Number }

func (l *limits) pagingOf(method string) paging {
	name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(method, "/"), "/", "."))
	if known, found := l.pagings.Load(name); found {
		return known.(paging)
	}
	found, _ := gogoproto.HybridResolver.FindDescriptorByName(name) // a store's path is no method
	described, exists := found.(protoreflect.MethodDescriptor)
	if !exists {
		return paging{}
	}
	p := paging{fieldOf(described.Input(), "PageRequest"), fieldOf(described.Output(), "PageResponse")}
	l.pagings.Store(name, p)
	return p
}

func fieldOf(message protoreflect.MessageDescriptor, kind protoreflect.FullName) protowire.Number {
	for i := range message.Fields().Len() {
		if field := message.Fields().Get(i); field.Message() != nil && field.Message().FullName() == "cosmos.base.query.v1beta1."+kind {
			return field.Number()
		}
	}
	return 0
}

// limitIn takes the last, as a decoder does.
func (p paging) limitIn(request []byte) (limit uint64, err error) {
	if p.request != 0 {
		err = undecoded.Each(request, undecoded.Path{p.request, limitField}, protowire.VarintType, func(value []byte) { limit, _ = protowire.ConsumeVarint(value) })
	}
	return limit, err
}

// withLimit says it again at the end, which a decoder merges with the rest.
func (p paging) withLimit(request []byte, limit uint64) []byte {
	page := protowire.AppendVarint(protowire.AppendTag(nil, limitField, protowire.VarintType), limit)
	return protowire.AppendBytes(protowire.AppendTag(slices.Clip(request), p.request, protowire.BytesType), page)
}

func (p paging) goesOn(reply []byte) (more bool) {
	err := undecoded.Each(reply, undecoded.Path{p.reply, nextKeyField}, protowire.BytesType, func(key []byte) { more = len(key) > 0 })
	return more || err != nil
}
