package verify

import (
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// A Keyring finds a key by its address. An address is a hash of its key, so keys from anywhere,
// even from a liar, may be added.
type Keyring map[Address]ed25519.PubKey

// Add adds the keys of a set.
func (k Keyring) Add(set *Set) {
	for _, member := range set.Members {
		k[AddressOf(member.PubKey)] = member.PubKey
	}
}

// A Checker verifies one chain's signatures, and each only once: the commits
// that a height's nodes and relayers hold are nearly all of the same ones.
type Checker struct {
	keys    Keyring
	chainID string
	valid   map[seal]bool
}

type seal struct {
	signer             Address
	message, signature string
}

// Checker returns a new one, for one goroutine.
func (k Keyring) Checker(chainID string) Checker { return Checker{k, chainID, map[seal]bool{}} }

// Signed reports whether a vote bears its validator's signature for the chain.
func (c Checker) Signed(vote *cmtproto.Vote) bool {
	if len(vote.ValidatorAddress) != len(Address{}) {
		return false
	}
	// CometBFT panics on a malformed block id when it builds the bytes to sign.
	if _, err := cmttypes.BlockIDFromProto(&vote.BlockID); err != nil {
		return false
	}
	signed := cmttypes.VoteSignBytes(c.chainID, vote)
	s := seal{Address(vote.ValidatorAddress), string(signed), string(vote.Signature)}
	if key, known := c.keys[s.signer]; known && !c.valid[s] && key.VerifySignature(signed, vote.Signature) {
		c.valid[s] = true
	}
	return c.valid[s]
}

// Precommits are the valid signatures of one commit: true for its block, false for nil.
// A signer that is listed twice is here once.
type Precommits map[Address]bool

// ForBlock reports whether address signed for the commit's block.
func (p Precommits) ForBlock(address Address) bool { return p[address] }

// Precommits verifies each signature of a commit, for this chain and the commit's height, round
// and block. It leaves out those that fail. Who has what power is a separate question, for a [Set].
func (c Checker) Precommits(commit *cmtproto.Commit) Precommits {
	valid := Precommits{}
	for _, signature := range commit.Signatures {
		forBlock := signature.BlockIdFlag == cmtproto.BlockIDFlagCommit
		vote := cmtproto.Vote{
			Type:             cmtproto.PrecommitType,
			Height:           commit.Height,
			Round:            commit.Round,
			Timestamp:        signature.Timestamp,
			ValidatorAddress: signature.ValidatorAddress,
			Signature:        signature.Signature,
		}
		if forBlock {
			vote.BlockID = commit.BlockID
		}
		if c.Signed(&vote) {
			address := Address(vote.ValidatorAddress)
			valid[address] = valid[address] || forBlock
		}
	}
	return valid
}
