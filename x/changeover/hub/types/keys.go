// Package types holds the messages and state by which a chain takes its
// validators from an Interchain Security hub.
package types

import (
	"encoding/binary"

	providertypes "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
)

const (
	// ModuleName is the module's name in genesis files and on the command line.
	ModuleName = "hubsource"
	// StoreKey names the module's store.
	StoreKey = ModuleName

	// HubStore names the store, on the hub, that every [Entry] is proven to be in.
	HubStore = providertypes.StoreKey
)

// LaunchKey is where the hub keeps a consumer's genesis, from its launch on.
func LaunchKey(consumerID string) []byte { return providertypes.ConsumerGenesisKey(consumerID) }

// MappingKey is where the hub keeps the id of the consumer that a channel
// serves. The channel is named by the hub's end.
func MappingKey(hubChannelID string) []byte {
	return providertypes.ChannelToConsumerIdKey(hubChannelID)
}

// PhaseKey is where the hub keeps a consumer's phase.
func PhaseKey(consumerID string) []byte { return providertypes.ConsumerIdToPhaseKey(consumerID) }

// IsStopped reports whether the value under a [PhaseKey] says that the hub has stopped the consumer.
func IsStopped(phase []byte) bool {
	if len(phase) < 4 {
		return false
	}
	value := providertypes.ConsumerPhase(binary.BigEndian.Uint32(phase))
	return value == providertypes.CONSUMER_PHASE_STOPPED || value == providertypes.CONSUMER_PHASE_DELETED
}
