package signer

import (
	"os"
	"path/filepath"

	cmtcfg "github.com/cometbft/cometbft/config"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/durable"
)

// synced lets no signature out until the consensus log that it rests on is sure to keep its name.
// CometBFT begins new files of it, and does not sync their folder. A loss of power could undo that.
type synced struct {
	types.PrivValidator
	config *cmtcfg.Config
	log    os.FileInfo // the file of the consensus log whose name was last synced
}

func (s *synced) SignVote(chainID string, vote *cmtproto.Vote) error {
	if err := s.PrivValidator.SignVote(chainID, vote); err != nil {
		return err
	}
	return s.syncNames()
}

func (s *synced) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	if err := s.PrivValidator.SignProposal(chainID, proposal); err != nil {
		return err
	}
	return s.syncNames()
}

func (s *synced) syncNames() error {
	path := s.config.Consensus.WalFile()
	if log, err := os.Stat(path); err == nil && !os.SameFile(log, s.log) {
		for _, folder := range []string{filepath.Dir(path), filepath.Dir(filepath.Dir(path))} {
			if err := durable.Sync(folder); err != nil {
				return err
			}
		}
		s.log = log
	}
	return nil
}
