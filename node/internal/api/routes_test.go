package api

import (
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cometbft/cometbft/store"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/home"
)

func TestANodeWithNoBlockRefusesToNameTheLatest(t *testing.T) {
	config := cmtconfig.TestConfig()
	blocks, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: "blockstore", Config: config})
	require.NoError(t, err)
	a := &API{home: &home.Home{Comet: config}, env: &rpccore.Environment{BlockStore: store.NewBlockStore(blocks)}}
	_, err = a.Routes().Lookups.Block(&rpctypes.Context{}, nil)
	require.ErrorContains(t, err, "catching up", "it answers with null")
}
