// Package transport_test compares two ways of moving chunks between nodes, on loopback.
//
//	go test ./lab/bench/transport -bench . -count 3
package transport_test

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p/conn"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"
)

const chunkBytes = 2 << 20

// measure reports the CPU time of both ends together.
func measure(b *testing.B, move func()) {
	cpu := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	b.SetBytes(chunkBytes)
	before := cpu()
	for b.Loop() {
		move()
	}
	b.ReportMetric((cpu()-before)/(float64(b.N)*chunkBytes/1e9), "cpu-s/GB")
}

func randomChunk() []byte {
	chunk := make([]byte, chunkBytes)
	_, _ = rand.Read(chunk)
	return chunk
}

func BenchmarkHTTP(b *testing.B) {
	chunk := randomChunk()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(chunk) }))
	defer server.Close()
	measure(b, func() {
		response, err := server.Client().Get(server.URL)
		require.NoError(b, err)
		_, err = io.ReadFull(response.Body, make([]byte, chunkBytes))
		require.NoError(b, err)
		_, _ = io.Copy(io.Discard, response.Body)
		require.NoError(b, response.Body.Close())
	})
}

// BenchmarkCometBFT has no rate limit and no flush delay, which favours it.
func BenchmarkCometBFT(b *testing.B) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	received := make(chan struct{})
	open := func(raw net.Conn, err error) *conn.MConnection {
		require.NoError(b, err)
		secret, err := conn.MakeSecretConnection(raw, ed25519.GenPrivKey())
		require.NoError(b, err)
		config := conn.DefaultMConnConfig()
		config.SendRate, config.RecvRate, config.FlushThrottle = 1<<40, 1<<40, time.Microsecond
		channels := []*conn.ChannelDescriptor{{ID: 1, Priority: 1, RecvMessageCapacity: 2 * chunkBytes}}
		c := conn.NewMConnectionWithConfig(secret, channels, func(_ byte, message []byte) {
			_ = proto.Unmarshal(message, &syncproto.ChunkResponse{})
			received <- struct{}{}
		}, func(any) {}, config)
		c.SetLogger(log.NewNopLogger())
		require.NoError(b, c.Start())
		b.Cleanup(func() { _ = c.Stop() })
		return c
	}
	go func() { open(listener.Accept()) }()
	sender, chunk := open(net.Dial("tcp", listener.Addr().String())), randomChunk()
	measure(b, func() {
		message, err := proto.Marshal(&syncproto.ChunkResponse{Chunk: chunk})
		require.NoError(b, err)
		require.True(b, sender.Send(1, message))
		<-received
	})
}
