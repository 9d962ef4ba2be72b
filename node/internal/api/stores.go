package api

import (
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/results"
	"example.org/changeover/node/internal/rpc"
)

// The stores give answers, and know nothing of routes. These put them in the place of CometBFT's.

// A Shelf has blocks that the node's own stores lack.
type Shelf interface {
	Block(*rpccore.Environment, *int64) (*coretypes.ResultBlock, error)
	BlockResults(*rpccore.Environment, *int64) (*coretypes.ResultBlockResults, error)
}

// Searches count every match in the chain, or fail.
type Searches interface {
	TxSearch(call *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*coretypes.ResultTxSearch, error)
	BlockSearch(call *rpctypes.Context, query string, page, perPage *int, orderBy string) (*coretypes.ResultBlockSearch, error)
}

// An Archive has what relayers and light clients need of pruned blocks.
type Archive interface {
	Searches
	Commit(*rpctypes.Context, *int64) (*coretypes.ResultCommit, error)
	Header(*rpctypes.Context, *int64) (*coretypes.ResultHeader, error)
	BlockResults(*rpctypes.Context, *int64) (*coretypes.ResultBlockResults, error)
	Blockchain(call *rpctypes.Context, lowest, highest int64) (*coretypes.ResultBlockchainInfo, error)
	Evidence(*rpctypes.Context, int64) (*cmttypes.EvidenceData, error)
	Handoff(*rpctypes.Context, cmtbytes.HexBytes) (*admit.Handoff, error)
	// Deep has stores that go back as far as the archive.
	Deep() *rpccore.Environment
}

const txSearchParams, blockSearchParams = "query,prove,page,per_page,order_by", "query,page,per_page,order_by"

// ServeShelf replaces /block and /block_results.
func ServeShelf(routes rpccore.RoutesMap, env *rpccore.Environment, shelf Shelf) {
	routes["block"] = rpc.BlockRoute(env, func(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlock, error) {
		return shelf.Block(env, height)
	})
	routes["block_results"] = rpc.BlockRoute(env, func(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlockResults, error) {
		return shelf.BlockResults(env, height)
	})
}

// ServeSearches is for a node with no archive.
func ServeSearches(routes rpccore.RoutesMap, searches Searches) {
	routes["tx_search"] = rpcserver.NewRPCFunc(searches.TxSearch, txSearchParams)
	routes["block_search"] = rpcserver.NewRPCFunc(searches.BlockSearch, blockSearchParams)
}

// ServeArchive replaces the routes that relayers and light clients use. The others are left alone: /status and /block still tell the truth about what is pruned.
func ServeArchive(routes rpccore.RoutesMap, env *rpccore.Environment, archive Archive) {
	routes["commit"] = rpc.CommitRoute(env, archive.Commit)
	routes["header"] = rpc.BlockRoute(env, archive.Header)
	routes["validators"] = rpc.ValidatorsRoute(archive.Deep())
	routes["blockchain"] = rpc.BlockchainRoute(env, archive.Blockchain)
	routes["block_results"] = rpc.BlockRoute(env, func(call *rpctypes.Context, height *int64) (*results.Block, error) {
		found, err := archive.BlockResults(call, height)
		if err != nil {
			return nil, err
		}
		return results.Of(found), nil
	})
	routes["tx_search"] = rpcserver.NewRPCFunc(func(call *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*results.Search, error) {
		found, err := archive.TxSearch(call, query, prove, page, perPage, orderBy)
		if err != nil {
			return nil, err
		}
		return results.OfSearch(found), nil
	}, txSearchParams)
	routes["block_search"] = rpcserver.NewRPCFunc(archive.BlockSearch, blockSearchParams)
	routes[admit.EvidenceRoute] = rpcserver.NewRPCFunc(archive.Evidence, "height", rpcserver.Cacheable())
	routes[admit.HandoffRoute] = rpcserver.NewRPCFunc(archive.Handoff, "hash", rpcserver.Cacheable())
}
