package courier

import (
	"fmt"
	"strings"
	"testing"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// Where several pairs are in use, the operator goes by the channels shown. The liar answers first.
func TestALiarCannotMoveAChannelToAnotherPairInTheReport(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	chain, err := ibcclient.Dial(p.A.ID(), p.A.RPC, p.A.RPC, p.A.RPC)
	require.NoError(t, err)
	c := &census{ends: [2]*ibcclient.Chain{chain, p.B.Chain}, sightings: map[Pair]*sighting{}}
	const strangers, theUsers = "07-tendermint-1", "connection-0 (transfer/channel-0)"
	for i := range 4 {
		c.note(0, 2, use{firstClient, firstClient, fmt.Sprintf("connection-9%d (no open channel)", i)})
	}
	c.note(0, 2, use{strangers, strangers, theUsers})
	for honest := range 2 {
		c.note(0, honest, use{firstClient, firstClient, theUsers})
		c.note(0, honest, use{strangers, strangers, "connection-1 (transfer/channel-1)"})
	}
	lines, _ := c.describe(t.Context(), Pair{p.B.ID(), firstClient, firstClient})
	require.Contains(t, lines[0], "carries "+theUsers+", say 2 of 3 endpoints")
	lines, _ = c.describe(t.Context(), Pair{p.B.ID(), strangers, strangers})
	require.Contains(t, lines[0], theUsers+", say 1 of 3 endpoints ("+chain.EndpointName(2)+")")
}

// Anyone can open interchain accounts on the true connection, and a chain lists channels by port.
func TestTheOldestChannelsOfAConnectionAreShown(t *testing.T) {
	var channels []*channeltypes.IdentifiedChannel
	for i := range 12 {
		channels = append(channels, &channeltypes.IdentifiedChannel{State: channeltypes.OPEN, PortId: "icahost", ChannelId: fmt.Sprint("channel-", 10+i)})
	}
	shown := openChannels(append(channels, &channeltypes.IdentifiedChannel{State: channeltypes.OPEN, PortId: "transfer", ChannelId: "channel-2"}))
	require.True(t, strings.HasPrefix(shown, "transfer/channel-2, "), shown)
}
