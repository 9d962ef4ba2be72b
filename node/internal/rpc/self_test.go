package rpc

import (
	"errors"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/serving"
)

func TestTheNodesOwnClientGetsWhatJSONWouldHaveGivenIt(t *testing.T) {
	lookUp := func(call *rpctypes.Context, hash []byte, _ bool) (*coretypes.ResultTx, error) {
		switch {
		case !InProcess(call.Context()) || serving.Current() != serving.Request:
			return nil, errors.New("taken for somebody else's")
		case string(hash) == "damaged":
			panic("damaged")
		case string(hash) == "missing":
			return nil, errors.New("missing")
		}
		events := []abci.Event{{Type: "é", Attributes: []abci.EventAttribute{{Key: "raw", Value: "a\xff\xfeb"}}}}
		return &coretypes.ResultTx{Hash: hash, Height: 7, Tx: []byte("tx"), TxResult: abci.ExecTxResult{Log: "\xc3", Events: events}}, nil
	}
	routes := Routes{Stock: rpccore.RoutesMap{"tx": rpcserver.NewRPCFunc(lookUp, "hash,prove")}, Lookups: &Lookups{Tx: lookUp}}
	config := cmtconfig.DefaultRPCConfig()
	config.ListenAddress = ""
	server := NewServer(config, routes, cmtlog.NewNopLogger())
	require.NoError(t, server.Listen())
	defer server.Close()
	direct, err := server.Client()
	require.NoError(t, err)

	want, err := direct.(self).HTTP.Tx(t.Context(), []byte("found"), false)
	require.NoError(t, err)
	got, err := direct.Tx(t.Context(), []byte("found"), false)
	require.NoError(t, err)
	require.Equal(t, want, got)
	for _, failure := range []string{"missing", "damaged"} {
		_, err = direct.Tx(t.Context(), []byte(failure), false)
		require.EqualError(t, err, "RPC error -32603 - Internal error: "+failure)
	}
}
