package archive

import (
	"errors"
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmt "github.com/cometbft/cometbft/types"
)

// A lightBlock is a [Block] unpacked, with the two validator sets that its header names.
type lightBlock struct {
	header     *cmt.Header
	commit     *cmt.Commit
	evidence   cmtproto.EvidenceList // left encoded until it has been verified
	priorities []int64               // nil if they are unknown
	executed   bool                  // by this node, whose own the priorities then are
	signers    *storedSet
	successors *storedSet
}

// findSet looks a validator set up by its hash.
type findSet func(hash []byte) (*storedSet, error)

var errMalformedCommit = errors.New("the packed commit is malformed")

func (b *lightBlock) validatorSet() *cmt.ValidatorSet {
	return b.signers.validatorSet(b.header.ProposerAddress, b.priorities)
}

func (b *lightBlock) pack() *Block {
	commit := PackedCommit{Round: b.commit.Round, Parts: b.commit.BlockID.PartSetHeader.ToProto()}
	for _, vote := range b.commit.Signatures {
		commit.Flags = append(commit.Flags, byte(vote.BlockIDFlag))
		if vote.BlockIDFlag != cmt.BlockIDFlagAbsent {
			commit.Seconds = append(commit.Seconds, vote.Timestamp.Unix()-b.header.Time.Unix())
			commit.Nanos = append(commit.Nanos, uint32(vote.Timestamp.Nanosecond()))
			commit.Signatures = append(commit.Signatures, vote.Signature)
		}
	}
	return &Block{Header: *b.header.ToProto(), Commit: commit, Evidence: b.evidence, Priorities: b.priorities}
}

// unpack checks that the block is well formed. It does not check that it is the chain's.
func (b *Block) unpack(find findSet) (*lightBlock, error) {
	header, err := cmt.HeaderFromProto(&b.Header)
	if err != nil {
		return nil, err
	}
	block := &lightBlock{header: &header, evidence: b.Evidence, priorities: b.Priorities}
	if block.signers, err = find(header.ValidatorsHash); err != nil {
		return nil, err
	}
	if block.successors, err = find(header.NextValidatorsHash); err != nil {
		return nil, err
	}
	if len(b.Priorities) > 0 && len(b.Priorities) != len(block.signers.validators) {
		return nil, fmt.Errorf("%d priorities for %d validators", len(b.Priorities), len(block.signers.validators))
	}
	if block.commit, err = b.Commit.unpack(&header, block.signers); err != nil {
		return nil, err
	}
	return block, nil
}

func (c *PackedCommit) unpack(header *cmt.Header, signers *storedSet) (*cmt.Commit, error) {
	votes := len(c.Signatures)
	if len(c.Flags) != len(signers.validators) || len(c.Seconds) != votes || len(c.Nanos) != votes {
		return nil, errMalformedCommit
	}
	parts, err := cmt.PartSetHeaderFromProto(&c.Parts)
	if err != nil {
		return nil, err
	}
	commit := &cmt.Commit{
		Height:     header.Height,
		Round:      c.Round,
		BlockID:    cmt.BlockID{Hash: header.Hash(), PartSetHeader: *parts},
		Signatures: make([]cmt.CommitSig, len(c.Flags)),
	}
	next := 0
	for i, flag := range c.Flags {
		vote := &commit.Signatures[i]
		if vote.BlockIDFlag = cmt.BlockIDFlag(flag); vote.BlockIDFlag == cmt.BlockIDFlagAbsent {
			continue
		}
		if next == votes {
			return nil, errMalformedCommit
		}
		vote.ValidatorAddress = signers.validators[i].Address
		vote.Timestamp = time.Unix(header.Time.Unix()+c.Seconds[next], int64(c.Nanos[next])).UTC()
		vote.Signature = c.Signatures[next]
		// CometBFT panics when it hashes a time that protobuf cannot hold.
		if year := vote.Timestamp.Year(); year < 1 || year > 9999 {
			return nil, errMalformedCommit
		}
		next++
	}
	return commit, commit.ValidateBasic()
}
