package courier

import (
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/ibcclient"
)

const (
	testChain      = "larkspur-1"
	trustingPeriod = 1000 * time.Second
)

var (
	oneThird  = ibctm.Fraction{Numerator: 1, Denominator: 3}
	twoThirds = ibctm.Fraction{Numerator: 2, Denominator: 3}
)

// timeOf has the test chain make a block a second.
func timeOf(height int64) time.Time { return time.Unix(1_700_000_000+height, 0).UTC() }

// members is a validator set, written as powers by name.
type members map[string]int64

func keyOf(name string) ed25519.PrivKey { return ed25519.GenPrivKeyFromSecret([]byte(name)) }

func (m members) set() *cmttypes.ValidatorSet {
	var validators []*cmttypes.Validator
	for name, power := range m {
		validators = append(validators, cmttypes.NewValidator(keyOf(name).PubKey(), power))
	}
	return cmttypes.NewValidatorSet(validators)
}

// block is a header that all of m have really signed, except the absent.
func (m members) block(height int64, next members, absent ...string) *cmttypes.LightBlock {
	set := m.set()
	header := &cmttypes.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: testChain, Height: height, Time: timeOf(height),
		ValidatorsHash: set.Hash(), NextValidatorsHash: next.set().Hash(), ProposerAddress: set.Proposer.Address,
	}
	commit := &cmttypes.Commit{Height: height, BlockID: blockID(header.Hash()), Signatures: make([]cmttypes.CommitSig, len(m))}
	for name := range m {
		vote := m.vote(name, height, commit.BlockID)
		commit.Signatures[vote.ValidatorIndex] = vote.CommitSig()
		if slices.Contains(absent, name) {
			commit.Signatures[vote.ValidatorIndex] = cmttypes.NewCommitSigAbsent()
		}
	}
	return &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: header, Commit: commit}, ValidatorSet: set}
}

func blockID(hash []byte) cmttypes.BlockID {
	return cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: tmhash.Sum(hash)}}
}

func (m members) vote(name string, height int64, id cmttypes.BlockID) *cmttypes.Vote {
	key := keyOf(name)
	index, _ := m.set().GetByAddress(key.PubKey().Address())
	vote := &cmttypes.Vote{
		Type: cmtproto.PrecommitType, Height: height, BlockID: id, Timestamp: timeOf(height),
		ValidatorAddress: key.PubKey().Address(), ValidatorIndex: index,
	}
	var err error
	if vote.Signature, err = key.Sign(cmttypes.VoteSignBytes(testChain, vote.ToProto())); err != nil {
		panic(fmt.Sprint("signing: ", err))
	}
	return vote
}

// trustedAt is a client whose newest header, at height, named m as the next set.
func (m members) trustedAt(height int64, level ibctm.Fraction) standing {
	client := &ibcclient.Client{
		ID:        "07-tendermint-0",
		State:     &ibctm.ClientState{TrustLevel: level, TrustingPeriod: trustingPeriod, LatestHeight: clienttypes.NewHeight(1, uint64(height))},
		Consensus: &ibctm.ConsensusState{Timestamp: timeOf(height), NextValidatorsHash: m.set().Hash()},
	}
	return standing{client, ibcclient.Trust{Height: height, Next: m.set(), Level: level.ToTendermint()}}
}
