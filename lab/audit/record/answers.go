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
	encoded, err := EncodeResults(results)
	if err != nil {
		return nil, err
	}
	return NewBlockWith(block, encoded)
}

// NewBlockWith is NewBlock for what [EncodeResults] returned.
func NewBlockWith(block *cmttypes.Block, results []byte) (*Block, error) {
	proto, err := block.ToProto()
	if err != nil {
		return nil, fmt.Errorf("encoding a block: %w", err)
	}
	kept := Block{Results: results}
	if kept.Block, err = proto.Marshal(); err != nil {
		return nil, fmt.Errorf("encoding a block: %w", err)
	}
	return &kept, nil
}

// EncodeResults makes an answer to /block_results into a [Block]'s Results.
func EncodeResults(results *coretypes.ResultBlockResults) ([]byte, error) {
	response := abci.ResponseFinalizeBlock{
		Events:                results.FinalizeBlockEvents,
		TxResults:             results.TxsResults,
		ValidatorUpdates:      results.ValidatorUpdates,
		ConsensusParamUpdates: results.ConsensusParamUpdates,
		AppHash:               results.AppHash,
	}
	encoded, err := response.Marshal()
	if err != nil {
		return nil, fmt.Errorf("encoding a block's results: %w", err)
	}
	return encoded, nil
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
