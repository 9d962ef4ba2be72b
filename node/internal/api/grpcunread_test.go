package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	"example.org/changeover/node/internal/fair"
)

//nolint:staticcheck // the SDK serves only this version
func TestOnlyUnreadAnswersOfReflectionAreRefused(t *testing.T) {
	for _, reads := range []bool{true, false} {
		client, refused := reflection.NewServerReflectionClient(serveLookups(t)(nil)), false
		request := &reflection.ServerReflectionRequest{Host: strings.Repeat("a", testRoom/8), MessageRequest: &reflection.ServerReflectionRequest_ListServices{}}
		for i := 0; i < 20 && !refused; i++ {
			stream, err := client.ServerReflectionInfo(t.Context())
			if refused = err != nil || stream.Send(request) != nil || stream.CloseSend() != nil; refused {
				break
			}
			head, _ := stream.Header()
			if refused = head == nil; reads {
				answer, err := stream.Recv()
				require.NoError(t, err)
				require.NotEmpty(t, answer.GetListServicesResponse().GetService())
			}
		}
		require.Equal(t, !reads, refused)
	}
}

func TestSmallAnswersThatAreReadGiveBackTheirRoom(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // a collection would do it too
	var failures atomic.Int64
	client := txtypes.NewServiceClient(serveLookups(t)(func(conn net.Conn) net.Conn { return watched{conn, &failures} }))
	for range 2 * testRoom / streamBytes {
		_, err := client.GetTx(t.Context(), &txtypes.GetTxRequest{Hash: "1"})
		require.NoError(t, err)
		_, err = client.GetTx(t.Context(), &txtypes.GetTxRequest{Hash: "empty"})
		require.NoError(t, err)
	}
	require.Zero(t, failures.Load())
}

// stingy grants no window beyond the first.
type stingy struct{ net.Conn }

func (s stingy) Write(sent []byte) (int, error) {
	const windowUpdate = 8
	rest := bytes.TrimPrefix(sent, []byte(clientPreface))
	kept := bytes.Clone(sent[:len(sent)-len(rest)])
	for len(rest) > 0 {
		size := frameHeadBytes + int(binary.BigEndian.Uint32(rest)>>8)
		if rest[3] != windowUpdate {
			kept = append(kept, rest[:size]...)
		}
		rest = rest[size:]
	}
	_, err := s.Conn.Write(kept)
	return len(sent), err
}

func TestSmallUnreadAnswersTakeRoom(t *testing.T) {
	var failures atomic.Int64
	conn, refused := serveLookups(t)(func(conn net.Conn) net.Conn { return watched{stingy{conn}, &failures} }), false
	for i := 0; i < 5*testRoom/30_000 && !refused; i++ {
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, GetTx)
		if refused = err != nil || stream.SendMsg(&txtypes.GetTxRequest{Hash: "30000"}) != nil; !refused {
			head, _ := stream.Header()
			refused = head == nil
		}
	}
	require.True(t, refused || failures.Load() > 0, "five times the room was kept")
}

// atOnce is how many of 40 calls begin before any has ended. All must be answered. It needs a bubble.
func atOnce(t *testing.T, method string, request []byte) int {
	g, done := gatedRegistrar{api: New(nil, nil, nil), open: t.Context(), room: fair.NewPool(callsBytes)}, make(chan struct{})
	var running atomic.Int64
	for range 40 {
		go func() {
			_, _ = g.inRoom(t.Context(), method, request, func(context.Context, []byte) ([]byte, error) {
				running.Add(1)
				<-done
				return nil, nil
			})
		}()
	}
	synctest.Wait()
	began := running.Load()
	close(done)
	synctest.Wait()
	require.EqualValues(t, 40, running.Load())
	return int(began)
}

func TestOnlyLargeBroadcastsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 40, atOnce(t, BroadcastTx, make([]byte, largeRequest)))
		require.Equal(t, largeAtOnce, atOnce(t, BroadcastTx, make([]byte, largeRequest+1)))
	})
}

func TestTheSDKsSearchesBuildTheirPagesAFewAtATime(t *testing.T) {
	request, err := (&txtypes.GetTxsEventRequest{Query: "message.module='bank'", Limit: 100}).Marshal()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) { require.Less(t, atOnce(t, GetTxsEvent, request), 40, "all are built at once") })
}
