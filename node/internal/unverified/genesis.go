package unverified

import (
	"bytes"
	"errors"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// No hash covers a genesis file, so one that join has fetched is neither handed on nor kept anywhere else.

var errUnverified = errors.New("this node joined from a later state, and cannot verify a genesis file: ask a node that has the chain's own")

// RefuseGenesis replaces the routes that give the file.
func RefuseGenesis(routes rpccore.RoutesMap) {
	routes["genesis"] = rpcserver.NewRPCFunc(func(*rpctypes.Context) (*coretypes.ResultGenesis, error) {
		return nil, errUnverified
	}, "")
	routes["genesis_chunked"] = rpcserver.NewRPCFunc(func(*rpctypes.Context, uint) (*coretypes.ResultGenesisChunk, error) {
		return nil, errUnverified
	}, "chunk")
}

var genesisKey = []byte("genesisDoc")

// KeepNoGenesis denies CometBFT its copy in state.db, which it would serve for good, even once the operator has put the true file in its place.
func KeepNoGenesis(databases cmtconfig.DBProvider) cmtconfig.DBProvider {
	return func(which *cmtconfig.DBContext) (dbm.DB, error) {
		db, err := databases(which)
		if err != nil || which.ID != "state" {
			return db, err
		}
		return withoutGenesis{db}, db.DeleteSync(genesisKey) // an earlier version has left one
	}
}

type withoutGenesis struct{ dbm.DB }

func (db withoutGenesis) SetSync(key, value []byte) error {
	if bytes.Equal(key, genesisKey) {
		return nil
	}
	return db.DB.SetSync(key, value)
}
