package signer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cometbft/cometbft/crypto"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
)

// readSignState reads CometBFT's sign-state file. The file carries its last
// signature, so damage shows: a flipped digit could otherwise make the signer
// wait for a height that never comes, or take back a vote.
func readSignState(path, chainID string, pub crypto.PubKey) (proof, error) {
	encoded, err := os.ReadFile(filepath.Clean(path))
	if err != nil {
		return proof{}, err
	}
	var state privval.FilePVLastSignState
	if err := cmtjson.Unmarshal(encoded, &state); err != nil {
		return proof{}, fmt.Errorf("%w: %w", errDamaged, err)
	}
	last := proof{Position{state.Height, state.Round, state.Step}, state.SignBytes, state.Signature}
	if last.SignBytes == nil && last.Signature == nil {
		return last, nil // a new file, or one that an operator wrote
	}
	if err := last.verify(chainID, pub); err != nil {
		return proof{}, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return last, nil
}

var errDamaged = errors.New("damaged")

func writeSignState(path string, last proof) error {
	encoded, err := cmtjson.MarshalIndent(privval.FilePVLastSignState{
		Height: last.At.Height, Round: last.At.Round, Step: last.At.Step,
		SignBytes: last.SignBytes, Signature: last.Signature,
	}, "", "  ")
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, encoded)
}

// recorded is a signer whose own state is out of our sight. It keeps a
// sign-state file beside it, without which every restart would look like a lost disk.
type recorded struct {
	types.PrivValidator
	path string
}

func (r recorded) SignVote(chainID string, vote *cmtproto.Vote) error {
	if err := r.PrivValidator.SignVote(chainID, vote); err != nil {
		return err
	}
	return writeSignState(r.path, voteProof(chainID, vote))
}

func (r recorded) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := r.PrivValidator.SignProposal(chainID, proposal); err != nil {
		return err
	}
	return writeSignState(r.path, proposalProof(chainID, proposal))
}
