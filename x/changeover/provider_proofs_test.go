package changeover_test

import (
	"testing"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/secp256k1"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/provider/ccv"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

func TestAFalseLaunchIsRefused(t *testing.T) {
	h := planned(t, types.Rules{})
	honest := h.launch(launchOf("0", newSet.updates()))
	forged, unknownHeight, garbled := *honest, *honest, *honest
	forged.Genesis.Value = h.app.Codec.MustMarshal(launchOf("0", powers{"thief": 1}.updates()))
	unknownHeight.Genesis.ProofHeight = 999
	garbled.Genesis.Proof = []byte("proof")
	anotherConsumers := h.launch(launchOf("1", powers{"thief": 1}.updates()))

	for _, msg := range []*providertypes.MsgProveLaunch{&forged, &unknownHeight, &garbled, anotherConsumers, {}} {
		require.ErrorIs(t, h.try(msg), providertypes.ErrFalseProof)
	}
	h.do(honest)
	require.ErrorIs(t, h.try(honest), providertypes.ErrOutOfTurn)
}

func foreignKey(power int64) abci.ValidatorUpdate {
	return abci.UpdateValidator(secp256k1.GenPrivKeySecp256k1(nil).PubKey().Bytes(), power, secp256k1.KeyType)
}

func TestAProvenLaunchThatTheChainCannotUseIsRefused(t *testing.T) {
	h := planned(t, types.Rules{})
	elsewhere, neverPaying := launchOf("0", newSet.updates()), launchOf("0", newSet.updates())
	elsewhere.ConnectionId = "connection-5"
	neverPaying.Params.BlocksPerDistributionTransmission = 0

	for complaint, genesis := range map[string]*ccv.Launch{
		"the set is empty":        launchOf("0", nil),
		"total power overflows":   launchOf("0", powers{"a": handoff.MaxPower, "b": 1}.updates()),
		"in the set twice":        launchOf("0", append(newSet.updates(), newSet.updates()...)),
		"a key of type secp256k1": launchOf("0", []abci.ValidatorUpdate{foreignKey(1)}),
		"invalid size":            launchOf("0", []abci.ValidatorUpdate{{Power: 1}}),
		"connection-5":            elsewhere,
		"must be positive":        neverPaying,
	} {
		require.ErrorContains(t, h.try(h.launch(genesis)), complaint)
	}
}

func TestOnlyTheModuleOpensTheProviderChannel(t *testing.T) {
	h := planned(t, types.Rules{})
	h.open("0", newSet)
	result := h.block(h.tx(channeltypes.NewMsgChannelOpenInit(
		ccv.ConsumerPort, ccv.Version, channeltypes.ORDERED, []string{connectionID}, ccv.ProviderPort, account("user").String())))[0]
	require.Contains(t, result.Log, providertypes.ErrNotOurChannel.Error())
}

func TestAHijackedChannelNeverSuppliesTheSet(t *testing.T) {
	h := planned(t, types.Rules{})
	hijacked := h.open("0", newSet)
	h.update(powers{"thief": 1000})
	h.startBeating(powers{"thief": 1000})
	h.blocks(20)
	require.Equal(t, types.PhasePlanned, h.phase())

	mapping := h.mapping(hijacked, "1")
	require.ErrorIs(t, h.try(&providertypes.MsgProveChannel{Mapping: mapping}), providertypes.ErrForeignChannel)
	require.ErrorIs(t, h.try(&providertypes.MsgProveChannel{Mapping: h.mapping("channel-77", "0")}), providertypes.ErrFalseProof)
	h.do(&providertypes.MsgReportHijack{Mapping: mapping})
	require.Equal(t, []providertypes.Hijack{{ChannelId: hijacked, PlannedConsumerId: "0", ActualConsumerId: "1", Height: h.height}}, h.record().Hijacks)
	h.block()
	require.Contains(t, h.status().Gate.Reason, "to consumer 1")

	h.do(&types.MsgCancel{Authority: governance})
	require.ErrorContains(t, h.try(plan(t, terms("0"), types.Rules{})), "launch a new one")
	h.do(plan(t, terms("2"), types.Rules{}))
	h.proveSet("2", newSet)
	h.deliver(h.packet(hijacked, powers{"thief": 2000}.updates()))
	h.startBeating(newSet)
	h.until(types.PhaseSwitched)
	h.requireActive(newSet)
}

func TestAnHonestChannelCannotBeReportedAsHijacked(t *testing.T) {
	h := planned(t, types.Rules{})
	mapping := h.mapping(h.open("0", newSet), "0")
	require.ErrorIs(t, h.try(&providertypes.MsgReportHijack{Mapping: mapping}), providertypes.ErrNoHijack)
	mapping.Value = []byte("1")
	require.ErrorIs(t, h.try(&providertypes.MsgReportHijack{Mapping: mapping}), providertypes.ErrFalseProof)
}

func TestTheChainDoesNotJoinAProviderThatHasClosedTheChannel(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.startBeating(newSet)
	h.until(types.PhaseArmed)
	require.NoError(t, h.app.IBCKeeper.ChannelKeeper.ChanCloseInit(h.state(), ccv.ConsumerPort, h.record().Record.ChannelId))
	h.blocks(20)
	h.requireActive(oldSet)
}

// Whoever registers a consumer chooses much of its genesis. Whatever of it the
// chain accepts, blocks go on, before the swap and after it.
func FuzzLaunch(f *testing.F) {
	honest, err := launchOf("0", newSet.updates()).Marshal()
	require.NoError(f, err)
	f.Add(honest)
	f.Add([]byte{0x0a, 0})
	f.Fuzz(func(t *testing.T, genesis []byte) {
		h := planned(t, types.Rules{})
		if len(genesis) == 0 || h.try(&providertypes.MsgProveLaunch{Genesis: h.put(providertypes.ProviderStore, providertypes.LaunchKey("0"), genesis)}) != nil {
			return
		}
		channelID := h.record().Record.ChannelId
		h.do(h.answer(channelID))
		h.do(&providertypes.MsgProveChannel{Mapping: h.mapping(channelID, "0")})
		h.blocks(3)
		h.startBeating(newSet)
		h.blocks(20)
	})
}

// No bytes may fail a block or panic, and none but a true heartbeat may count as one.
func FuzzTransaction(f *testing.F) {
	h := awaitingReadiness(f, newSet, types.Rules{})
	stale := h.encode(h.heartbeat("new1", h.height-1))
	h.blocks(30)
	f.Add(stale)
	f.Add(h.encode(h.heartbeat("stranger", h.height-1)))
	f.Add(h.tx(plan(f, terms("0"), types.Rules{})))
	f.Add(h.tx(h.launch(launchOf("0", newSet.updates()))))
	f.Fuzz(func(t *testing.T, tx []byte) {
		h.TB = t
		require.NotEqual(t, errorsmod.ErrPanic.ABCICode(), h.offer(tx).Code)
		require.NotEqual(t, errorsmod.ErrPanic.ABCICode(), h.block(tx)[0].Code)
		require.Zero(t, h.status().Gate.ReadyPower)
	})
}
