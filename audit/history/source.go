package history

import (
	"fmt"
	"math"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"changeover/audit/record"
)

// traceHubSets rebuilds a consumer's sets from the hub's own state and blocks: the launch set, and
// then each update that the hub sent on the channel that it maps to this consumer.
func (r *Run) traceHubSets(leg *Leg) error {
	launch := r.Hub.LastProven(LaunchKey(leg.ConsumerID))
	var genesis ccv.ConsumerGenesisState
	if launch == nil || genesis.Unmarshal(launch.Response.Value) != nil {
		return fmt.Errorf("the record has no proof of the launch of consumer %q", leg.ConsumerID)
	}
	if err := leg.offer(updatesOf(genesis.Provider.InitialValSet), leg.Approved, 0); err != nil {
		return fmt.Errorf("the launch set of consumer %q: %w", leg.ConsumerID, err)
	}
	mapping := r.Hub.LastProven(ConsumerChannelKey(leg.ConsumerID))
	if mapping == nil {
		return fmt.Errorf("the record has no proof of which channel is consumer %q's", leg.ConsumerID)
	}
	if leg.Channel = r.Hub.Channels[string(mapping.Response.Value)]; leg.Channel == nil {
		return nil // it never opened, so there were no updates
	}
	for _, packet := range leg.Channel.Sends {
		if err := leg.fold(packet); err != nil {
			return fmt.Errorf("%s: %w", packet, err)
		}
	}
	return nil
}

func (l *Leg) fold(packet *Packet) error {
	var change ccv.ValidatorSetChangePacketData
	if err := ccv.ModuleCdc.UnmarshalJSON(packet.Sent.Packet.Data, &change); err != nil {
		return err
	}
	set, err := l.Versions[len(l.Versions)-1].Set.With(updatesOf(change.ValidatorUpdates))
	if err != nil {
		return err
	}
	version := Version{Set: set, Committed: packet.Sent.Block.Seen, Arrived: math.MaxInt64}
	if len(packet.Receipts) > 0 {
		version.Arrived = packet.Receipts[0].Block.Height
	}
	l.Versions = append(l.Versions, version)
	return nil
}

func updatesOf(updates []abci.ValidatorUpdate) (members []record.Validator) {
	for _, update := range updates {
		members = append(members, record.Validator{PubKey: update.PubKey.GetEd25519(), Power: update.Power})
	}
	return members
}

// traceStakingSets takes the bonded validators from honest nodes' answers. These carry no proof,
// but the replay asks each question again.
func (r *Run) traceStakingSets(leg *Leg) error {
	for _, answer := range r.Main.Answers {
		if answer.Path != StakingPath || !r.Honest(answer.Node) {
			continue
		}
		var response staking.QueryValidatorsResponse
		if err := response.Unmarshal(answer.Response.Value); err != nil {
			return err
		}
		var members []record.Validator
		for _, validator := range response.Validators {
			var key ed25519.PubKey
			if validator.IsBonded() && !validator.Jailed && key.Unmarshal(validator.ConsensusPubkey.GetValue()) == nil {
				members = append(members, record.Validator{PubKey: key.Key, Power: validator.ConsensusPower(sdk.DefaultPowerReduction)})
			}
		}
		height := answer.Response.Height
		if err := leg.offer(members, r.Main.SeenAt(height), height); err != nil {
			return err
		}
	}
	return nil
}
