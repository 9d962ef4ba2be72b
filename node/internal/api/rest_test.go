package api

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	"github.com/stretchr/testify/require"
)

func TestRESTsCallersBeyondTheLimitWaitAndAreAnswered(t *testing.T) {
	const limit = 2
	listener, err := listenForREST(serverconfig.APIConfig{Address: "tcp://127.0.0.1:0", MaxOpenConnections: limit})
	require.NoError(t, err)
	defer listener.HangUp()
	var accepted atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			accepted.Add(1)
			go func() {
				_, _ = io.CopyN(conn, conn, 1)
				_ = conn.Close()
			}()
		}
	}()
	callers := make([]net.Conn, 3*limit)
	for i := range callers {
		callers[i], err = net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
	}
	require.Never(t, func() bool { return accepted.Load() > limit }, 50*time.Millisecond, time.Millisecond)
	for _, caller := range callers {
		_, err := caller.Write([]byte("a"))
		require.NoError(t, err)
	}
	for _, caller := range callers {
		answer, err := io.ReadAll(caller)
		require.NoError(t, err)
		require.Equal(t, "a", string(answer))
		require.NoError(t, caller.Close())
	}
}
