package audit

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// blocksAreValid asks of each block what a node asks before it runs one, from the verified chain alone:
// a quorum may have signed it all the same. 1.4, 1.5 and 1.9 cover its parent, its sets and its roots.
func (a *auditor) blocksAreValid() {
	for _, chain := range a.Chains {
		committed := map[string]int64{} // evidence, by hash
		for _, block := range chain.Blocks {
			if block.Body == nil {
				continue // 1.4 says so
			}
			if err := validBlock(block, chain.Block(block.Height-1)); err != nil {
				a.failf("%s block %d %v", chain.ID, block.Height, err)
			}
			for _, evidence := range block.Body.Evidence {
				hash := string(evidence.Hash())
				if earlier, twice := committed[hash]; twice {
					a.failf("%s block %d holds evidence that was already committed in block %d", chain.ID, block.Height, earlier)
				} else if err := validEvidence(chain, block, evidence); err != nil {
					a.failf("%s block %d holds evidence that %v", chain.ID, block.Height, err)
				}
				committed[hash] = block.Height
			}
			for _, report := range block.Body.Reports {
				if err := validReport(chain, *report); err != nil {
					a.failf("%s block %d accepts a report that %v", chain.ID, block.Height, err)
				}
			}
		}
	}
}

// proposalsAreValid finds what costs only rounds, and so shows in no block. A log does not name the
// proposer, so this needs every one to be honest, and to have its disk and its clock.
func (a *auditor) proposalsAreValid() {
	if a.uses("lie", "equivocate", "corrupt", "skew") {
		return
	}
	refusals := map[string]int{}
	for _, e := range a.Marks {
		if e.Mark.Kind != record.ProposalRefused || a.IsStock(e.Mark.Who) {
			continue
		}
		if refusals[e.Mark.Who]++; refusals[e.Mark.Who] == 2 {
			a.failf("%s refused honest validators' proposals as invalid: %s", e.Mark.Who, e.Mark.Note)
		}
	}
	if slices.Contains(slices.Collect(maps.Values(refusals)), 1) {
		a.caveatf("A node refused one proposal as invalid, which was not held against the proposer.")
	}
}

func validBlock(block, parent *history.Block) error {
	if !block.Set.Has(verify.Address(block.ProposerAddress)) {
		return errors.New("names a proposer outside its set")
	}
	if parent == nil {
		return nil
	}
	commit, signers := block.Body.LastCommit, block.Body.Signers
	if !bytes.Equal(commit.BlockHash, parent.Hash) || len(signers) != len(parent.Seated.Members) || !parent.Seated.Quorum(commit.Precommits.ForBlock) {
		return errors.New("lacks a commit for its parent from a quorum of that set")
	}
	for i, signer := range signers {
		_, valid := commit.Precommits[signer.Address]
		if absent := signer.Address == (verify.Address{}); !absent && (!valid || signer.Address != verify.AddressOf(parent.Seated.Members[i].PubKey)) {
			return fmt.Errorf("has a false signature in place %d of its last commit", i)
		}
	}
	// CometBFT takes the median of the votes for the block, and accepts that of its older releases, which count nil votes too.
	forBlock := cmttime.WeightedMedian(weighTimes(signers, parent.Seated, commit.Precommits.ForBlock))
	ofAll := cmttime.WeightedMedianLegacy(weighTimes(signers, parent.Seated, parent.Seated.Has))
	if !block.Time.Equal(forBlock) && !block.Time.Equal(ofAll) {
		return fmt.Errorf("is dated %s, and not by its last commit", block.Time.Format(time.RFC3339Nano))
	}
	return nil
}

func weighTimes(signers []history.Signer, set *verify.Set, counts func(verify.Address) bool) (times []*cmttime.WeightedTime, total int64) {
	for _, signer := range signers {
		if power := set.Power[signer.Address]; counts(signer.Address) {
			times, total = append(times, cmttime.NewWeightedTime(signer.Time, power)), total+power
		}
	}
	return times, total
}

func validEvidence(chain *history.Chain, holder *history.Block, evidence cmttypes.Evidence) error {
	offence := chain.Block(evidence.Height())
	if offence == nil || offence.Height >= holder.Height || !offence.Time.Equal(evidence.Time()) {
		return errors.New("does not have the height and time of an earlier block")
	}
	keys := verify.Keyring{}
	keys.Add(offence.Seated)
	switch evidence := evidence.(type) {
	case *cmttypes.DuplicateVoteEvidence:
		return validDuplicateVote(keys.Checker(chain.ID), offence.Seated, evidence)
	case *cmttypes.LightClientAttackEvidence:
		return validAttack(chain, keys.Checker(chain.ID), offence.Seated, evidence)
	default:
		return errors.New("is of no known kind")
	}
}

// validReport fills in what a report leaves out of a piece of evidence.
func validReport(chain *history.Chain, report cmttypes.DuplicateVoteEvidence) error {
	offence := chain.Block(report.Height())
	if offence == nil {
		return errors.New("names no block")
	}
	report.TotalVotingPower, report.ValidatorPower = offence.Seated.Total, offence.Seated.Power[verify.Address(report.VoteA.ValidatorAddress)]
	keys := verify.Keyring{}
	keys.Add(offence.Seated)
	return validDuplicateVote(keys.Checker(chain.ID), offence.Seated, &report)
}

func validDuplicateVote(checker verify.Checker, set *verify.Set, evidence *cmttypes.DuplicateVoteEvidence) error {
	x, y := evidence.VoteA, evidence.VoteB
	switch {
	case x.Height != y.Height || x.Round != y.Round || x.Type != y.Type || !bytes.Equal(x.ValidatorAddress, y.ValidatorAddress) || x.BlockID.Equals(y.BlockID):
		return errors.New("shows no conflict")
	case !checker.Signed(x.ToProto()) || !checker.Signed(y.ToProto()):
		return errors.New("no validator of that height signed")
	case evidence.TotalVotingPower != set.Total || evidence.ValidatorPower != set.Power[verify.Address(x.ValidatorAddress)]:
		return errors.New("misstates the voting power")
	}
	return nil
}

// validAttack takes the set of the last height that the chain and the false header have in common.
func validAttack(chain *history.Chain, checker verify.Checker, set *verify.Set, evidence *cmttypes.LightClientAttackEvidence) error {
	conflicting := evidence.ConflictingBlock
	switch {
	case isBlock(chain, conflicting.Height, conflicting.Hash()):
		return errors.New("shows no conflict")
	case 3*set.PowerOf(checker.Precommits(conflicting.Commit.ToProto()).ForBlock) <= set.Total:
		return errors.New("could fool no light client")
	case evidence.TotalVotingPower != set.Total:
		return errors.New("misstates the voting power")
	}
	return nil
}
