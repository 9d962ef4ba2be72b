// Package types holds the messages and state by which a chain takes its
// validators from an Interchain Security provider.
package types

import "encoding/binary"

const (
	// ModuleName is the module's name in genesis files and on the command line.
	ModuleName = "providersource"
	// StoreKey names the module's store. The SDK lets no store's name begin with another's, and some chains have a "provider".
	StoreKey = "ccvsource"

	// LocalRewardsAccount is a module account for the chain's own share of fees.
	LocalRewardsAccount = "cons_redistribute"
	// ProviderRewardsAccount is a module account for the provider's share. It must be
	// allowed to receive, or a transfer that times out cannot be refunded.
	ProviderRewardsAccount = "cons_to_send_to_provider"

	// ProviderStore names the store, on the provider, that holds the keys below.
	ProviderStore = "provider"

	// MaxCarriedQueue is the most bytes under a [QueueKey] that a courier proves. They are in its
	// transaction twice, beside headers, and nodes take one of a megabyte at most.
	MaxCarriedQueue = 128 << 10
)

// The provider's prefixes and phases are spelled out, and a test holds them to ICS's own. Importing
// its types would register their names, which a chain that was once a provider keeps for stand-ins of its own.
const (
	mappingPrefix = 6
	launchPrefix  = 14
	queuePrefix   = 17
	phasePrefix   = 49

	phaseLaunched = 3
	phaseStopped  = 4
	phaseDeleted  = 5
)

// LaunchKey is where the provider keeps a consumer's genesis, from its launch on.
func LaunchKey(consumerID string) []byte { return append([]byte{launchPrefix}, consumerID...) }

// MappingKey is where the provider keeps the id of the consumer that a channel
// serves. The channel is named by the provider's end.
func MappingKey(providerChannelID string) []byte {
	return append([]byte{mappingPrefix}, providerChannelID...)
}

// PhaseKey is where the provider keeps a consumer's phase.
func PhaseKey(consumerID string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{phasePrefix}, uint64(len(consumerID))), consumerID...)
}

// QueueKey is where the provider keeps the updates that it has made for a consumer and not yet sent.
func QueueKey(consumerID string) []byte { return append([]byte{queuePrefix}, consumerID...) }

// IsLaunched reports whether the value under a [PhaseKey] says that the provider keeps the consumer's set up to date.
func IsLaunched(phase []byte) bool { return phaseOf(phase) == phaseLaunched }

// IsStopped reports whether the value under a [PhaseKey] says that the provider has stopped the consumer.
func IsStopped(phase []byte) bool {
	value := phaseOf(phase)
	return value == phaseStopped || value == phaseDeleted
}

func phaseOf(value []byte) uint32 {
	if len(value) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(value)
}
