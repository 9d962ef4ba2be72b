package changeover_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/x/changeover/provider/ccv"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

func TestUpdatesBeforeTheSwapAreFoldedInTheProvidersOrderOnce(t *testing.T) {
	h := planned(t, types.Rules{})
	channelID := h.open("0", newSet)
	first := h.packet(channelID, powers{"new1": 0, "new5": 7, "new6": 1}.updates())
	second := h.packet(channelID, powers{"new5": 9, "new6": 0}.updates())

	require.ErrorContains(t, h.try(second), "out of order")
	h.deliver(first) // before the channel is proven
	h.do(&providertypes.MsgProveChannel{Mapping: h.mapping(channelID, "0")})
	h.deliver(second)
	h.deliver(first)
	h.deliver(h.packet(channelID, nil))

	folded := powers{"new2": 30, "new3": 20, "new4": 10, "new5": 9}
	h.blocks(3)
	h.requireActive(oldSet)
	h.startBeating(folded)
	h.until(types.PhaseCommitted)
	h.requireActive(folded)
}

func TestAnUpdateDuringTheSwapWaitsForTheNewSetToRun(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.startBeating(newSet)
	h.until(types.PhaseCommitted)
	h.update(powers{"new4": 11})
	h.blocks(2) // L and L+1
	h.requireActive(newSet)
	h.block()
	h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})
}

func TestAnUpdateWithoutALiveQuorumIsHeld(t *testing.T) {
	grown := powers{"new1": 40, "new2": 30, "new3": 20, "new4": 10, "whale": 50}
	hold := func(t *testing.T) *providerStore {
		h := switched(t, newSet)
		h.update(powers{"whale": 50})
		h.blocks(30)
		h.requireActive(newSet)
		require.Len(t, h.status().Next, 5)
		require.Equal(t, 1, h.countEvents("changeover.v1.EventUpdateHeld"))
		return h
	}

	t.Run("until the newcomer sends a heartbeat", func(t *testing.T) {
		h := hold(t)
		h.beating["whale"] = true
		h.block()
		h.requireActive(grown)
		require.Nil(t, h.status().HeldSince)
	})
	t.Run("until a later one has a quorum", func(t *testing.T) {
		h := hold(t)
		h.update(powers{"whale": 5, "new4": 0})
		h.block()
		h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20, "whale": 5})
	})
	t.Run("with an alarm after max_hold", func(t *testing.T) {
		h := hold(t)
		require.Empty(t, h.status().Alarm)
		h.now = h.now.Add(time.Hour)
		h.hear()
		h.block()
		h.requireActive(newSet)
		require.Contains(t, h.status().Alarm, "max_hold")
	})
	t.Run("which churn does not put off", func(t *testing.T) {
		h := hold(t)
		until := *h.status().HeldUntil
		h.now = until.Add(-time.Minute)
		h.update(powers{"whale": 51, "minnow": 1})
		h.block()
		require.Equal(t, until, *h.status().HeldUntil)
		h.now = until
		h.hear()
		h.block()
		require.Contains(t, h.status().Alarm, "max_hold")
	})
}

func TestAnUpdateDoesNotInheritTheTimeOfAnEarlierHold(t *testing.T) {
	for name, earlier := range map[string]powers{
		"of an unusable set":  {"new1": 0, "new2": 0, "new3": 0, "new4": 0},
		"of another absentee": {"whale": 100},
	} {
		t.Run(name, func(t *testing.T) {
			h := switched(t, newSet)
			h.update(earlier)
			h.block()
			h.now = h.now.Add(2 * time.Hour)
			h.update(powers{"ghost": 1000})
			h.blocks(3)
			h.requireActive(newSet)
			require.WithinDuration(t, h.now.Add(time.Hour), *h.status().HeldUntil, 3*time.Second)
		})
	}
}

func TestAbsenteesCannotBeSeatedALittleAtATime(t *testing.T) {
	h := switched(t, newSet)
	for _, absentee := range []string{"ghost1", "ghost2"} {
		h.down[absentee] = true
		h.update(powers{absentee: 40})
		h.block()
	}
	h.blocks(10)
	h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 10, "ghost1": 40})
}

func TestAnUpdateThatWouldHaltConsensusIsAcknowledgedAndNeverSeated(t *testing.T) {
	for name, c := range map[string]struct{ bad, mend []abci.ValidatorUpdate }{
		"empty":       {powers{"new1": 0, "new2": 0, "new3": 0, "new4": 0}.updates(), newSet.updates()},
		"overflowing": {powers{"new1": math.MaxInt64}.updates(), newSet.updates()},
		"negative":    {powers{"new1": -1}.updates(), newSet.updates()},
		"foreign key": {[]abci.ValidatorUpdate{foreignKey(1)}, []abci.ValidatorUpdate{foreignKey(0)}},
	} {
		t.Run(name, func(t *testing.T) {
			h := awaitingReadiness(t, newSet, types.Rules{MaxHold: 1})
			h.startBeating(newSet)
			for _, active := range []powers{oldSet, newSet} {
				h.deliver(h.packet(h.record().Record.ChannelId, c.bad))
				h.blocks(20)
				h.requireActive(active)

				h.deliver(h.packet(h.record().Record.ChannelId, c.mend))
				h.blocks(20)
				h.requireActive(newSet)
				require.Nil(t, h.status().HeldSince)
			}
		})
	}
}

// Whatever a proven packet holds, blocks go on, with a set that CometBFT accepts.
func FuzzUpdate(f *testing.F) {
	h := switched(f, newSet)
	f.Add(larkspur.Encoding().Codec.MustMarshalJSON(&ccv.Update{
		ValidatorUpdates: powers{"new1": 41, "new5": 1}.updates(), ValsetUpdateId: 1, SlashAcks: []string{consAddress("new1").String(), "?"},
	}))
	f.Add([]byte(`{"validator_updates":[{"pub_key":{"ed25519":"AA=="},"power":"1"},{"power":"-1"}],"valset_update_id":"2"}`))
	f.Add([]byte(`{`))
	f.Fuzz(func(t *testing.T, data []byte) {
		h.TB = t
		packet := channeltypes.Packet{DestinationChannel: h.record().Record.ChannelId, Data: data}
		h.keeper().Channel().OnRecvPacket(h.state(), ccv.Version, packet, nil)
		h.block()
	})
}

func TestAChainThatCannotFollowItsProviderRaisesTheAlarm(t *testing.T) {
	for name, update := range map[string][]abci.ValidatorUpdate{
		"every validator has opted out": powers{"new1": 0, "new2": 0, "new3": 0, "new4": 0}.updates(),
		"one has a key of another type": append(powers{"new1": 0, "new2": 0}.updates(), foreignKey(1)),
	} {
		t.Run(name, func(t *testing.T) {
			h := switched(t, newSet)
			h.deliver(h.packet(h.record().Record.ChannelId, update))
			h.block()
			h.now = h.now.Add(2 * unbonding)
			h.hear()
			h.blocks(3)

			status := h.status()
			if h.isActive("new1") {
				require.NotEmpty(t, status.Alarm, "new1 left the provider's set two unbonding periods ago, and still signs; held until %v", status.HeldUntil)
			}
		})
	}
}

func TestOneKeyOfAnotherTypeDoesNotFreezeAProvidersSet(t *testing.T) {
	h := switched(t, newSet)
	h.deliver(h.packet(h.record().Record.ChannelId, append(powers{"new4": 0}.updates(), foreignKey(1))))
	h.blocks(2)
	h.requireActive(newSet.without("new4"))
}

func TestNewKeysDoNotPutTheAlarmOffForEver(t *testing.T) {
	const maxHold = 10
	h := awaitingReadiness(t, newSet, types.Rules{MaxHold: maxHold * time.Second})
	h.startBeating(newSet)
	h.until(types.PhaseSwitched)
	h.blocks(2)
	key := "new1"
	for i := range 6 {
		require.Empty(t, h.status().Alarm)
		next := fmt.Sprint("ghost", i)
		h.update(powers{key: 0, next: 40})
		key = next
		h.blocks(maxHold / 2)
	}
	h.block()
	require.Contains(t, h.status().Alarm, "three times max_hold")
	h.requireActive(newSet)
}
