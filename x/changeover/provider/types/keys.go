// Package types holds the messages and state by which a chain takes its
// validators from an Interchain Security provider.
package types

import (
	"encoding/binary"

	consumertypes "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
)

const (
	// ModuleName is the module's name in genesis files and on the command line.
	ModuleName = "providersource"
	// StoreKey names the module's store. The SDK lets no store's name begin with another's, and some chains have a "provider".
	StoreKey = "ccvsource"

	// LocalRewardsAccount is a module account for the chain's own share of fees.
	LocalRewardsAccount = consumertypes.ConsumerRedistributeName
	// ProviderRewardsAccount is a module account for the provider's share. It must be
	// allowed to receive, or a transfer that times out cannot be refunded.
	ProviderRewardsAccount = consumertypes.ConsumerToSendToProviderName

	// ProviderStore names the store, on the provider, that holds the keys below.
	ProviderStore = icsprovider.StoreKey

	// MaxCarriedQueue is the most bytes under a [QueueKey] that a courier proves. They are in its
	// transaction twice, beside headers, and nodes take one of a megabyte at most.
	MaxCarriedQueue = 128 << 10
)

// LaunchKey is where the provider keeps a consumer's genesis, from its launch on.
func LaunchKey(consumerID string) []byte { return icsprovider.ConsumerGenesisKey(consumerID) }

// MappingKey is where the provider keeps the id of the consumer that a channel
// serves. The channel is named by the provider's end.
func MappingKey(providerChannelID string) []byte {
	return icsprovider.ChannelToConsumerIdKey(providerChannelID)
}

// PhaseKey is where the provider keeps a consumer's phase.
func PhaseKey(consumerID string) []byte { return icsprovider.ConsumerIdToPhaseKey(consumerID) }

// QueueKey is where the provider keeps the updates that it has made for a consumer and not yet sent.
func QueueKey(consumerID string) []byte { return icsprovider.PendingVSCsKey(consumerID) }

// IsLaunched reports whether the value under a [PhaseKey] says that the provider keeps the consumer's set up to date.
func IsLaunched(phase []byte) bool { return phaseOf(phase) == icsprovider.CONSUMER_PHASE_LAUNCHED }

// IsStopped reports whether the value under a [PhaseKey] says that the provider has stopped the consumer.
func IsStopped(phase []byte) bool {
	value := phaseOf(phase)
	return value == icsprovider.CONSUMER_PHASE_STOPPED || value == icsprovider.CONSUMER_PHASE_DELETED
}

func phaseOf(value []byte) icsprovider.ConsumerPhase {
	if len(value) < 4 {
		return icsprovider.CONSUMER_PHASE_UNSPECIFIED
	}
	return icsprovider.ConsumerPhase(binary.BigEndian.Uint32(value))
}
