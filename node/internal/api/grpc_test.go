package api

import (
	"context"
	"math"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/server/grpc/gogoreflection"
	"github.com/cosmos/cosmos-sdk/types/query"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/home"
)

const testRoom = 4 << 20

type lookups struct {
	*txtypes.UnimplementedServiceServer
}

func (lookups) GetTx(_ context.Context, request *txtypes.GetTxRequest) (*txtypes.GetTxResponse, error) {
	if request.Hash == "panic" {
		panic("planted")
	}
	if request.Hash == "empty" {
		return &txtypes.GetTxResponse{}, nil
	}
	if size, err := strconv.Atoi(request.Hash); err == nil {
		return &txtypes.GetTxResponse{Tx: &txtypes.Tx{Signatures: [][]byte{make([]byte, size)}}}, nil
	}
	return &txtypes.GetTxResponse{Tx: &txtypes.Tx{Signatures: [][]byte{make([]byte, testRoom/4)}}}, nil
}

// serveLookups returns a way to connect. wrap may stand between a client and its socket.
func serveLookups(t *testing.T) func(wrap func(net.Conn) net.Conn) *grpc.ClientConn {
	messages := codec.NewProtoCodec(codectypes.NewInterfaceRegistry()).GRPCCodec()
	answers := unread{fair.NewPool(testRoom), fair.NewPool(testRoom)}
	server := grpc.NewServer(append(answers.interceptors(messages, newLimits().lookups), grpc.ForceServerCodecV2(encodedCodec{messages}), grpc.StatsHandler(arrivals{}))...)
	gogoreflection.Register(server)
	txtypes.RegisterServiceServer(gatedRegistrar{server, New(&home.Home{Log: log.NewNopLogger()}, nil, nil), messages, t.Context(), answers.large, answers, &ownCalls{methods: map[string]ownMethod{}}}, lookups{})
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(meteredListener{fair.Listen(socket, 0), fair.NewPool(testRoom)}) }()
	t.Cleanup(server.Stop)
	return func(wrap func(net.Conn) net.Conn) *grpc.ClientConn {
		conn, err := grpc.NewClient(socket.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(messages)),
			grpc.WithStaticStreamWindowSize(64<<10), grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
				conn, err := net.Dial("tcp", address)
				if err == nil && wrap != nil {
					conn = wrap(conn)
				}
				return conn, err
			}))
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func TestAPanicEndsOnlyItsOwnCall(t *testing.T) {
	_, err := txtypes.NewServiceClient(serveLookups(t)(nil)).GetTx(t.Context(), &txtypes.GetTxRequest{Hash: "panic"})
	require.Equal(t, codes.Internal, status.Code(err), err)
}

// watched counts the reads that have failed, as when the server has hung up.
type watched struct {
	net.Conn
	failures *atomic.Int64
}

func (w watched) Read(into []byte) (int, error) {
	n, err := w.Conn.Read(into)
	if err != nil {
		w.failures.Add(1)
	}
	return n, err
}

func TestOnlyAClientThatLeavesItsAnswersUnreadLosesItsConnection(t *testing.T) {
	var failures atomic.Int64
	conn := serveLookups(t)(func(conn net.Conn) net.Conn { return watched{conn, &failures} })
	for range 20 {
		_, err := txtypes.NewServiceClient(conn).GetTx(t.Context(), &txtypes.GetTxRequest{Hash: string(make([]byte, testRoom/8))})
		require.NoError(t, err)
	}
	require.Zero(t, failures.Load())

	refused := false
	for i := 0; i < 20 && !refused; i++ {
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, GetTx)
		if refused = err != nil || stream.SendMsg(&txtypes.GetTxRequest{}) != nil; !refused {
			head, _ := stream.Header()
			refused = head == nil
		}
	}
	require.True(t, refused || failures.Load() > 0, "five times the room was kept")
}

func TestCallsWhoseRequestsNeverComeTakeRoom(t *testing.T) {
	var failures atomic.Int64
	conn := serveLookups(t)(func(conn net.Conn) net.Conn { return watched{conn, &failures} })
	for range 2 * testRoom / streamBytes {
		_, _ = conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, GetTx) // the server may have hung up
	}
	require.Eventually(t, func() bool { return failures.Load() > 0 }, time.Minute, time.Millisecond)
}

func TestCallsBesideAnOpenStreamGiveBackTheirRoom(t *testing.T) {
	var failures atomic.Int64
	conn := serveLookups(t)(func(conn net.Conn) net.Conn { return watched{conn, &failures} })
	_, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, GetTx)
	require.NoError(t, err)
	for range 2 * testRoom / streamBytes {
		_, err := txtypes.NewServiceClient(conn).BroadcastTx(t.Context(), &txtypes.BroadcastTxRequest{TxBytes: make([]byte, streamBytes)})
		require.Equal(t, codes.Unimplemented, status.Code(err), err)
	}
	require.Zero(t, failures.Load())
}

func TestAllButMessagesIsOverheadHoweverItIsRead(t *testing.T) {
	const data, empty, ping = "\x00\x00\x05\x00\x00\x00\x00\x00\x01hello", "\x00\x00\x00\x00\x01\x00\x00\x00\x01", "\x00\x00\x08\x06\x00\x00\x00\x00\x0012345678"
	sent := []byte(clientPreface + data + ping + data + empty + ping)
	for size := range len(sent) {
		f := frames{left: len(clientPreface)}
		for read := range slices.Chunk(sent, size+1) {
			require.Len(t, read, f.weigh(read))
		}
		require.EqualValues(t, len(sent)-2*len("hello"), f.overhead.Load())
	}
}

func TestAQueryForEverythingIsAnsweredWholeOrRefused(t *testing.T) {
	ask := func(limit, stored uint64) (res *abci.ResponseQuery, read uint64) {
		data, err := (&banktypes.QueryAllBalancesRequest{Address: "a", Pagination: &query.PageRequest{Limit: limit, Reverse: true}}).Marshal()
		require.NoError(t, err)
		req := &abci.RequestQuery{Path: "/cosmos.bank.v1beta1.Query/AllBalances", Data: data}
		res, err = New(nil, nil, nil).overABCI(t.Context(), req, func(_ context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
			var request banktypes.QueryAllBalancesRequest
			require.NoError(t, request.Unmarshal(req.Data))
			require.True(t, request.Pagination.Reverse)
			page := &query.PageResponse{}
			if read = min(stored, request.Pagination.Limit); read < stored {
				page.NextKey = []byte("next")
			}
			value, err := (&banktypes.QueryAllBalancesResponse{Pagination: page}).Marshal()
			return &abci.ResponseQuery{Value: value}, err
		})
		require.NoError(t, err)
		return res, read
	}
	res, read := ask(math.MaxUint64, 1<<30)
	require.EqualValues(t, largestPage, read)
	require.True(t, res.IsErr())
	require.Contains(t, res.Log, "ask for it in pages")
	for limit, stored := range map[uint64]uint64{math.MaxUint64: largestPage, largestPage: 1 << 30} {
		res, read = ask(limit, stored)
		require.True(t, res.IsOK(), res.Log)
		require.EqualValues(t, largestPage, read)
	}
}

func TestLargeRequestsAreDecodedAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clients = 40
		for size, atOnce := range map[int]int64{smallRequest: largeAtOnce, largeRequest: largeAtOnce, largeRequest + 1: 1} {
			a, data, done := New(nil, nil, nil), make([]byte, size), make(chan struct{})
			var running atomic.Int64
			for range clients {
				go func() {
					_, _ = a.overABCI(t.Context(), &abci.RequestQuery{Path: Simulate, Data: data}, func(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error) {
						running.Add(1)
						<-done
						return &abci.ResponseQuery{}, nil
					})
				}()
			}
			synctest.Wait()
			began := running.Load()
			close(done)
			synctest.Wait()
			require.Equal(t, atOnce, began)
			require.EqualValues(t, clients, running.Load())
		}
	})
}

func FuzzAPagesLimitIsReadAsTheSDKReadsIt(f *testing.F) {
	for _, seed := range []string{"", "\x12\x02\x18\x07", "\x12\x02\x18\x07\x12\x02\x18\x09", "\x12\x02\x18\x07\x12\x00", "\x12\x05"} {
		f.Add([]byte(seed))
	}
	paging := newLimits().pagingOf("/cosmos.bank.v1beta1.Query/AllBalances")
	f.Fuzz(func(t *testing.T, data []byte) {
		var request banktypes.QueryAllBalancesRequest
		if limit, err := paging.limitIn(data); err == nil && request.Unmarshal(data) == nil {
			require.Equal(t, request.Pagination.GetLimit(), limit)
			require.Zero(t, testing.AllocsPerRun(100, func() { _, _ = paging.limitIn(data) }))
		}
	})
}
