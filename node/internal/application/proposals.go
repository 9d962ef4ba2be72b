package application

import (
	"bytes"
	"slices"

	storetypes "cosmossdk.io/store/types"
	upgradetypes "cosmossdk.io/x/upgrade/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	govtypes "github.com/cosmos/cosmos-sdk/x/gov/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
)

// passedProposals come from the node's own state, in the order in which they took effect.
func (a *Observed) passedProposals() (passed []govv1.Proposal) {
	store := a.storeNamed(govtypes.StoreKey)
	if store == nil {
		return nil
	}
	all := storetypes.KVStorePrefixIterator(store, govtypes.ProposalsKeyPrefix)
	defer all.Close()
	for ; all.Valid(); all.Next() {
		var proposal govv1.Proposal
		if proposal.Unmarshal(all.Value()) == nil && proposal.Status == govv1.StatusPassed && proposal.VotingEndTime != nil {
			passed = append(passed, proposal)
		}
	}
	slices.SortStableFunc(passed, func(a, b govv1.Proposal) int { return a.VotingEndTime.Compare(*b.VotingEndTime) })
	return passed
}

// infoAsPassed returns the info that governance last gave an upgrade, or none.
func infoAsPassed(done upgradetypes.Plan, passed []govv1.Proposal) (info string) {
	for _, proposal := range passed {
		for _, message := range proposal.Messages {
			var upgrade upgradetypes.MsgSoftwareUpgrade
			if message.TypeUrl != sdk.MsgTypeURL(&upgrade) || upgrade.Unmarshal(message.Value) != nil {
				if bytes.Contains(message.Value, []byte("SoftwareUpgrade")) && bytes.Contains(message.Value, []byte(done.Name)) {
					info = "" // a plan within another message may have replaced it
				}
			} else if upgrade.Plan.Name == done.Name && upgrade.Plan.Height == done.Height {
				info = upgrade.Plan.Info
			}
		}
	}
	return info
}
