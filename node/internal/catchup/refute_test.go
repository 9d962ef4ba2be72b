package catchup

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	"github.com/stretchr/testify/require"
)

func TestOnlyAQuorumRefutesANode(t *testing.T) {
	set, other := newTestSet(), tmhash.Sum([]byte("other"))
	idOf := func(hash []byte) cmttypes.BlockID {
		return cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}
	}
	state := sm.State{ChainID: "test", LastBlockHeight: 100, LastBlockID: idOf(tmhash.Sum(nil)), Validators: set.ValidatorSet, NextValidators: set.ValidatorSet}
	type header = cmttypes.Header
	otherHash := func(h *header) { h.AppHash = other }
	for name, test := range map[string]struct {
		signed, altered func(*header)
		by              testSet
		signers         int
		refutes         bool
	}{
		"another app hash":      {otherHash, nil, set, 3, true},
		"other results":         {func(h *header) { h.LastResultsHash = other }, nil, set, 3, true},
		"the same outcome":      {func(*header) {}, nil, set, 4, false},
		"half of the power":     {otherHash, nil, set, 2, false},
		"invented keys":         {otherHash, nil, newTestSet(), 4, false},
		"a true header, edited": {func(*header) {}, otherHash, set, 4, false},
		"another block's child": {func(h *header) { h.AppHash, h.LastBlockID = other, idOf(other) }, nil, set, 4, false},
	} {
		next := &header{
			Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: "test", Height: 101, LastBlockID: state.LastBlockID,
			ValidatorsHash: set.Hash(), NextValidatorsHash: set.Hash(), ConsensusHash: state.ConsensusParams.Hash(), ProposerAddress: set.Proposer.Address,
		}
		test.signed(next)
		commit := test.by.commitOf(t, idOf(next.Hash()), 101, test.signers)
		if test.altered != nil {
			test.altered(next)
		}
		r := &Reactor{height: func() int64 { return 100 }}
		r.overhear(true, &cmtproto.Block{Header: *next.ToProto()})
		r.overhear(true, &cmtproto.Block{Header: cmtproto.Header{Height: 102}, LastCommit: commit.ToProto()})
		r.overhear(false, &cmtproto.Block{Header: cmtproto.Header{Height: 101}})
		require.Equal(t, test.refutes, r.Refutation(state) != nil, name)
	}
}
