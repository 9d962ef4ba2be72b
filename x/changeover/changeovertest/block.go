package changeovertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

const votersAdvice = "if it looks voters or the proposer up in x/staking, use Changeover.ValidatorStore instead, or for tips, rewards and weights, a lookups.Validators"

// makeBlock takes the application through one height.
func (c *chain) makeBlock() error {
	txs, err := c.sent()
	if err != nil {
		return err
	}
	block, err := c.propose(txs)
	if err != nil {
		return err
	}
	if err := c.process(block); err != nil {
		return err
	}
	commit, err := c.vote(block)
	if err != nil {
		return err
	}
	result, err := c.execute(block, txs)
	if err != nil {
		return err
	}
	if err := c.follow(result.ValidatorUpdates); err != nil {
		return err
	}
	c.height, c.lastCommit, c.appHashes[block.Height] = block.Height, commit, result.AppHash
	c.lastVote, c.evidence = cmtproto.BlockIDFlagUnknown, nil
	if c.tellMempool != nil {
		c.tellMempool()
	}
	return c.checkModules()
}

func (c *chain) propose(txs []waiting) (*abci.RequestFinalizeBlock, error) {
	height := c.height + 1
	signers := c.sets[height].Validators
	offer := &abci.RequestPrepareProposal{
		Height: height, Time: timeOf(height), LocalLastCommit: c.lastCommit, Misbehavior: c.evidence, NextValidatorsHash: c.sets[height+1].Hash(),
		ProposerAddress: signers[int(height)%len(signers)].Address, MaxTxBytes: cmttypes.MaxDataBytesNoEvidence(c.params.Block.MaxBytes, len(signers)),
	}
	for _, w := range txs {
		checked, err := c.check(w.tx)
		if err != nil {
			return nil, fmt.Errorf("CheckTx failed on %s: %w", w.what, err)
		}
		if checked.IsErr() {
			return nil, fmt.Errorf("CheckTx refused %s: %s", w.what, checked.Log)
		}
		offer.Txs = append(offer.Txs, w.tx)
	}
	proposal, err := c.prepare(*offer)
	if err != nil {
		return nil, fmt.Errorf("PrepareProposal failed: %w", err)
	}
	if c.complaints.mention("failed to prepare proposal", "panic recovered in PrepareProposal") {
		return nil, errors.New("PrepareProposal failed: " + votersAdvice)
	}
	block := &abci.RequestFinalizeBlock{
		Height: height, Time: offer.Time, Txs: proposal.Txs, Hash: cmttypes.Tx(fmt.Append(nil, "block ", height)).Hash(),
		ProposerAddress: offer.ProposerAddress, NextValidatorsHash: offer.NextValidatorsHash, Misbehavior: c.evidence,
	}
	for _, vote := range c.lastCommit.Votes {
		block.DecidedLastCommit.Votes = append(block.DecidedLastCommit.Votes, abci.VoteInfo{Validator: vote.Validator, BlockIdFlag: vote.BlockIdFlag})
	}
	return block, cmttypes.ToTxs(block.Txs).Validate(offer.MaxTxBytes)
}

func (c *chain) process(block *abci.RequestFinalizeBlock) error {
	verdict, err := c.app.ProcessProposal(&abci.RequestProcessProposal{
		Height: block.Height, Time: block.Time, Txs: block.Txs, Hash: block.Hash, Misbehavior: block.Misbehavior,
		ProposerAddress: block.ProposerAddress, NextValidatorsHash: block.NextValidatorsHash, ProposedLastCommit: block.DecidedLastCommit,
	})
	if err == nil && !verdict.IsAccepted() {
		err = errors.New("ProcessProposal rejected the application's own proposal, which would halt the chain: " + votersAdvice)
	}
	return err
}

// vote has every validator extend its vote, and has each extension verified.
func (c *chain) vote(block *abci.RequestFinalizeBlock) (commit abci.ExtendedCommitInfo, _ error) {
	members := c.sets[block.Height].Validators
	for i, member := range members {
		if i == len(members)-1 && c.lastVote != cmtproto.BlockIDFlagUnknown {
			commit.Votes = append(commit.Votes, abci.ExtendedVoteInfo{Validator: cmttypes.TM2PB.Validator(member), BlockIdFlag: c.lastVote})
			break
		}
		voter := slices.IndexFunc(c.validators, func(v validator) bool { return bytes.Equal(v.address(), member.Address) })
		if voter < 0 {
			return commit, fmt.Errorf("the test has no key for the validator %s: leave it out of the genesis", member.Address)
		}
		extension, err := c.extensionOf(c.validators[voter], &abci.RequestExtendVote{
			Height: block.Height, Time: block.Time, Txs: block.Txs, Hash: block.Hash, Misbehavior: block.Misbehavior,
			ProposerAddress: block.ProposerAddress, NextValidatorsHash: block.NextValidatorsHash, ProposedLastCommit: block.DecidedLastCommit,
		})
		if err != nil {
			return commit, fmt.Errorf("ExtendVote failed: %w", err)
		}
		verdict, err := c.app.VerifyVoteExtension(&abci.RequestVerifyVoteExtension{
			Height: block.Height, Hash: block.Hash, ValidatorAddress: member.Address, VoteExtension: extension,
		})
		if err != nil || !verdict.IsAccepted() {
			return commit, errors.Join(err, errors.New("VerifyVoteExtension rejected the application's own extension, which would halt the chain: "+votersAdvice))
		}
		vote := &cmtproto.Vote{Height: block.Height, Extension: extension}
		signature, err := c.validators[voter].Sign(cmttypes.VoteExtensionSignBytes(c.chainID, vote))
		if err != nil {
			return commit, err
		}
		commit.Votes = append(commit.Votes, abci.ExtendedVoteInfo{
			Validator: cmttypes.TM2PB.Validator(member), BlockIdFlag: cmtproto.BlockIDFlagCommit, VoteExtension: vote.Extension, ExtensionSignature: signature,
		})
	}
	return commit, nil
}

func (c *chain) extensionOf(voter validator, vote *abci.RequestExtendVote) ([]byte, error) {
	if c.extend != nil {
		return c.extend(voter.PrivKey, vote)
	}
	extended, err := c.app.ExtendVote(context.Background(), vote)
	return extended.GetVoteExtension(), err
}

func (c *chain) execute(block *abci.RequestFinalizeBlock, txs []waiting) (*abci.ResponseFinalizeBlock, error) {
	result, err := c.app.FinalizeBlock(block)
	if err != nil {
		return nil, fmt.Errorf("FinalizeBlock failed, which would halt the chain: %w: %s", err, votersAdvice)
	}
	for _, w := range txs {
		i := slices.IndexFunc(block.Txs, func(tx []byte) bool { return bytes.Equal(tx, w.tx) })
		if i < 0 {
			return nil, fmt.Errorf("PrepareProposal left out %s", w.what)
		}
		if result.TxResults[i].IsErr() {
			return nil, fmt.Errorf("%s failed in the block: %s", w.what, result.TxResults[i].Log)
		}
	}
	_, err = c.app.Commit()
	return result, err
}

// follow applies a block's updates as CometBFT does, and requires the outcome to be the set that the module has in mind.
func (c *chain) follow(updates []abci.ValidatorUpdate) error {
	changes, err := cmttypes.PB2TM.ValidatorUpdates(updates)
	if err != nil {
		return err
	}
	set := c.sets[c.height+2].Copy()
	if err := set.UpdateWithChangeSet(changes); err != nil {
		return fmt.Errorf("CometBFT would halt on the validator updates: %w", err)
	}
	c.sets[c.height+3] = set
	status, err := c.status()
	if err != nil {
		return err
	}
	differs := func(v *cmttypes.Validator) bool {
		return !slices.ContainsFunc(status.Active, func(m types.Member) bool {
			return m.Address == sdk.ConsAddress(v.Address).String() && m.Power == v.VotingPower
		})
	}
	if set.Size() != len(status.Active) || slices.ContainsFunc(set.Validators, differs) {
		return errors.New("CometBFT was given another set than the module's: have the EndBlocker return the module manager's validator updates, and no others")
	}
	return nil
}
