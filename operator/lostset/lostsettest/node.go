// Package lostsettest stands in for a node of a chain that has stalled.
package lostsettest

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
)

// A Node answers the calls that `recover` makes.
type Node struct {
	Chain  string
	Height int64 // zero for one that has no block
	// Time is that of its last block, and Signed that of the votes for it, if that is later.
	Time, Signed time.Time
	// Next is the set that was to sign the next block.
	Next []*cmttypes.Validator
	// Params are CometBFT's defaults unless they are set.
	Params  *cmttypes.ConsensusParams
	Upgrade *upgradetypes.Plan
}

// Serve gives its address.
func (n Node) Serve(t testing.TB) string {
	if n.Next == nil {
		n.Next = []*cmttypes.Validator{cmttypes.NewValidator(ed25519.GenPrivKeyFromSecret(nil).PubKey(), 1)}
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call rpctypes.RPCRequest
		_ = json.NewDecoder(r.Body).Decode(&call)
		result, err := n.answer(call)
		response := rpctypes.NewRPCSuccessResponse(call.ID, result)
		if err != nil {
			response = rpctypes.RPCInternalError(call.ID, err)
		}
		_ = json.NewEncoder(w).Encode(response)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (n Node) answer(call rpctypes.RPCRequest) (any, error) {
	next := cmttypes.NewValidatorSet(n.Next)
	header := &cmttypes.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: n.Chain, Height: n.Height, Time: n.Time.UTC(),
		ValidatorsHash: next.Hash(), NextValidatorsHash: next.Hash(), ProposerAddress: next.Proposer.Address,
	}
	switch call.Method {
	case "status": // as one of ours may in a stall, it names the block before its last
		return &coretypes.ResultStatus{NodeInfo: p2p.DefaultNodeInfo{Network: n.Chain}, SyncInfo: coretypes.SyncInfo{LatestBlockHeight: n.Height - 1}}, nil
	case "header":
		if n.Height == 0 {
			header = nil
		}
		return &coretypes.ResultHeader{Header: header}, nil
	case "commit":
		return coretypes.NewResultCommit(header, &cmttypes.Commit{
			Height: n.Height, BlockID: cmttypes.BlockID{Hash: header.Hash(), PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: header.Hash()}},
			Signatures: []cmttypes.CommitSig{{
				BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: header.ProposerAddress, Timestamp: cmp.Or(n.Signed, n.Time).UTC(), Signature: []byte{1},
			}},
		}, false), nil
	case "consensus_params":
		return &coretypes.ResultConsensusParams{BlockHeight: n.Height + 1, ConsensusParams: *cmp.Or(n.Params, cmttypes.DefaultConsensusParams())}, nil
	case "abci_query":
		plan, err := (&upgradetypes.QueryCurrentPlanResponse{Plan: n.Upgrade}).Marshal()
		return &coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Height: n.Height, Value: plan}}, err
	case "validators":
		var params struct {
			Page int `json:"page,string"`
		}
		err := json.Unmarshal(call.Params, &params)
		page := next.Validators[(params.Page-1)*100 : min(params.Page*100, next.Size())]
		return &coretypes.ResultValidators{BlockHeight: n.Height + 1, Validators: page, Count: len(page), Total: next.Size()}, err
	}
	return nil, errors.New("no such method")
}
