package ibcclienttest

import (
	"net"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/cosmos/cosmos-sdk/client"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	servergrpc "github.com/cosmos/cosmos-sdk/server/grpc"
	"github.com/stretchr/testify/require"
)

// ServeGRPC serves the SDK's gRPC until the test ends, for clients that need it, and returns its host:port.
func (c *Chain) ServeGRPC() string {
	rpc, err := rpchttp.New("http://"+c.RPC, "/websocket")
	require.NoError(c.t, err)
	clientCtx := client.Context{}.WithClient(rpc).WithChainID(c.ID()).
		WithCodec(c.App.AppCodec()).WithInterfaceRegistry(c.App.InterfaceRegistry()).WithTxConfig(c.App.TxConfig())
	config := serverconfig.DefaultConfig()
	c.App.RegisterTxService(clientCtx)
	c.App.RegisterTendermintService(clientCtx)
	c.App.RegisterNodeService(clientCtx, *config)
	server, err := servergrpc.NewGRPCServer(clientCtx, c.App, config.GRPC)
	require.NoError(c.t, err)
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	go server.Serve(listener) //nolint:errcheck // it ends with the test
	c.t.Cleanup(server.Stop)
	return listener.Addr().String()
}
