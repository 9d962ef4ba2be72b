package changeover_test

import (
	"encoding/binary"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	providertypes "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	hubtypes "example.org/changeover/x/changeover/hub/types"
	"example.org/changeover/x/changeover/types"
)

const connectionID = "connection-0"

// hubStore is a hub's state and nothing more. Its proofs are real, and its
// contents are whatever a test likes, which a real hub would never allow. The
// real provider is met in lab/e2e/.
type hubStore struct {
	*chain
	store    *rootmulti.Store
	clientID string
	sent     map[string]uint64 // by channel
}

// connectHub gives the chain a client, a connection and a transfer channel to a hub.
func (c *chain) connectHub() *hubStore {
	h := &hubStore{chain: c, sent: map[string]uint64{}}
	h.store = rootmulti.NewStore(dbm.NewMemDB(), log.NewNopLogger(), metrics.NewNoOpMetrics())
	for _, key := range storetypes.NewKVStoreKeys(hubtypes.HubStore, "ibc") {
		h.store.MountStoreWithDB(key, storetypes.StoreTypeIAVL, nil)
	}
	require.NoError(c, h.store.LoadLatestVersion())

	ibc, ctx := c.app.IBCKeeper, c.state()
	client := ibctm.NewClientState("meridian-1", ibctm.DefaultTrustLevel, 100*unbonding, 200*unbonding, time.Minute,
		clienttypes.NewHeight(1, 1e6), commitmenttypes.GetSDKSpecs(), nil)
	var err error
	h.clientID, err = ibc.ClientKeeper.CreateClient(ctx, ibctm.ModuleName,
		c.app.Codec.MustMarshal(client), c.app.Codec.MustMarshal(h.consensusState(blockHash(0))))
	require.NoError(c, err)
	ibc.ConnectionKeeper.SetConnection(ctx, ibc.ConnectionKeeper.GenerateConnectionIdentifier(ctx), connectiontypes.NewConnectionEnd(
		connectiontypes.OPEN, h.clientID, connectiontypes.NewCounterparty("07-tendermint-9", "connection-9", commitmenttypes.NewMerklePrefix([]byte("ibc"))),
		connectiontypes.GetCompatibleVersions(), 0))
	transfer := ibc.ChannelKeeper.GenerateChannelIdentifier(ctx)
	ibc.ChannelKeeper.SetChannel(ctx, "transfer", transfer, channeltypes.NewChannel(channeltypes.OPEN, channeltypes.UNORDERED,
		channeltypes.NewCounterparty("transfer", "channel-9"), []string{connectionID}, "ics20-1"))
	ibc.ChannelKeeper.SetNextSequenceSend(ctx, "transfer", transfer, 1)
	c.block()
	c.courier = h.proveNewestIfDue
	return h
}

func (h *hubStore) consensusState(root []byte) *ibctm.ConsensusState {
	return ibctm.NewConsensusState(h.now, commitmenttypes.NewMerkleRoot(root), blockHash(0))
}

// put commits an entry on the hub, and shows the chain's client the new root.
func (h *hubStore) put(store string, key, value []byte) hubtypes.Entry {
	h.storeNamed(store).Set(key, value)
	h.commit()
	return h.prove(store, key)
}

func (h *hubStore) storeNamed(name string) storetypes.KVStore {
	return h.store.GetStoreByName(name).(storetypes.KVStore)
}

// prove reads a key as it was last committed.
func (h *hubStore) prove(store string, key []byte) hubtypes.Entry {
	answer, err := h.store.Query(&storetypes.RequestQuery{Path: "/" + store + "/key", Data: key, Height: h.store.LatestVersion(), Prove: true})
	require.NoError(h, err)
	proof, err := commitmenttypes.ConvertProofs(answer.ProofOps)
	require.NoError(h, err)
	return hubtypes.Entry{Value: answer.Value, Proof: h.app.Codec.MustMarshal(&proof), ProofHeight: uint64(answer.Height)}
}

func (h *hubStore) commit() {
	commit := h.store.Commit()
	height := clienttypes.NewHeight(1, uint64(commit.Version))
	h.app.IBCKeeper.ClientKeeper.SetClientConsensusState(h.state(), h.clientID, height, h.consensusState(commit.Hash))
	clientStore := h.app.IBCKeeper.ClientKeeper.ClientStore(h.state(), h.clientID)
	ibctm.SetProcessedTime(clientStore, height, uint64(h.now.UnixNano()))
	ibctm.SetProcessedHeight(clientStore, height, clienttypes.NewHeight(1, uint64(h.height)))
	h.hear()
}

// hear makes the chain's newest header of the hub a fresh one.
func (h *hubStore) hear() {
	h.app.IBCKeeper.ClientKeeper.SetClientConsensusState(h.state(), h.clientID, clienttypes.NewHeight(1, 1e6), h.consensusState(blockHash(0)))
}

func heightOf(entry hubtypes.Entry) clienttypes.Height {
	return clienttypes.NewHeight(1, entry.ProofHeight)
}

func terms(consumerID string) *hubtypes.Terms {
	return &hubtypes.Terms{ConsumerId: consumerID, ConnectionId: connectionID, TransferChannelId: "channel-0", RewardDenoms: []string{larkspur.Denom}}
}

func plan(t testing.TB, terms types.Terms, rules types.Rules) *types.MsgPlan {
	plan, err := types.NewPlan(terms, rules)
	require.NoError(t, err)
	return &types.MsgPlan{Authority: governance, Plan: plan}
}

func launchOf(consumerID string, validators []abci.ValidatorUpdate) *ccv.ConsumerGenesisState {
	params := ccv.DefaultParams()
	params.Enabled, params.ConsumerId, params.BlocksPerDistributionTransmission = true, consumerID, 5
	return ccv.NewInitialConsumerGenesisState(nil, nil, validators, true, connectionID, params)
}

func (h *hubStore) launch(genesis *ccv.ConsumerGenesisState) *hubtypes.MsgProveLaunch {
	h.storeNamed(hubtypes.HubStore).Set(hubtypes.PhaseKey(genesis.Params.ConsumerId), phaseValue(providertypes.CONSUMER_PHASE_LAUNCHED))
	entry := h.put(hubtypes.HubStore, hubtypes.LaunchKey(genesis.Params.ConsumerId), h.app.Codec.MustMarshal(genesis))
	return &hubtypes.MsgProveLaunch{Signer: account("user").String(), Genesis: entry}
}

// answer is the hub's half of the handshake. Both ends of a channel have one name here.
func (h *hubStore) answer(channelID string) *channeltypes.MsgChannelOpenAck {
	version := string(h.app.Codec.MustMarshal(&ccv.HandshakeMetadata{ProviderFeePoolAddr: account("pool").String(), Version: ccv.Version}))
	end := channeltypes.NewChannel(channeltypes.TRYOPEN, channeltypes.ORDERED,
		channeltypes.NewCounterparty(ccv.ConsumerPortID, channelID), []string{"connection-9"}, version)
	h.storeNamed("ibc").Set(host.NextSequenceSendKey(ccv.ProviderPortID, channelID), sdk.Uint64ToBigEndian(1))
	entry := h.put("ibc", host.ChannelKey(ccv.ProviderPortID, channelID), h.app.Codec.MustMarshal(&end))
	return channeltypes.NewMsgChannelOpenAck(ccv.ConsumerPortID, channelID, channelID, version, entry.Proof, heightOf(entry), account("user").String())
}

func (h *hubStore) mapping(channelID, consumerID string) hubtypes.Entry {
	return h.put(hubtypes.HubStore, hubtypes.MappingKey(channelID), []byte(consumerID))
}

func phaseValue(phase providertypes.ConsumerPhase) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(phase))
}

// newest accounts for the hub's updates as it stands now.
func (h *hubStore) newest(link hubtypes.Link) *hubtypes.MsgProveNewest {
	h.commit()
	return &hubtypes.MsgProveNewest{
		Signer: account("user").String(), LinkId: link.Id,
		Phase:    h.prove(hubtypes.HubStore, hubtypes.PhaseKey(link.Terms.ConsumerId)),
		Queue:    h.prove(hubtypes.HubStore, hubtypes.QueueKey(link.Terms.ConsumerId)),
		NextSend: h.prove("ibc", host.NextSequenceSendKey(ccv.ProviderPortID, link.ChannelId)),
	}
}

// proveNewestIfDue does what a courier would after each approval of a plan. The chain may refuse it.
func (h *hubStore) proveNewestIfDue() {
	links := h.link()
	for _, link := range append(links.Earlier, links.Link) {
		if link.ChannelProven && link.NewestAt == nil {
			_ = h.try(h.newest(link))
		}
	}
}

func (h *hubStore) link() (state hubtypes.QueryLinkResponse) {
	answer, err := h.app.Hub.Keeper.Link(h.state(), nil)
	require.NoError(h, err)
	return *answer
}

// open proves a launch and finishes the handshake, but does not prove the channel.
func (h *hubStore) open(consumerID string, validators powers) (channelID string) {
	h.do(h.launch(launchOf(consumerID, validators.updates())))
	channelID = h.link().Link.ChannelId
	h.do(h.answer(channelID))
	return channelID
}

// linkUp takes an approved plan to the linked phase.
func (h *hubStore) linkUp(consumerID string, validators powers) {
	channelID := h.open(consumerID, validators)
	h.do(&hubtypes.MsgProveChannel{Mapping: h.mapping(channelID, consumerID)})
	h.until(types.PhaseLinked)
}

// packet is the hub's next update on a channel.
func (h *hubStore) packet(channelID string, changes []abci.ValidatorUpdate) *channeltypes.MsgRecvPacket {
	h.sent[channelID]++
	data := ccv.NewValidatorSetChangePacketData(changes, 10*h.sent[channelID], nil).GetBytes()
	packet := channeltypes.NewPacket(data, h.sent[channelID], ccv.ProviderPortID, channelID, ccv.ConsumerPortID, channelID,
		clienttypes.NewHeight(1, 1e9), 0)
	h.storeNamed("ibc").Set(host.NextSequenceSendKey(ccv.ProviderPortID, channelID), sdk.Uint64ToBigEndian(packet.Sequence+1))
	entry := h.put("ibc", host.PacketCommitmentKey(ccv.ProviderPortID, channelID, packet.Sequence), channeltypes.CommitPacket(packet))
	return channeltypes.NewMsgRecvPacket(packet, entry.Proof, heightOf(entry), account("user").String())
}

// deliver checks that the hub would be sent no error, on which it drops a consumer.
func (h *hubStore) deliver(msg *channeltypes.MsgRecvPacket) {
	h.Helper()
	h.do(msg)
	ack, _ := h.app.IBCKeeper.ChannelKeeper.GetPacketAcknowledgement(h.state(), ccv.ConsumerPortID, msg.Packet.DestinationChannel, msg.Packet.Sequence)
	require.Equal(h, channeltypes.CommitAcknowledgement(channeltypes.NewResultAcknowledgement(ccv.V1Result).Acknowledgement()), ack)
}

func (h *hubStore) update(changes powers) {
	h.Helper()
	h.deliver(h.packet(h.link().Link.ChannelId, changes.updates()))
}

func (h *hubStore) reportsSent() uint64 {
	next, _ := h.app.IBCKeeper.ChannelKeeper.GetNextSequenceSend(h.state(), ccv.ConsumerPortID, h.link().Link.ChannelId)
	return next - 1
}

var (
	oldSet = powers{"old1": 30, "old2": 25, "old3": 25, "old4": 20}
	newSet = powers{"new1": 40, "new2": 30, "new3": 20, "new4": 10}
)

func planned(t testing.TB, rules types.Rules) *hubStore {
	h := newChain(t, oldSet).connectHub()
	h.do(plan(t, terms("0"), rules))
	h.block()
	return h
}

func linked(t testing.TB, next powers, rules types.Rules) *hubStore {
	h := planned(t, rules)
	h.linkUp("0", next)
	h.blocks(2)
	return h
}

func switched(t testing.TB, next powers) *hubStore {
	h := linked(t, next, types.Rules{})
	h.startBeating(next)
	h.until(types.PhaseSwitched)
	h.block()
	return h
}
