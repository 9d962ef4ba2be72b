package record

import (
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// NewHeader keeps an answer to /commit.
func NewHeader(signed *cmttypes.SignedHeader) (*Header, error) {
	bz, err := signed.ToProto().Marshal()
	if err != nil {
		return nil, fmt.Errorf("encoding a header: %w", err)
	}
	return &Header{Signed: bz}, nil
}

// NewValidators keeps an answer to /validators.
func NewValidators(height int64, members []*cmttypes.Validator) *Validators {
	set := &Validators{Height: height}
	for _, member := range members {
		if member != nil && member.PubKey != nil {
			set.Members = append(set.Members, Validator{PubKey: member.PubKey.Bytes(), Power: member.VotingPower})
		}
	}
	return set
}

// NewBlock keeps the answers to /block and /block_results.
func NewBlock(block *cmttypes.Block, results *coretypes.ResultBlockResults) (*Block, error) {
	proto, err := block.ToProto()
	if err != nil {
		return nil, fmt.Errorf("encoding a block: %w", err)
	}
	var kept Block
	if kept.Block, err = proto.Marshal(); err != nil {
		return nil, fmt.Errorf("encoding a block: %w", err)
	}
	response := abci.ResponseFinalizeBlock{
		Events:                results.FinalizeBlockEvents,
		TxResults:             results.TxsResults,
		ValidatorUpdates:      results.ValidatorUpdates,
		ConsensusParamUpdates: results.ConsensusParamUpdates,
		AppHash:               results.AppHash,
	}
	if kept.Results, err = response.Marshal(); err != nil {
		return nil, fmt.Errorf("encoding a block's results: %w", err)
	}
	return &kept, nil
}

// NewQuery keeps an ABCI query and its answer.
func NewQuery(path string, data []byte, response abci.ResponseQuery) (*Query, error) {
	bz, err := response.Marshal()
	if err != nil {
		return nil, fmt.Errorf("encoding a query's answer: %w", err)
	}
	return &Query{Path: path, Data: data, Response: bz}, nil
}

// NewVote keeps a vote.
func NewVote(vote *cmttypes.Vote) (*Vote, error) {
	bz, err := vote.ToProto().Marshal()
	if err != nil {
		return nil, fmt.Errorf("encoding a vote: %w", err)
	}
	return &Vote{Vote: bz}, nil
}
