package ccv_test

import (
	"bytes"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	consumer "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
	provider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ics "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
)

var (
	key     = ed25519.GenPrivKeyFromSecret([]byte("validator")).PubKey()
	changes = []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(key.Bytes(), 7)}
	update  = ics.NewValidatorSetChangePacketData(changes, 9, []string{"cosmosvalcons1x"})
	params  = ics.NewParams(true, 2, "channel-3", "pool", 4*time.Hour, 5*time.Hour, "0.6", 7, 8*time.Hour,
		[]string{"ulark"}, []string{"uatom", "transfer/channel-1/uusdc"}, 9*time.Hour, "10")
)

func reportOf(address []byte, updateID uint64) ics.ConsumerPacketData {
	data := ics.NewSlashPacketData(abci.Validator{Address: address, Power: 7}, updateID, stakingtypes.Infraction_INFRACTION_DOWNTIME)
	return ics.NewConsumerPacketData(ics.SlashPacket, &ics.ConsumerPacketData_SlashPacketData{SlashPacketData: data})
}

func TestEachMessageHasTheBytesAndTheJSONOfICS(t *testing.T) {
	report := reportOf(key.Address(), 9)
	validator, err := consumer.NewCCValidator(key.Address(), 7, key)
	require.NoError(t, err)
	exported := consumer.NewRestartGenesisState("07-tendermint-1", "channel-2", changes, nil, consumer.ConsumerPacketDataList{List: []ics.ConsumerPacketData{report}},
		[]consumer.OutstandingDowntime{{ValidatorConsensusAddress: "cosmosvalcons1x"}}, consumer.LastTransmissionBlockHeight{Height: 5}, params)
	for theirs, ours := range map[proto.Message]proto.Message{
		&params:                        new(ccv.Params),
		&update:                        new(ccv.Update),
		&report:                        new(ccv.PendingReport),
		&validator:                     new(ccv.Validator),
		exported:                       new(ccv.GenesisState),
		consumer.DefaultGenesisState(): new(ccv.GenesisState),

		new(consumer.NewSlashRecord(time.Unix(5, 6).UTC(), true)):         new(ccv.LastSend),
		&ics.HandshakeMetadata{ProviderFeePoolAddr: "pool", Version: "1"}: new(ccv.Handshake),
	} {
		stored := ics.ModuleCdc.MustMarshal(theirs)
		ics.ModuleCdc.MustUnmarshal(stored, ours)
		require.Equal(t, stored, ics.ModuleCdc.MustMarshal(ours), "%T", ours)
		if theirs != &validator { // which is never JSON
			text := ics.ModuleCdc.MustMarshalJSON(theirs)
			ours.Reset()
			ics.ModuleCdc.MustUnmarshalJSON(text, ours)
			require.Equal(t, string(text), string(ics.ModuleCdc.MustMarshalJSON(ours)))
		}
	}
	require.Equal(t, ics.ModuleCdc.MustMarshal(consumer.DefaultGenesisState()), ics.ModuleCdc.MustMarshal(&ccv.GenesisState{Params: ccv.DefaultParams()}))
}

func TestWhatAProviderStoresIsRead(t *testing.T) {
	var launch ccv.Launch
	stored := ics.NewInitialConsumerGenesisState(&ibctm.ClientState{ChainId: "hub"}, &ibctm.ConsensusState{}, changes, true, "connection-4", params)
	require.NoError(t, launch.Unmarshal(ics.ModuleCdc.MustMarshal(stored)))
	require.Equal(t, []any{"connection-4", changes, "10"}, []any{launch.ConnectionId, launch.Provider.InitialValSet, launch.Params.ConsumerId})

	voucher := func(denom string) string { return ics.ParseDenomTrace("transfer/channel-3/" + denom).IBCDenom() }
	require.Equal(t, []string{"ulark", voucher("uatom"), voucher("transfer/channel-1/uusdc")}, launch.Params.PaidDenoms())

	var queue ccv.Queue
	require.NoError(t, queue.Unmarshal(ics.ModuleCdc.MustMarshal(&provider.ValidatorSetChangePackets{List: []ics.ValidatorSetChangePacketData{update}})))
	require.Equal(t, []ccv.Update{{ValidatorUpdates: changes, ValsetUpdateId: 9, SlashAcks: update.SlashAcks}}, queue.Updates)
}

func TestWhatAProviderIsSentIsWhatICSSends(t *testing.T) {
	for updateID, address := range [][]byte{key.Address(), bytes.Repeat([]byte{0xfb, 0xff}, 10)} {
		ours := ccv.Report{Validator: abci.Validator{Address: address, Power: 7}, ValsetUpdateId: uint64(updateID)}
		require.Equal(t, string(reportOf(address, uint64(updateID)).GetBytes()), string(ours.Packet()))
	}
	theirs, err := ics.CreateTransferMemo("10", `lark"spur-1`)
	require.NoError(t, err)
	ours, err := ccv.RewardsMemo("10", `lark"spur-1`)
	require.NoError(t, err)
	require.Equal(t, theirs, ours)
}

func TestTheNamesAndKeysAreThoseOfICS(t *testing.T) {
	require.Equal(t,
		[]string{consumer.StoreKey, ics.ConsumerPortID, ics.ProviderPortID, ics.Version, consumer.ConsumerRedistributeName, consumer.ConsumerToSendToProviderName},
		[]string{ccv.ModuleName, ccv.ConsumerPort, ccv.ProviderPort, ccv.Version, types.LocalRewardsAccount, types.ProviderRewardsAccount})
	require.Equal(t, []ics.PacketAckResult{ics.V1Result, ics.SlashPacketHandledResult, ics.SlashPacketBouncedResult}, []ics.PacketAckResult{{ccv.Accepted}, {ccv.Handled}, {ccv.PutOff}})
	for ours, theirs := range map[byte][]byte{
		ccv.PortKey: consumer.PortKey(), ccv.LastPaymentKey: consumer.LastDistributionTransmissionKey(), ccv.ClientKey: consumer.ProviderClientIDKey(),
		ccv.ChannelKey: consumer.ProviderChannelIDKey(), ccv.ReportedPrefix: consumer.OutstandingDowntimeKeyPrefix(),
		ccv.ReportsPrefix: consumer.PendingDataPacketsV1KeyPrefix(), ccv.ValidatorsPrefix: consumer.CrossChainValidatorKeyPrefix(),
		ccv.GenesisHeightKey: consumer.InitGenesisHeightKey(), ccv.NextReportKey: consumer.PendingPacketsIndexKey(),
		ccv.LastSendKey: consumer.SlashRecordKey(), ccv.ParamsKey: consumer.ParametersKey(),
	} {
		require.Equal(t, theirs, []byte{ours})
	}
}

func TestTheSameParametersAreRefused(t *testing.T) {
	for i, change := range []func(*ics.ConsumerParams){
		func(*ics.ConsumerParams) {},
		func(p *ics.ConsumerParams) { p.BlocksPerDistributionTransmission = 0 },
		func(p *ics.ConsumerParams) { p.HistoricalEntries = -1 },
		func(p *ics.ConsumerParams) { p.DistributionTransmissionChannel = "" },
		func(p *ics.ConsumerParams) { p.DistributionTransmissionChannel = "a/b" },
		func(p *ics.ConsumerParams) { p.CcvTimeoutPeriod = 0 },
		func(p *ics.ConsumerParams) { p.TransferTimeoutPeriod = 0 },
		func(p *ics.ConsumerParams) { p.UnbondingPeriod = 0 },
		func(p *ics.ConsumerParams) { p.RetryDelayPeriod = 0 },
		func(p *ics.ConsumerParams) { p.ConsumerRedistributionFraction = "1" },
		func(p *ics.ConsumerParams) { p.ConsumerRedistributionFraction = "1.01" },
		func(p *ics.ConsumerParams) { p.ConsumerRedistributionFraction = "-0.1" },
		func(p *ics.ConsumerParams) { p.ConsumerRedistributionFraction = "" },
		func(p *ics.ConsumerParams) { p.RewardDenoms = []string{"1"} },
		func(p *ics.ConsumerParams) { p.ProviderRewardDenoms = []string{""} },
		func(p *ics.ConsumerParams) { p.ConsumerId = "ten" },
	} {
		theirs, ours := params, ccv.Params{}
		change(&theirs)
		require.NoError(t, ours.Unmarshal(ics.ModuleCdc.MustMarshal(&theirs)))
		require.Equal(t, theirs.Validate() == nil, ours.Validate() == nil, "change %d", i)
	}
}
