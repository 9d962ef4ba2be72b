package signer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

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

// sector is what a disk writes whole or not at all.
const sector = 512

// encodeSignState pads to a sector.
func encodeSignState(last proof) []byte {
	encoded, _ := cmtjson.Marshal(privval.FilePVLastSignState{ // only numbers and bytes
		Height: last.At.Height, Round: last.At.Round, Step: last.At.Step,
		SignBytes: last.SignBytes, Signature: last.Signature,
	})
	return fmt.Appendf(nil, "%-*s\n", sector-1, encoded)
}

func writeSignState(path string, last proof) error {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.WriteFile(path, encodeSignState(last))
}

// recorded keeps a signer's last signature in a sign-state file. A remote one has a state of its own, but without ours every restart would look like a lost disk.
type recorded struct {
	types.PrivValidator
	path string
	made os.FileInfo // the file that this process last made there
	// beside, if set, is given each signature while that is being saved.
	beside func(proof, extension)
}

func (r *recorded) SignVote(chainID string, vote *cmtproto.Vote) error {
	if err := r.PrivValidator.SignVote(chainID, vote); err != nil {
		return err
	}
	return r.saveBeside(voteProof(chainID, vote), extension{vote.Extension, vote.ExtensionSignature})
}

func (r *recorded) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := r.PrivValidator.SignProposal(chainID, proposal); err != nil {
		return err
	}
	return r.saveBeside(proposalProof(chainID, proposal), extension{})
}

// saveBeside waits for two syncs in the time of one. A first signature, which makes the file, is saved alone.
func (r *recorded) saveBeside(last proof, e extension) error {
	if r.beside != nil && r.made != nil {
		var other sync.WaitGroup
		defer other.Wait()
		other.Go(func() { r.beside(last, e) })
	}
	return r.save(last)
}

// save takes one sync if it can overwrite the file's only sector, and two if it must make a new file.
// Were a disk to tear a sector, the signature in it would show that, and the state would count as lost.
func (r *recorded) save(last proof) (err error) {
	if encoded := encodeSignState(last); len(encoded) == sector && r.overwrite(encoded) {
		return nil
	}
	r.made = nil
	if err = writeSignState(r.path, last); err == nil {
		r.made, err = os.Stat(r.path)
	}
	return err
}

func (r *recorded) overwrite(encoded []byte) bool {
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_SYNC, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if found, err := file.Stat(); err != nil || !os.SameFile(found, r.made) || found.Size() != sector {
		return false
	}
	_, err = file.Write(encoded)
	return err == nil
}
