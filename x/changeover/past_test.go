package changeover_test

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// pastSet returns the hash of what the module answers, or nil if it refuses.
func (c *chain) pastSet(height int64, hash []byte) []byte {
	request, err := (&types.QueryPastValidatorsRequest{Height: height, ValidatorsHash: hex.EncodeToString(hash)}).Marshal()
	require.NoError(c, err)
	reply, err := c.app.Query(c.Context(), &abci.RequestQuery{Path: "/changeover.v1.Query/PastValidators", Data: request})
	if require.NoError(c, err); reply.IsErr() {
		require.Equal(c, sdkerrors.ErrKeyNotFound.ABCICode(), reply.Code, "a client would take it for a chain without the query")
		return nil
	}
	var answer types.QueryPastValidatorsResponse
	require.NoError(c, answer.Unmarshal(reply.Value))
	return types.HashOf(types.SetOf(answer.Validators))
}

func (c *chain) churn(blocks int) {
	for i := range blocks {
		name := fmt.Sprint("old", 1+i%3)
		c.do(stakingtypes.NewMsgDelegate(account(name).String(), operator(name).String(), stake(1)))
		c.block()
	}
}

func (c *chain) setChangesKept() (count int) {
	records := storetypes.KVStorePrefixIterator(c.moduleStore(), []byte{90})
	defer records.Close()
	for ; records.Valid(); records.Next() {
		count++
	}
	return count
}

func TestTheModuleKnowsTheSetOfEveryPastHeight(t *testing.T) {
	c := newChain(t, oldSet)
	c.churn(10)
	c.blocks(1010 - int(c.height))
	c.churn(20) // across a record of the whole set
	c.handOver(listOf(listedSet), listedSet)
	c.blocks(3)
	for height := int64(1); height <= c.height+2; height++ {
		hash := c.sets[height].Hash()
		require.Equal(t, hash, c.pastSet(height, hash), "height %d", height)
	}
	require.Nil(t, c.pastSet(1, c.sets[c.height].Hash()))
}

func TestPastSetsAreKeptForAnUnbondingPeriod(t *testing.T) {
	c := newChain(t, oldSet)
	c.churn(10)
	first, kept := c.sets[1].Hash(), c.setChangesKept()
	c.now = c.now.Add(c.status().UnbondingTime - time.Hour)
	c.churn(1)
	recent := c.height
	require.Equal(t, first, c.pastSet(1, first))

	c.now = c.now.Add(2 * time.Hour)
	c.churn(kept)
	require.Equal(t, 1+kept, c.setChangesKept())
	require.Nil(t, c.pastSet(1, first))
	require.Equal(t, c.sets[recent+1].Hash(), c.pastSet(recent+1, c.sets[recent+1].Hash()))
}

func TestASetIsGivenWithoutItsHashOnlyWhereTheRecordsAreCertain(t *testing.T) {
	c := newChain(t, oldSet)
	c.blocks(5)
	require.Equal(t, c.sets[3].Hash(), c.pastSet(3, nil), "though the set has never changed")
	c.churn(10)
	for height := int64(3); height <= c.height+2; height++ {
		require.Equal(t, c.sets[height].Hash(), c.pastSet(height, nil), "height %d", height)
	}
	require.Nil(t, c.pastSet(c.height+3, nil))

	c.now = c.now.Add(c.status().UnbondingTime + time.Hour)
	c.churn(3)
	require.Nil(t, c.pastSet(3, nil))
	for height := int64(1); height <= c.height; height++ {
		if got := c.pastSet(height, nil); got != nil {
			require.Equal(t, c.sets[height].Hash(), got, "height %d", height)
		}
	}
}

// signedBy commits a header with the precommits of some of the old validators.
func (c *chain) signedBy(header cmttypes.Header, names ...string) *cmttypes.SignedHeader {
	set, hash := c.sets[header.Height], header.Hash()
	commit := &cmttypes.Commit{Height: header.Height, BlockID: cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}}
	for range set.Validators {
		commit.Signatures = append(commit.Signatures, cmttypes.NewCommitSigAbsent())
	}
	for _, name := range names {
		i, _ := set.GetByAddress(consAddress(name))
		vote := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: header.Height, BlockID: commit.BlockID.ToProto(), Timestamp: header.Time}
		signature, err := consensusKey(name).Sign(cmttypes.VoteSignBytes(header.ChainID, vote))
		require.NoError(c, err)
		commit.Signatures[i] = cmttypes.CommitSig{BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: consAddress(name).Bytes(), Timestamp: header.Time, Signature: signature}
	}
	return &cmttypes.SignedHeader{Header: &header, Commit: commit}
}

func TestTheModuleKeepsOnlyAHandoffsTrueHeaderWithItsFullestCommit(t *testing.T) {
	c := newChain(t, powers{"old1": 10, "old2": 10, "old3": 10, "old4": 10})
	c.handOver(listOf(listedSet), listedSet)
	c.blocks(2)
	changeover := c.status().Changeover
	height := changeover.HandoffHeight
	header := cmttypes.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: "larkspur-1", Height: height, Time: c.now.UTC(),
		ValidatorsHash: c.sets[height].Hash(), NextValidatorsHash: c.sets[height+1].Hash(), ProposerAddress: consAddress("old1").Bytes(),
	}
	changeover.HandoffHash = header.Hash() // this chain's blocks have no real ones
	encoded, err := changeover.Marshal()
	require.NoError(t, err)
	c.moduleStore().Set(types.ChangeoverKey(changeover.Id), encoded)

	offer := func(signed *cmttypes.SignedHeader) error {
		msg, err := types.NewMsgKeepHandoff(account("old1").String(), signed)
		require.NoError(t, err)
		return c.try(msg)
	}
	quorum, all := []string{"old1", "old2", "old3"}, []string{"old1", "old2", "old3", "old4"}
	spoiled := func(spoil func(last *cmttypes.CommitSig)) *cmttypes.SignedHeader {
		signed := c.signedBy(header, all...)
		spoil(&signed.Commit.Signatures[3])
		return signed
	}
	other := header
	other.Time = other.Time.Add(time.Second)
	for name, signed := range map[string]*cmttypes.SignedHeader{
		"another block":                  c.signedBy(other, all...),
		"no quorum":                      c.signedBy(header, quorum[:2]...),
		"a bad signature after a quorum": spoiled(func(last *cmttypes.CommitSig) { last.Signature[0]++ }),
		"another's address":              spoiled(func(last *cmttypes.CommitSig) { last.ValidatorAddress = consAddress("stranger").Bytes() }),
		"no commit":                      {Header: &header},
		"no header":                      {Commit: c.signedBy(header, all...).Commit},
	} {
		require.ErrorIs(t, offer(signed), types.ErrHandoffHeader, name)
	}
	require.ErrorIs(t, c.try(&types.MsgKeepHandoff{Signer: account("old1").String(), SignedHeader: []byte("junk")}), types.ErrHandoffHeader)

	require.NoError(t, offer(c.signedBy(header, quorum...)))
	require.ErrorIs(t, offer(c.signedBy(header, all[1:]...)), types.ErrHandoffHeader)
	require.NoError(t, offer(c.signedBy(header, all...)))
	c.block()
	var kept types.QueryHandoffHeaderResponse
	c.query("/changeover.v1.Query/HandoffHeader", &types.QueryHandoffHeaderRequest{Height: height}, &kept)
	signed, err := types.ParseSignedHeader(kept.SignedHeader)
	require.NoError(t, err)
	require.Equal(t, c.signedBy(header, all...).Commit.Hash(), signed.Commit.Hash())
}
