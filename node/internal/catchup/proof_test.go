package catchup

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/crypto/tmhash"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

type testSet struct {
	*cmttypes.ValidatorSet
	keys []cmttypes.PrivValidator
}

func newTestSet() (s testSet) {
	s.ValidatorSet, s.keys = cmttypes.RandValidatorSet(4, 10)
	return s
}

// commit is signed by the first few of the set.
func (s testSet) commit(t *testing.T, height int64, signers int) *cmttypes.Commit {
	hash := tmhash.Sum([]byte("block"))
	return s.commitOf(t, cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}, height, signers)
}

func (s testSet) commitOf(t *testing.T, block cmttypes.BlockID, height int64, signers int) *cmttypes.Commit {
	commit := &cmttypes.Commit{Height: height, BlockID: block}
	for i, key := range s.keys {
		signature := cmttypes.NewCommitSigAbsent()
		if i < signers {
			signature = cmttypes.MakeVoteNoError(t, key, "test", int32(i), height, 0, cmtproto.PrecommitType, commit.BlockID, now).CommitSig()
		}
		commit.Signatures = append(commit.Signatures, signature)
	}
	return commit
}

func TestWhatACommitProves(t *testing.T) {
	old, incoming, strangers := newTestSet(), newTestSet(), newTestSet()
	state := sm.State{ChainID: "test", InitialHeight: 1, LastBlockHeight: 100, Validators: old.ValidatorSet, NextValidators: incoming.ValidatorSet}
	for name, test := range map[string]struct {
		commit *cmttypes.Commit
		proven int64
	}{
		"the handoff block":                     {old.commit(t, 101, 3), 101},
		"the new set's first":                   {incoming.commit(t, 102, 3), 102},
		"precommits gathered in a stall":        {old.commit(t, 101, 2), 0},
		"such precommits, further on":           {incoming.commit(t, 500, 2), 499},
		"a quarter of the power":                {incoming.commit(t, 500, 1), 0},
		"the old set, after it has handed over": {old.commit(t, 500, 4), 0},
		"invented keys":                         {strangers.commit(t, 500, 4), 0},
	} {
		proven, err := provenBy(state, test.commit)
		if err != nil {
			proven = 0
		}
		require.Equal(t, test.proven, proven, name)
	}
}

func TestAProofLapsesWhenItsSignersHaveLeft(t *testing.T) {
	old, incoming := newTestSet(), newTestSet()
	states := sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})
	moveTo := func(height int64, set testSet) {
		require.NoError(t, states.Save(sm.State{
			ChainID: "test", InitialHeight: 1, LastBlockHeight: height,
			LastValidators: set.ValidatorSet, Validators: set.ValidatorSet, NextValidators: set.ValidatorSet,
		}))
	}
	r := NewReactor(nil, nil, states, nil)
	provenAt := func(height int64, set testSet) int64 {
		moveTo(height, set)
		r.reconsider()
		return r.Complete(View{}).Proven
	}
	moveTo(100, old)
	require.True(t, r.Consider(old.commit(t, 1e6, 2)))
	require.EqualValues(t, 1e6-1, provenAt(150, old))
	require.Zero(t, provenAt(200, incoming))
}

func TestStrangersWhoHaveOnceDeliveredDoNotKeepAListedPeerFromBeingAsked(t *testing.T) {
	r := NewReactor(nil, nil, nil, nil)
	add := func(listed bool, lastAsked time.Duration) *peerState {
		state := &peerState{
			report: Report{Base: 1, Height: 500, Listed: listed, Asked: now},
			probe:  probe{sent: now.Add(-lastAsked), reach: farthest, tried: true, delivered: true},
		}
		r.peers[mock.NewPeer(nil)] = state
		return state
	}
	for range 24 {
		add(false, time.Minute)
	}
	listed, v := add(true, time.Second), at(time.Minute)
	for ; v.awaitsProof(); v.Now = v.Now.Add(round) {
		r.askForProof(v)
	}
	require.NotZero(t, listed.open, "the node has now taken itself to be at the tip")
}

func TestAPeerThatIsAheadIsAskedForProofThoughTheLastBlockSeemsRecent(t *testing.T) {
	r := NewReactor(nil, nil, nil, nil)
	asked := map[bool][]int64{}
	for _, listed := range []bool{false, false, true} {
		peer := &askedPeer{mock.NewPeer(nil), func(height int64) { asked[listed] = append(asked[listed], height) }}
		r.peers[peer] = &peerState{report: Report{Base: 1, Height: 110, Listed: listed, Asked: now}, probe: probe{reach: farthest}}
	}
	for v := later(at(0), 0); v.Now.Sub(now) < spotCheckInterval; v.Now = v.Now.Add(round) {
		r.askForProof(v)
	}
	require.Equal(t, map[bool][]int64{true: {110}}, asked)
}

// As on a chain of slow blocks, where a node that lacks just one may have a very old state.
func TestANodeRefusesOnceItHasLackedAProvenBlockForLongThoughItsOwnSeemsRecent(t *testing.T) {
	set, states := newTestSet(), sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})
	require.NoError(t, states.Save(sm.State{
		ChainID: "test", InitialHeight: 1, LastBlockHeight: 100, LastValidators: set.ValidatorSet, Validators: set.ValidatorSet, NextValidators: set.ValidatorSet,
	}))
	r, tracker := NewReactor(nil, nil, states, nil), new(Tracker)
	answers := func(height int64, after time.Duration) bool {
		then := time.Now().Add(after)
		return tracker.CaughtUp(r.Complete(View{Now: then, Height: height, BlockTime: then, BlockInterval: time.Minute}))
	}
	require.True(t, answers(100, 0))
	before := time.Now()
	require.True(t, r.Consider(set.commit(t, 101, 3)))
	require.True(t, answers(100, -time.Since(before)))
	require.False(t, answers(100, 2*BlockSlack))
	require.True(t, answers(101, 2*BlockSlack))
}
