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

	// HubStore names the store, on the hub, that holds the keys below.
	HubStore = providertypes.StoreKey

	// MaxCarriedQueue is the most bytes under a [QueueKey] that a courier proves. They are in its
	// transaction twice, beside headers, and nodes take one of a megabyte at most.
	MaxCarriedQueue = 128 << 10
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

// QueueKey is where the hub keeps the updates that it has made for a consumer and not yet sent.
func QueueKey(consumerID string) []byte { return providertypes.PendingVSCsKey(consumerID) }

// IsLaunched reports whether the value under a [PhaseKey] says that the hub keeps the consumer's set up to date.
func IsLaunched(phase []byte) bool { return phaseOf(phase) == providertypes.CONSUMER_PHASE_LAUNCHED }

// IsStopped reports whether the value under a [PhaseKey] says that the hub has stopped the consumer.
func IsStopped(phase []byte) bool {
	value := phaseOf(phase)
	return value == providertypes.CONSUMER_PHASE_STOPPED || value == providertypes.CONSUMER_PHASE_DELETED
}

func phaseOf(value []byte) providertypes.ConsumerPhase {
	if len(value) < 4 {
		return providertypes.CONSUMER_PHASE_UNSPECIFIED
	}
	return providertypes.ConsumerPhase(binary.BigEndian.Uint32(value))
}
