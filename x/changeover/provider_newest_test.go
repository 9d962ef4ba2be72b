package changeover_test

import (
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/provider/ccv"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

// unproven is a link that lacks only the proof of the newest set, with every validator of the launch ready.
func unproven(t *testing.T, launch powers) (h *providerStore, channelID string) {
	h = planned(t, types.Rules{})
	h.courier = nil
	channelID = h.open("0", launch)
	h.do(&providertypes.MsgProveChannel{Mapping: h.mapping(channelID, "0")})
	h.startBeating(launch)
	h.block()
	return h, channelID
}

// queue makes the provider hold updates for its next epoch, with the ids that its next packets will have.
func (h *providerStore) queue(updates ...powers) {
	var queue ccv.Queue
	for i, changes := range updates {
		id := 10 * (h.sent[h.record().Record.ChannelId] + uint64(i) + 1)
		queue.Updates = append(queue.Updates, ccv.Update{ValidatorUpdates: changes.updates(), ValsetUpdateId: id})
	}
	h.put(providertypes.ProviderStore, providertypes.QueueKey("0"), h.app.Codec.MustMarshal(&queue))
}

func (h *providerStore) requireWaitingForProof(active powers) {
	h.Helper()
	h.blocks(15)
	h.requireActive(active)
	require.Contains(h, h.status().Gate.Reason, "proven to be the provider's newest")
}

func TestAProviderWhoseSetNeverChangesIsJoinedOnProofOfThat(t *testing.T) {
	h, _ := unproven(t, newSet)
	// ICS-23 alone could not prove the queue absent beside this empty value.
	h.storeNamed(providertypes.ProviderStore).Set(append([]byte{rewardDenomsPrefix}, "ulark"...), []byte{})
	h.requireWaitingForProof(oldSet)

	h.do(h.newest(h.record().Record))
	h.until(types.PhaseCommitted)
	h.requireActive(newSet)
}

func TestUpdatesThatTheProviderHasQueuedReplaceTheLaunchSetAtOnceAndOnce(t *testing.T) {
	h, channelID := unproven(t, powers{"attacker": 1})
	first, second := powers{"attacker": 0, "new1": 5, "new2": 30}, powers{"new1": 40, "new3": 20, "new4": 10}
	h.queue(first, second)
	h.do(h.newest(h.record().Record))
	h.blocks(15)
	h.requireActive(oldSet)

	h.startBeating(newSet)
	h.until(types.PhaseSwitched)
	for _, sent := range []powers{first, second} {
		h.deliver(h.packet(channelID, sent.updates()))
		h.blocks(3)
		h.requireActive(newSet)
	}
	h.update(powers{"new4": 0})
	h.block()
	h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20})
}

func TestNoSetIsOfferedWhileSomeOfTheProvidersPacketsAreOnTheirWay(t *testing.T) {
	h, channelID := unproven(t, newSet)
	first, second := h.packet(channelID, powers{"new4": 11}.updates()), h.packet(channelID, powers{"new4": 12}.updates())
	h.deliver(first)
	proof := h.newest(h.record().Record)
	require.ErrorIs(t, h.try(proof), providertypes.ErrNotNewest)
	h.requireWaitingForProof(oldSet)

	// The provider goes on changing, with a packet always on its way.
	h.deliver(second)
	next := h.packet(channelID, powers{"new4": 13}.updates())
	h.do(proof)
	for i := int64(0); h.phase() != types.PhaseCommitted; i++ {
		require.Less(t, i, int64(20))
		h.deliver(next)
		next = h.packet(channelID, powers{"new4": 14 + i}.updates())
		h.block()
	}
}

func TestAPlanApprovedAgainNeedsAProofOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		active powers
		begin  func(*testing.T) *providerStore
	}{
		"after a cancellation": {oldSet, func(t *testing.T) *providerStore {
			h := awaitingReadiness(t, newSet, types.Rules{})
			h.do(&types.MsgCancel{Authority: governance})
			return h
		}},
		"for the provider in power": {newSet, func(t *testing.T) *providerStore { return switched(t, newSet) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := c.begin(t)
			h.courier = nil
			h.now = h.now.Add(30 * 24 * time.Hour)
			h.block()
			before := h.newest(h.record().Record)
			h.queue(powers{"new1": 0})
			h.do(plan(t, terms("0"), types.Rules{}))
			h.startBeating(newSet)
			h.requireWaitingForProof(c.active)
			require.ErrorIs(t, h.try(before), providertypes.ErrNotNewest)

			h.do(h.newest(h.record().Record))
			h.until(types.PhaseCommitted)
			h.requireActive(powers{"new2": 30, "new3": 20, "new4": 10})
		})
	}
}

func TestAProofOfTheNewestSetLapses(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.now = h.now.Add(25 * time.Hour)
	h.hear() // headers still come, and packets do not
	h.startBeating(newSet)
	h.requireWaitingForProof(oldSet)

	h.do(h.newest(h.record().Record))
	h.until(types.PhaseCommitted)
}

func TestAProofOfTheNewestSetCannotHideAnUpdate(t *testing.T) {
	for name, forge := range map[string]func(h *providerStore, channelID string) *providertypes.MsgProveNewest{
		"the queue is left out": func(h *providerStore, _ string) *providertypes.MsgProveNewest {
			h.queue(powers{"new1": 0})
			msg := h.newest(h.record().Record)
			msg.Queue.Value = nil
			return msg
		},
		"the queue is cut short": func(h *providerStore, _ string) *providertypes.MsgProveNewest {
			h.queue(powers{"new1": 1})
			short := h.newest(h.record().Record).Queue.Value
			h.queue(powers{"new1": 1}, powers{"new1": 0})
			msg := h.newest(h.record().Record)
			msg.Queue.Value = short
			return msg
		},
		"the queue alone is shown after an epoch": func(h *providerStore, channelID string) *providertypes.MsgProveNewest {
			msg := h.newest(h.record().Record)
			h.packet(channelID, powers{"new1": 0}.updates())
			msg.Queue = h.newest(h.record().Record).Queue
			return msg
		},
		"a packet is left uncounted": func(h *providerStore, channelID string) *providertypes.MsgProveNewest {
			h.packet(channelID, powers{"new1": 0}.updates())
			msg := h.newest(h.record().Record)
			msg.NextSend.Value = sdk.Uint64ToBigEndian(1)
			return msg
		},
		"the channel alone is shown before an epoch": func(h *providerStore, channelID string) *providertypes.MsgProveNewest {
			before := h.newest(h.record().Record)
			h.packet(channelID, powers{"new1": 0}.updates())
			msg := h.newest(h.record().Record)
			msg.NextSend = before.NextSend
			return msg
		},
		"the provider has stopped making updates": func(h *providerStore, _ string) *providertypes.MsgProveNewest {
			h.put(providertypes.ProviderStore, providertypes.PhaseKey("0"), phaseValue(phaseStopped))
			return h.newest(h.record().Record)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, channelID := unproven(t, newSet)
			require.Error(t, h.try(forge(h, channelID)))
			h.requireWaitingForProof(oldSet)
		})
	}
}

func TestAPlanForTheServingConsumerGoesByItsOwnMaxSilence(t *testing.T) {
	h := switched(t, newSet)
	clear(h.beating)
	stricter := terms("0")
	stricter.MaxSilence = time.Hour
	h.do(plan(t, stricter, types.Rules{}))
	h.until(types.PhaseAwaitingReadiness)
	h.courier, h.now = nil, h.now.Add(2*time.Hour)
	h.block()
	require.Contains(t, h.status().Gate.Reason, "was last proven")
}
