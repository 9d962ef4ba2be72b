package types

import (
	"encoding/binary"
	"testing"

	consumer "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
	ics "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	"github.com/stretchr/testify/require"
)

func TestTheKeysAndPhasesAreTheProvidersOwn(t *testing.T) {
	require.Equal(t, ics.StoreKey, ProviderStore)
	require.Equal(t, ics.ConsumerGenesisKey("12"), LaunchKey("12"))
	require.Equal(t, ics.ChannelToConsumerIdKey("channel-3"), MappingKey("channel-3"))
	require.Equal(t, ics.ConsumerIdToPhaseKey("12"), PhaseKey("12"))
	require.Equal(t, ics.PendingVSCsKey("12"), QueueKey("12"))
	require.Equal(t, consumer.ConsumerRedistributeName, LocalRewardsAccount)
	require.Equal(t, consumer.ConsumerToSendToProviderName, ProviderRewardsAccount)
	for number := range ics.ConsumerPhase_name {
		phase, stored := ics.ConsumerPhase(number), binary.BigEndian.AppendUint32(nil, uint32(number))
		require.Equal(t, phase == ics.CONSUMER_PHASE_LAUNCHED, IsLaunched(stored))
		require.Equal(t, phase == ics.CONSUMER_PHASE_STOPPED || phase == ics.CONSUMER_PHASE_DELETED, IsStopped(stored))
	}
}
