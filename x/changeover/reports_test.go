package changeover_test

import (
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/evidence"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmtversion "github.com/cometbft/cometbft/proto/tendermint/version"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// twoVotes bear the earliest time that an offender could wish for.
func twoVotes(name string, height int64, alter func(second *cmttypes.Vote)) *cmttypes.DuplicateVoteEvidence {
	vote := func(block byte, alter func(*cmttypes.Vote)) *cmttypes.Vote {
		hash := append([]byte{block}, blockHash(height)[1:]...)
		v := &cmttypes.Vote{
			Type: cmtproto.PrecommitType, Height: height, Timestamp: time.Unix(1, 0).UTC(), ValidatorAddress: consAddress(name).Bytes(),
			BlockID: cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}},
		}
		if alter != nil {
			alter(v)
		}
		v.Signature = must(consensusKey(name).Sign(cmttypes.VoteSignBytes(chainID, v.ToProto())))
		return v
	}
	return &cmttypes.DuplicateVoteEvidence{VoteA: vote(1, nil), VoteB: vote(2, alter)}
}

func doubleVote(name string, height int64) *types.MsgDoubleVote {
	return must(types.NewMsgDoubleVote(twoVotes(name, height, nil)))
}

// report sends a double vote as a node does, through the mempool and into a block.
func (c *chain) report(msg *types.MsgDoubleVote) {
	c.Helper()
	tx := must(types.FreeTx(msg))
	require.True(c, types.IsHeartbeatTx(tx))
	first, second := must(c.app.CheckTx(&abci.RequestCheckTx{Tx: tx})), must(c.app.CheckTx(&abci.RequestCheckTx{Tx: tx}))
	require.Zero(c, first.Code, first.Log)
	require.Equal(c, types.ErrEvidence.ABCICode(), second.Code, "a mempool would take any number")
	result := c.block(tx)[0]
	require.Zero(c, result.Code, result.Log)
}

func (c *chain) requireSlashed(name string, power int64) {
	c.Helper()
	require.True(c, c.validator(name).Jailed, name)
	require.Equal(c, stake(power).Amount.MulRaw(95).QuoRaw(100), c.validator(name).Tokens, name)
}

func TestAReportedDoubleVoteCostsTheOldStakeForAWholeUnbondingPeriod(t *testing.T) {
	c := newChain(t, oldSet)
	c.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("old1").String(), stake(10))) // after the offence
	c.blocks(3)
	c.handOver(listOf(listedSet), listedSet)
	last := c.status().Changeover.HandoffHeight
	c.do(stakingtypes.NewMsgUndelegate(account("old2").String(), operator("old2").String(), stake(20)))
	c.now = c.now.Add(unbonding - time.Hour)

	c.report(doubleVote("old1", 2))
	c.report(doubleVote("old2", last))
	c.block()
	require.True(t, c.validator("old1").Jailed)
	require.Equal(t, stake(40).Amount.Sub(stake(30).Amount.QuoRaw(20)), c.validator("old1").Tokens)
	fleeing := must(c.app.StakingKeeper.GetUnbondingDelegation(c.state(), account("old2"), operator("old2")))
	require.Equal(t, stake(19).Amount, fleeing.Entries[0].Balance)
	require.ErrorContains(t, c.try(doubleVote("old1", 3)), "already")

	var kept types.QueryDoubleVotesResponse // for couriers
	c.query("/changeover.v1.Query/DoubleVotes", &types.QueryDoubleVotesRequest{}, &kept)
	require.Len(t, kept.Evidence, 2)
	for _, encoded := range kept.Evidence {
		var votes cmtproto.DuplicateVoteEvidence
		require.NoError(t, votes.Unmarshal(encoded))
		require.NoError(t, evidence.VerifyDuplicateVote(must(cmttypes.DuplicateVoteEvidenceFromProto(&votes)), chainID, c.sets[votes.VoteA.Height]))
	}

	c.now = c.now.Add(2 * time.Hour)
	c.block()
	require.ErrorContains(t, c.try(doubleVote("old3", 2)), "too old")
}

func TestAnOffenceExpiresThoughTheSetNeverChanged(t *testing.T) {
	c := newChain(t, oldSet)
	c.blocks(1030)
	c.now = c.now.Add(unbonding)
	c.blocks(2)
	require.ErrorContains(t, c.try(doubleVote("old4", 1000)), "too old")
	c.report(doubleVote("old4", c.height-1))
	c.block()
	c.requireSlashed("old4", 20)
}

func TestOnlyATrueDoubleVoteIsTaken(t *testing.T) {
	c := newChain(t, oldSet)
	c.handOver(listOf(listedSet), listedSet)
	c.blocks(2)
	unsigned, misnamed, long := twoVotes("old1", 2, nil), doubleVote("old1", 2), doubleVote("old1", 2)
	unsigned.VoteB.Signature[0]++
	misnamed.Validator = sdk.AccAddress(consAddress("old2")).String()
	long.Evidence = append(long.Evidence, make([]byte, 500)...)
	of := func(evidence *cmttypes.DuplicateVoteEvidence) *types.MsgDoubleVote {
		return must(types.NewMsgDoubleVote(evidence))
	}
	for name, msg := range map[string]*types.MsgDoubleVote{
		"a false signature":  of(unsigned),
		"two rounds":         of(twoVotes("old1", 2, func(v *cmttypes.Vote) { v.Round++ })),
		"two heights":        of(twoVotes("old1", 2, func(v *cmttypes.Vote) { v.Height++ })),
		"two steps":          of(twoVotes("old1", 2, func(v *cmttypes.Vote) { v.Type = cmtproto.PrevoteType })),
		"after its time":     doubleVote("old1", c.height),
		"in the future":      doubleVote("old1", c.height+5),
		"a stranger":         doubleVote("stranger", 2),
		"another's name":     misnamed,
		"padding":            long,
		"no votes":           {Validator: misnamed.Validator},
		"not even a message": {Validator: misnamed.Validator, Evidence: []byte("junk")},
	} {
		require.ErrorIs(t, c.try(msg), types.ErrEvidence, name)
	}
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 30, 2, c.now)
	c.block()
	require.ErrorContains(t, c.try(doubleVote("old1", 2)), "already")
}

func TestAConvictionOnAListDoesNotShieldTheStakeFromAReport(t *testing.T) {
	c := newChain(t, oldSet)
	both := powers{"old4": 20, "new1": 80}
	c.handOver(listOf(both), both)
	c.blocks(2)
	c.report(doubleVote("old4", c.height))
	c.blocks(2)
	c.requireActive(powers{"new1": 80})
	require.Equal(t, stake(20).Amount, c.validator("old4").Tokens)
	c.report(doubleVote("old4", 2))
	c.block()
	c.requireSlashed("old4", 20)
}

func (c *chain) headerAt(height int64) cmttypes.Header {
	return cmttypes.Header{
		Version: cmtversion.Consensus{Block: version.BlockProtocol}, ChainID: chainID, Height: height, Time: c.now.UTC(), AppHash: c.hashes[height-1],
		ValidatorsHash: c.sets[height].Hash(), NextValidatorsHash: c.sets[height+1].Hash(), ProposerAddress: consAddress("old1").Bytes(),
	}
}

// forge has some of the old set sign a header in round 1, as if that set were in power.
func (c *chain) forge(header cmttypes.Header, names ...string) *cmttypes.LightBlock {
	set := c.sets[2]
	header.ValidatorsHash = set.Hash()
	hash := header.Hash()
	commit := &cmttypes.Commit{Height: header.Height, Round: 1, BlockID: cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}}
	for range set.Validators {
		commit.Signatures = append(commit.Signatures, cmttypes.NewCommitSigAbsent())
	}
	for _, name := range names {
		i, _ := set.GetByAddress(consAddress(name))
		commit.Signatures[i] = cmttypes.CommitSig{BlockIDFlag: cmttypes.BlockIDFlagCommit, ValidatorAddress: consAddress(name).Bytes(), Timestamp: header.Time}
		commit.Signatures[i].Signature = must(consensusKey(name).Sign(commit.VoteSignBytes(chainID, i)))
	}
	return &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: &header, Commit: commit}, ValidatorSet: set}
}

func forgedHeader(forged *cmttypes.LightBlock, own *cmttypes.SignedHeader) sdk.Msg {
	return must(types.NewMsgForgedHeader(account("user").String(), &cmttypes.LightClientAttackEvidence{ConflictingBlock: forged, CommonHeight: 2}, own))
}

func TestAForgedHeaderCostsItsSignersAndNobodyElse(t *testing.T) {
	quorum, honest, listed := []string{"old1", "old2", "old3"}, []string{"old1", "old2", "old4"}, powers{"new1": 1}
	withFalseState := func(header cmttypes.Header) cmttypes.Header { header.AppHash = blockHash(0); return header }
	for name, test := range map[string]struct {
		report  func(c *chain) sdk.Msg
		guilty  []string
		refusal string
	}{
		"the old set goes on after the handoff": {guilty: quorum, report: func(c *chain) sdk.Msg {
			return forgedHeader(c.forge(c.headerAt(c.height), quorum...), c.signedBy(c.headerAt(c.height), "new1"))
		}},
		"a height that is yet to come": {guilty: quorum, report: func(c *chain) sdk.Msg {
			header := c.headerAt(c.height)
			header.Height += 100
			return forgedHeader(c.forge(header, quorum...), nil)
		}},
		"a false state": {guilty: []string{"old1", "old2"}, report: func(c *chain) sdk.Msg {
			return forgedHeader(c.forge(withFalseState(c.headerAt(3)), quorum...), c.signedBy(c.headerAt(3), honest...))
		}},
		"the true block passed off as the forgery": {guilty: []string{"old1", "old2"}, report: func(c *chain) sdk.Msg {
			lie := c.headerAt(3)
			lie.NextValidatorsHash = blockHash(0)
			return forgedHeader(c.forge(c.headerAt(3), honest...), c.signedBy(lie, quorum...))
		}},
		"two valid blocks in two rounds": {refusal: "nobody's fault", report: func(c *chain) sdk.Msg {
			other := c.headerAt(3)
			other.DataHash = blockHash(0)
			return forgedHeader(c.forge(other, quorum...), c.signedBy(c.headerAt(3), honest...))
		}},
		"one block twice": {refusal: "must be another", report: func(c *chain) sdk.Msg {
			return forgedHeader(c.forge(c.headerAt(3), quorum...), c.signedBy(c.headerAt(3), honest...))
		}},
		"no true header": {refusal: "own header 3", report: func(c *chain) sdk.Msg {
			return forgedHeader(c.forge(c.headerAt(3), quorum...), nil)
		}},
		"a true header without a quorum": {refusal: "by a quorum", report: func(c *chain) sdk.Msg {
			return forgedHeader(c.forge(c.headerAt(3), quorum...), c.signedBy(withFalseState(c.headerAt(3)), "old1"))
		}},
		"a forgery without a quorum": {refusal: "has not committed", report: func(c *chain) sdk.Msg {
			return forgedHeader(c.forge(withFalseState(c.headerAt(3)), "old1"), c.signedBy(c.headerAt(3), honest...))
		}},
		"a signature that is not the validator's": {guilty: quorum, report: func(c *chain) sdk.Msg {
			forged := c.forge(c.headerAt(c.height), append(quorum, "old4")...)
			forged.Commit.Signatures[3].Signature[0]++
			return forgedHeader(forged, c.signedBy(c.headerAt(c.height), "new1"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			c.handOver(listOf(listed), listed)
			c.blocks(2)
			msg := test.report(c)
			if test.refusal != "" {
				require.ErrorContains(t, c.try(msg), test.refusal)
				return
			}
			c.do(msg)
			c.block()
			for name, power := range oldSet {
				if slices.Contains(test.guilty, name) {
					c.requireSlashed(name, power)
				} else {
					require.False(t, c.validator(name).Jailed, name)
				}
			}
			require.ErrorContains(t, c.try(msg), "already")
		})
	}
}
