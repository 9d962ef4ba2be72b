//go:build e2e

package e2e

import (
	"context"
	"testing"

	"cosmossdk.io/math"
	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashing "github.com/cosmos/cosmos-sdk/x/slashing/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/layout"
)

func (s *hubStory) downtimeIsPunished(t *testing.T) {
	params, err := slashing.NewQueryClient(s.Chains.Chain).Params(s.ctx, &slashing.QueryParamsRequest{})
	require.NoError(t, err)
	params.Params.SignedBlocksWindow = 40
	require.NoError(t, s.Governance.Pass(s.ctx, "Notice downtime sooner", &slashing.MsgUpdateParams{Authority: authority, Params: params.Params}))

	sleeper := s.Layout.Role(layout.NewNode)[3]
	s.Fleet.Kill(sleeper)
	s.awaitJailed(t, sleeper)
	require.False(t, s.tombstoned(t, sleeper))
}

func (s *hubStory) doubleVoteIsPunished(t *testing.T) {
	offender := s.Layout.Role(layout.NewNode)[2]
	s.requirePunishedFor(t, offender, doubleVote(t, offender, s.tip(t)))
}

func (s *hubStory) lightClientAttackIsPunished(t *testing.T) {
	offender := s.Layout.Role(layout.NewNode)[1]
	common := s.tip(t)
	s.waitBlocks(t, 3)
	evidence := lightClientAttack(t, offender, common, s.tip(t))

	// The hub's client is then past the attack, as it will be whenever evidence comes late.
	s.waitBlocks(t, 2)
	require.NoError(t, s.Chains.HubLink.ToB().UpdateClient(s.ctx))
	s.requirePunishedFor(t, offender, evidence)

	client, err := s.Chains.Hub.Client(s.ctx, s.Chains.HubLink.B.ClientID)
	require.NoError(t, err)
	require.False(t, client.Frozen(), "an attack that did not fool the hub must not cut it off")
}

// Both offences date from before any running node joined, and the attack forges a header far above L.
func (s *hubStory) oldKeysArePunished(t *testing.T) {
	old := s.Layout.Role(layout.OldNode)
	for _, node := range old {
		s.Fleet.Kill(node)
	}
	s.waitBlocks(t, 2)
	early, err := s.Chains.Chain.LightBlock(s.ctx, 3)
	require.NoError(t, err)

	for i, evidence := range []cmttypes.Evidence{doubleVote(t, old[0], early), lightClientAttack(t, old[1], early, s.tip(t))} {
		before := s.liableStake(t, old[i])
		s.report(t, evidence)
		s.await(t, "the chain has jailed "+old[i].Name, func() (bool, error) { return stakeOf(s.ctx, t, s.Chains.Chain, old[i]).Jailed, nil })
		require.True(t, s.liableStake(t, old[i]).LT(before))
	}
	s.waitBlocks(t, 2)
}

// liableStake includes stake that is on its way out, which is slashed first.
func (s *hubStory) liableStake(t *testing.T, old *layout.Process) math.Int {
	leaving, err := staking.NewQueryClient(s.Chains.Chain).ValidatorUnbondingDelegations(s.ctx,
		&staking.QueryValidatorUnbondingDelegationsRequest{ValidatorAddr: old.Operator().String()})
	require.NoError(t, err)
	stake := stakeOf(s.ctx, t, s.Chains.Chain, old).Tokens
	for _, delegation := range leaving.UnbondingResponses {
		for _, entry := range delegation.Entries {
			stake = stake.Add(entry.Balance)
		}
	}
	return stake
}

func doubleVote(t *testing.T, offender *layout.Process, at *cmttypes.LightBlock) cmttypes.Evidence {
	evidence, err := cmttypes.NewDuplicateVoteEvidence(
		precommit(t, offender, at.ValidatorSet, at.Header, tmhash.Sum([]byte("one block"))),
		precommit(t, offender, at.ValidatorSet, at.Header, tmhash.Sum([]byte("another"))),
		at.Time, at.ValidatorSet)
	require.NoError(t, err)
	return evidence
}

// The offender held over a third of the power at the common block, and signs a header that makes it the whole set.
func lightClientAttack(t *testing.T, offender *layout.Process, common, genuine *cmttypes.LightBlock) cmttypes.Evidence {
	alone := cmttypes.NewValidatorSet([]*cmttypes.Validator{cmttypes.NewValidator(offender.ConsensusKey().PubKey(), 1)})
	header := *genuine.Header
	header.ValidatorsHash, header.NextValidatorsHash, header.ProposerAddress = alone.Hash(), alone.Hash(), alone.Proposer.Address
	vote := precommit(t, offender, alone, &header, header.Hash())
	commit := &cmttypes.Commit{Height: header.Height, BlockID: vote.BlockID, Signatures: []cmttypes.CommitSig{vote.CommitSig()}}
	evidence := &cmttypes.LightClientAttackEvidence{
		ConflictingBlock: &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: &header, Commit: commit}, ValidatorSet: alone},
		CommonHeight:     common.Height,
		TotalVotingPower: common.ValidatorSet.TotalVotingPower(),
		Timestamp:        common.Time,
	}
	evidence.ByzantineValidators = evidence.GetByzantineValidators(common.ValidatorSet, genuine.SignedHeader)
	return evidence
}

func precommit(t *testing.T, signer *layout.Process, set *cmttypes.ValidatorSet, at *cmttypes.Header, blockHash []byte) *cmttypes.Vote {
	key := signer.ConsensusKey()
	index, _ := set.GetByAddress(key.PubKey().Address())
	vote := &cmttypes.Vote{
		Type: cmtproto.PrecommitType, Height: at.Height, Timestamp: at.Time, ValidatorAddress: key.PubKey().Address(), ValidatorIndex: index,
		BlockID: cmttypes.BlockID{Hash: blockHash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: blockHash}},
	}
	var err error
	vote.Signature, err = key.Sign(cmttypes.VoteSignBytes(at.ChainID, vote.ToProto()))
	require.NoError(t, err)
	return vote
}

// requirePunishedFor gives the evidence to a node of the chain, and tells the hub nothing.
func (s *hubStory) requirePunishedFor(t *testing.T, offender *layout.Process, evidence cmttypes.Evidence) {
	before := s.onHub(t, offender).Tokens
	s.report(t, evidence)
	s.awaitJailed(t, offender)
	require.True(t, s.tombstoned(t, offender))

	// Once, though two couriers saw it. The slash is worked out from whole units of power.
	params, err := slashing.NewQueryClient(s.Chains.Hub).Params(s.ctx, &slashing.QueryParamsRequest{})
	require.NoError(t, err)
	due := params.Params.SlashFractionDoubleSign.MulInt(before)
	slashed := math.LegacyNewDecFromInt(before.Sub(s.onHub(t, offender).Tokens))
	require.InEpsilon(t, due.MustFloat64(), slashed.MustFloat64(), 0.01)
}

func (s *hubStory) report(t *testing.T, evidence cmttypes.Evidence) {
	node, err := ibcclient.Dial(s.Chains.Chain.ID(), s.Layout.Role(layout.NewNode)[0].RPC)
	require.NoError(t, err)
	s.await(t, "a node has taken the evidence", func() (bool, error) {
		_, err := ibcclient.Call(s.ctx, node, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultBroadcastEvidence, error) {
			return rpc.BroadcastEvidence(ctx, evidence)
		})
		return true, err
	})
}

// awaitJailed waits until the hub has jailed a new node's validator, and the chain has dropped it.
func (s *hubStory) awaitJailed(t *testing.T, node *layout.Process) {
	s.await(t, "the hub has jailed "+node.Name, func() (bool, error) { return s.onHub(t, node).Jailed, nil })
	s.awaitHubsSet(t, func(set *cmttypes.ValidatorSet) bool { return !set.HasAddress(node.ConsensusKey().PubKey().Address()) })
}

func (s *hubStory) onHub(t *testing.T, node *layout.Process) staking.Validator {
	return stakeOf(s.ctx, t, s.Chains.Hub, s.Layout.Hub.Nodes[node.Index])
}

func stakeOf(ctx context.Context, t *testing.T, chain *ibcclient.Chain, node *layout.Process) staking.Validator {
	answer, err := staking.NewQueryClient(chain).Validator(ctx, &staking.QueryValidatorRequest{ValidatorAddr: node.Operator().String()})
	require.NoError(t, err)
	return answer.Validator
}

func (s *hubStory) tombstoned(t *testing.T, node *layout.Process) bool {
	address := sdk.ConsAddress(s.Layout.Hub.Nodes[node.Index].ConsensusKey().PubKey().Address())
	answer, err := slashing.NewQueryClient(s.Chains.Hub).SigningInfo(s.ctx, &slashing.QuerySigningInfoRequest{ConsAddress: address.String()})
	require.NoError(t, err)
	return answer.ValSigningInfo.Tombstoned
}
