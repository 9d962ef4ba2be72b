package history

import (
	"slices"

	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// traceStakingSets takes the bonded validators from honest nodes' answers. These carry no proof,
// but the replay asks each question again.
func (r *Run) traceStakingSets(leg *Leg) error {
	for _, answer := range r.Main.Answers {
		height := answer.Response.Height
		if answer.Path != StakingPath || !r.Honest(answer.Node) || height < leg.ApprovedHeight {
			continue
		}
		set, err := r.bondedIn(answer)
		if err != nil {
			return err
		}
		leg.Versions = append(leg.Versions, Version{Set: set, Decided: height, Arrived: height})
	}
	return nil
}

// Bonded returns the set that the chain's staking module offered after a height, or nil if no honest node said.
func (r *Run) Bonded(height int64) *verify.Set {
	for _, answer := range r.Main.Answers {
		if answer.Path == StakingPath && answer.Response.Height == height && r.Honest(answer.Node) {
			set, _ := r.bondedIn(answer)
			return set
		}
	}
	return nil
}

func (r *Run) bondedIn(answer *Answer) (*verify.Set, error) {
	reduction := sdk.DefaultPowerReduction
	if d := r.Manifest.Daemon; d != nil && !d.PowerReduction.IsNil() && d.PowerReduction.IsPositive() {
		reduction = d.PowerReduction
	}
	var response staking.QueryValidatorsResponse
	if err := response.Unmarshal(answer.Response.Value); err != nil {
		return nil, err
	}
	var members []record.Validator
	for _, validator := range response.Validators {
		var key ed25519.PubKey
		if validator.IsBonded() && !validator.Jailed && key.Unmarshal(validator.ConsensusPubkey.GetValue()) == nil {
			members = append(members, record.Validator{PubKey: key.Key, Power: validator.ConsensusPower(reduction)})
		}
	}
	return verify.NewSet(members)
}

// traceListSets starts from the list that was put to governance, and strikes off each key as a block brings evidence against it.
func (r *Run) traceListSets(leg *Leg) error {
	if err := leg.offer(leg.List, 0); err != nil {
		return err
	}
	members := slices.Clone(leg.List)
	for _, block := range r.Main.Blocks {
		offenders := r.Main.offendersOf(block)
		if len(offenders) == 0 {
			continue
		}
		members = slices.DeleteFunc(members, func(m record.Validator) bool {
			return slices.Contains(offenders, verify.AddressOf(m.PubKey))
		})
		if len(members) == 0 {
			break // the chain keeps its last set
		}
		if err := leg.offer(slices.Clone(members), block.Height); err != nil {
			return err
		}
	}
	return nil
}
