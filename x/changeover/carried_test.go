package changeover_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestARestartSchedulesTheUpgradeAndEmitsThePacketsThatItCarriesOver(t *testing.T) {
	c := newChain(t, oldSet)
	ctx := c.state()
	sections, err := c.app.Modules.ExportGenesis(ctx, c.app.Codec)
	require.NoError(t, err)
	var state types.GenesisState
	c.app.Codec.MustUnmarshalJSON(sections[types.ModuleName], &state)
	state.CarriedOver = &types.CarriedOver{
		Upgrade:      &types.ScheduledUpgrade{Name: "later", Height: 900, Info: "notes"},
		PacketEvents: []types.PacketEvent{{Type: "send_packet", Attributes: []types.PacketAttribute{{Key: "packet_sequence", Value: "7"}}}},
	}
	sections[types.ModuleName] = c.app.Codec.MustMarshalJSON(&state)

	restarted := startChain(t, must(json.Marshal(sections)), ctx.ConsensusParams(), c.height+1, c.now)
	restarted.block()
	require.Equal(t, 1, restarted.countEvents("send_packet"))
	restarted.blocks(2)
	require.Equal(t, 1, restarted.countEvents("send_packet"))
	plan, err := restarted.app.UpgradeKeeper.GetUpgradePlan(restarted.state())
	require.NoError(t, err)
	require.Equal(t, *state.CarriedOver.Upgrade, types.ScheduledUpgrade{Name: plan.Name, Height: plan.Height, Info: plan.Info})
}
