package history

import (
	"fmt"
	"math"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	provider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"changeover/audit/record"
	"changeover/audit/verify"
)

// traceHubSets rebuilds a consumer's sets from the hub's own state and blocks: the launch set, and
// then each update that the hub sent on the channel that it maps to this consumer, or had queued for it.
func (r *Run) traceHubSets(leg *Leg) error {
	var genesis ccv.ConsumerGenesisState
	if launch := r.hubValue(LaunchKey(leg.ConsumerID)); launch == nil || genesis.Unmarshal(launch) != nil {
		return fmt.Errorf("the record has no proof of the launch of consumer %q", leg.ConsumerID)
	}
	if err := leg.offer(updatesOf(genesis.Provider.InitialValSet), leg.Approved, 0); err != nil {
		return fmt.Errorf("the launch set of consumer %q: %w", leg.ConsumerID, err)
	}
	channels := r.Hub.ChannelList()
	i := slices.IndexFunc(channels, func(channel *Channel) bool { return string(r.hubValue(ConsumerKey(channel))) == leg.ConsumerID })
	if i < 0 {
		return nil // without a proven channel, no update counts
	}
	leg.Channel = channels[i]
	updates, unread := r.hubUpdates(leg)
	for _, update := range updates {
		set, err := leg.Versions[len(leg.Versions)-1].Set.With(updatesOf(update.data.ValidatorUpdates))
		if err != nil {
			return fmt.Errorf("update %d: %w", update.data.ValsetUpdateId, err)
		}
		update.Set = set
		leg.Versions = append(leg.Versions, update.Version)
	}
	return unread
}

// A hubUpdate is a version whose set is yet to be worked out.
type hubUpdate struct {
	Version
	data ccv.ValidatorSetChangePacketData
}

// hubUpdates lists a consumer's updates in order. One reaches the chain as a packet, or sooner in a proof of the hub's queue.
func (r *Run) hubUpdates(leg *Leg) (updates []hubUpdate, _ error) {
	for _, packet := range leg.Channel.Sends {
		var data ccv.ValidatorSetChangePacketData
		if err := ccv.ModuleCdc.UnmarshalJSON(packet.Sent.Packet.Data, &data); err != nil {
			return updates, fmt.Errorf("%s: %w", packet, err)
		}
		arrived := int64(math.MaxInt64)
		if len(packet.Receipts) > 0 {
			arrived = packet.Receipts[0].Block.Height
		}
		updates = append(updates, hubUpdate{Version{Committed: packet.Sent.Block.Seen, Arrived: arrived}, data})
	}
	key := QueueKey(leg.ConsumerID)
	for block, message := range r.Main.Messages() {
		carried, ok := message.Body.(*queueProof)
		if !ok {
			continue
		}
		// A proof that does not hold here is of another consumer's queue, or of none.
		value, _ := verify.Relayed(r.Hub.RootAfter(carried.height-1), key.Store, []byte(key.Key), carried.proof)
		var queue provider.ValidatorSetChangePackets
		if err := queue.Unmarshal(value); err != nil {
			return updates, fmt.Errorf("the hub's queue at height %d: %w", carried.height-1, err)
		}
		for _, data := range queue.List {
			updates = withQueued(updates, hubUpdate{Version{Committed: r.Hub.SeenAt(carried.height - 1), Arrived: block.Height}, data})
		}
	}
	return updates, nil
}

// withQueued dates an update from when it was seen in the queue, or adds it if it was never sent.
func withQueued(updates []hubUpdate, queued hubUpdate) []hubUpdate {
	i := slices.IndexFunc(updates, func(u hubUpdate) bool { return u.data.ValsetUpdateId == queued.data.ValsetUpdateId })
	if i < 0 {
		return append(updates, queued)
	}
	updates[i].Committed, updates[i].Arrived = Earliest(updates[i].Committed, queued.Committed), min(updates[i].Arrived, queued.Arrived)
	return updates
}

// hubValue returns a value of the hub's, proven against one of its verified headers, or nil. If a fault
// took the hub away before it could be asked, the proofs that couriers carried serve as well.
func (r *Run) hubValue(key Key) []byte {
	if answer := r.Hub.LastProven(key); answer != nil && len(answer.Response.Value) > 0 {
		return answer.Response.Value
	}
	for _, message := range r.Main.Messages() {
		if carried, ok := message.Body.(*hubProof); ok {
			if value, _ := verify.Relayed(r.Hub.RootAfter(carried.height-1), key.Store, []byte(key.Key), carried.proof); value != nil {
				return value
			}
		}
	}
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
		if answer.Path != StakingPath || !r.Honest(answer.Node) || answer.Response.Height < leg.ApprovedHeight {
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

// traceListSets starts from the list that was put to governance, and strikes off each key as a block brings evidence against it.
func (r *Run) traceListSets(leg *Leg) error {
	if err := leg.offer(leg.List, leg.Approved, 0); err != nil {
		return err
	}
	members := slices.Clone(leg.List)
	for _, block := range r.Main.Blocks {
		if block.Body == nil || len(block.Body.Offenders) == 0 {
			continue
		}
		members = slices.DeleteFunc(members, func(m record.Validator) bool {
			return slices.Contains(block.Body.Offenders, verify.AddressOf(m.PubKey))
		})
		if len(members) == 0 {
			break // the chain keeps its last set
		}
		if err := leg.offer(slices.Clone(members), block.Seen, block.Height); err != nil {
			return err
		}
	}
	return nil
}
