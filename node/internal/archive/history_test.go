package archive

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
)

// A history makes up a chain of light blocks a second apart, without running consensus.
type history struct {
	keys       map[string]crypto.PrivKey
	set        *cmt.ValidatorSet
	storedSet  *storedSet
	last       *lightBlock
	random     *rand.ChaCha8
	churnEvery int64
	// Signing is what makes a long history slow to make. Past this many, signatures are random bytes.
	realSignatures int
}

func newHistory(validators int) *history {
	h := &history{keys: map[string]crypto.PrivKey{}, random: rand.NewChaCha8([32]byte{}), churnEvery: 30, realSignatures: validators}
	var members []*cmt.Validator
	for rank := range validators {
		key := ed25519.GenPrivKeyFromSecret(fmt.Append(nil, rank))
		h.keys[string(key.PubKey().Address())] = key
		members = append(members, cmt.NewValidator(key.PubKey(), int64(1e7/math.Pow(float64(rank+1), 0.9))))
	}
	h.set = cmt.NewValidatorSet(members)
	h.storedSet = must(storedSetOf(h.set))
	return h
}

func (h *history) bytes(n int) []byte {
	bytes := make([]byte, n)
	must(h.random.Read(bytes))
	return bytes
}

func (h *history) next() *lightBlock {
	header := &cmt.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: testChainID,
		Height: 1, Time: time.Date(2026, 1, 1, 0, 0, 0, 123456789, time.UTC),
		DataHash: h.bytes(tmhash.Size), ConsensusHash: tmhash.Sum(nil), AppHash: h.bytes(tmhash.Size), LastResultsHash: h.bytes(tmhash.Size),
		EvidenceHash: cmt.EvidenceList{}.Hash(), ProposerAddress: h.set.GetProposer().Address,
	}
	if h.last != nil {
		header.Height, header.Time = h.last.header.Height+1, h.last.header.Time.Add(time.Second)
		header.LastBlockID, header.LastCommitHash = h.last.commit.BlockID, h.last.commit.Hash()
	}
	block := &lightBlock{header: header, signers: h.storedSet}
	for _, validator := range h.set.Validators {
		block.priorities = append(block.priorities, validator.ProposerPriority)
	}
	if header.Height%h.churnEvery == 0 {
		changed := h.set.Validators[0].Copy()
		changed.VotingPower++
		if err := h.set.UpdateWithChangeSet([]*cmt.Validator{changed}); err != nil {
			panic(err)
		}
		h.storedSet = must(storedSetOf(h.set))
	}
	h.set.IncrementProposerPriority(1)
	block.successors, header.ValidatorsHash, header.NextValidatorsHash = h.storedSet, block.signers.hash, h.storedSet.hash
	h.sign(block)
	h.last = block
	return block
}

func (h *history) sign(block *lightBlock) {
	id := cmt.BlockID{Hash: block.header.Hash(), PartSetHeader: cmt.PartSetHeader{Total: 7, Hash: h.bytes(tmhash.Size)}}
	block.commit = &cmt.Commit{Height: block.header.Height, BlockID: id}
	for i, validator := range block.signers.validators {
		block.commit.Signatures = append(block.commit.Signatures, cmt.CommitSig{
			BlockIDFlag: cmt.BlockIDFlagCommit, ValidatorAddress: validator.Address, Signature: h.bytes(ed25519.SignatureSize),
			Timestamp: block.header.Time.Add(850*time.Millisecond + time.Duration(h.random.Uint64()%uint64(300*time.Millisecond))),
		})
		if i < h.realSignatures {
			block.commit.Signatures[i].Signature = must(h.keys[string(validator.Address)].Sign(block.commit.VoteSignBytes(testChainID, int32(i))))
		}
	}
}
