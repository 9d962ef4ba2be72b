// Package testsigner is the remote signer of tests.
package testsigner

import (
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// NewServer is CometBFT's server, but gives both kinds of answer that an unmodified node takes. Three in five, the
// first among them, hold only the time and the signatures. The others repeat the request as well.
func NewServer(endpoint *privval.SignerDialerEndpoint, chainID string, key types.PrivValidator) *privval.SignerServer {
	var answers int
	terse := func() bool {
		answers++
		return (answers-1)%5 < 3
	}
	server := privval.NewSignerServer(endpoint, chainID, key)
	server.SetRequestHandler(func(key types.PrivValidator, request privvalproto.Message, chainID string) (privvalproto.Message, error) {
		reply, err := privval.DefaultValidationRequestHandler(key, request, chainID)
		if r := reply.GetSignedVoteResponse(); r != nil && terse() {
			r.Vote = cmtproto.Vote{Timestamp: r.Vote.Timestamp, Signature: r.Vote.Signature, ExtensionSignature: r.Vote.ExtensionSignature}
		} else if r := reply.GetSignedProposalResponse(); r != nil && terse() {
			r.Proposal = cmtproto.Proposal{Timestamp: r.Proposal.Timestamp, Signature: r.Proposal.Signature}
		}
		return reply, err
	})
	return server
}
