package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	provider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// An update is what one of the hub's epochs changed in a consumer's set.
type update struct {
	changes []abci.ValidatorUpdate
	decided int64 // the hub's first height that shows it
	arrived int64 // the chain's first height that could know of it
}

// updates are a consumer's, by the hub's numbering.
type updates map[uint64]update

// add keeps the earliest heights of an update that is found more than once.
func (u updates) add(data ccv.ValidatorSetChangePacketData, decided, arrived int64) {
	if known, again := u[data.ValsetUpdateId]; again {
		decided, arrived = min(decided, known.decided), min(arrived, known.arrived)
	}
	u[data.ValsetUpdateId] = update{data.ValidatorUpdates, decided, arrived}
}

func (u updates) addQueue(value []byte, height, arrived int64) error {
	var queue provider.ValidatorSetChangePackets
	if err := queue.Unmarshal(value); err != nil {
		return fmt.Errorf("the hub's queue at height %d: %w", height, err)
	}
	for _, data := range queue.List {
		u.add(data, height, arrived)
	}
	return nil
}

// traceHubSets rebuilds a consumer's sets from the hub's own state and blocks: the launch set, and
// then each update that the hub queued for this consumer, or sent on the channel that it maps to it.
func (r *Run) traceHubSets(leg *Leg) error {
	var genesis ccv.ConsumerGenesisState
	if launch := r.hubValue(LaunchKey(leg.ConsumerID)); launch == nil || genesis.Unmarshal(launch) != nil {
		return fmt.Errorf("the record has no proof of the launch of consumer %q", leg.ConsumerID)
	}
	if err := leg.offer(updatesOf(genesis.Provider.InitialValSet), 0); err != nil {
		return fmt.Errorf("the launch set of consumer %q: %w", leg.ConsumerID, err)
	}
	channels := r.Hub.ChannelList()
	if i := slices.IndexFunc(channels, func(channel *Channel) bool { return string(r.hubValue(ConsumerKey(channel))) == leg.ConsumerID }); i >= 0 {
		leg.Channel = channels[i]
	}
	found := updates{}
	if err := cmp.Or(r.findQueued(leg, found), findSent(leg.Channel, found)); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(found)) {
		u := found[id]
		set, err := leg.Versions[len(leg.Versions)-1].Set.With(updatesOf(u.changes))
		if err != nil {
			return fmt.Errorf("the hub's update %d: %w", id, err)
		}
		leg.Versions = append(leg.Versions, Version{Set: set, Decided: u.decided, Arrived: u.arrived})
	}
	return nil
}

// findQueued finds the updates that waited on the hub for a channel: in the proofs of its queue that the
// observer took, and in those that couriers brought to the chain, ahead of the packets.
func (r *Run) findQueued(leg *Leg, found updates) error {
	key := QueueKey(leg.ConsumerID)
	for _, answer := range r.Hub.Proven(key) {
		if err := found.addQueue(answer.Response.Value, answer.Response.Height, math.MaxInt64); err != nil {
			return err
		}
	}
	for block, message := range r.Main.Messages() {
		if carried, ok := message.Body.(*queueProof); ok {
			// A proof that does not hold here is of another consumer's queue, or of none.
			queue, _ := verify.Relayed(r.Hub.RootAfter(carried.height-1), key.Store, []byte(key.Key), carried.proof)
			if err := found.addQueue(queue, carried.height-1, block.Height); err != nil {
				return err
			}
		}
	}
	return nil
}

// findSent finds those that went out as packets. Without a proven channel, no packet counts.
func findSent(channel *Channel, found updates) error {
	if channel == nil {
		return nil
	}
	for _, packet := range channel.Sends {
		var sent ccv.ValidatorSetChangePacketData
		if err := ccv.ModuleCdc.UnmarshalJSON(packet.Sent.Packet.Data, &sent); err != nil {
			return fmt.Errorf("%s: %w", packet, err)
		}
		arrived := int64(math.MaxInt64)
		if len(packet.Receipts) > 0 {
			arrived = packet.Receipts[0].Block.Height
		}
		found.add(sent, packet.Sent.Block.Height, arrived)
	}
	return nil
}

// EpochCovering is the hub's height by which it had decided on a consumer's set from its own validators as they
// were at a height. With a long epoch that is the end of the epoch, if they had changed since its start.
func (r *Run) EpochCovering(height int64) int64 {
	if r.Manifest.HubEpoch <= shortEpoch {
		return height
	}
	epoch := int64(r.Manifest.HubEpoch / time.Second) // it makes a block a second
	start := height - height%epoch
	// A change is decided in the block before the one that names it.
	if slices.ContainsFunc(r.Hub.Changes(), func(block *Block) bool { return start < block.Height-1 && block.Height-1 <= height }) {
		return start + epoch
	}
	return height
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

func updatesOf(changes []abci.ValidatorUpdate) (members []record.Validator) {
	for _, change := range changes {
		members = append(members, record.Validator{PubKey: change.PubKey.GetEd25519(), Power: change.Power})
	}
	return members
}
