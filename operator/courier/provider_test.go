package courier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	providertypes "example.org/changeover/x/changeover/provider/types"
)

func TestFormerConsumersAreTendedOnceForEachConnection(t *testing.T) {
	on := func(connection string, stage providertypes.ConsumerStage, id uint64) providertypes.ConsumerRecord {
		return providertypes.ConsumerRecord{Id: id, Stage: stage, Terms: providertypes.Terms{ConnectionId: connection}}
	}
	records := []providertypes.ConsumerRecord{
		on("connection-0", providertypes.StageLeft, 1),
		on("connection-1", providertypes.StageLeaving, 2),
		on("connection-0", providertypes.StageLeft, 3),
		on("connection-1", providertypes.StageServing, 4),
		on("connection-1", providertypes.StageJoining, 5),
	}
	require.Equal(t, records[2:], worthTending(records))
}

// A copy of a chain's state may hold a connection to an earlier chain of the provider's name.
func TestTransfersGoOverAConnectionThatTheProviderKnows(t *testing.T) {
	t.Parallel()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	provider := ibcclienttest.Start(t, p.B.ID())
	live := ibcclient.Link{A: ibcclient.End{Chain: p.A.Chain, Sender: p.Link.A.Sender}, B: ibcclient.End{Chain: provider.Chain, Sender: provider.NewAccount()}}
	require.NoError(t, live.Connect(t.Context(), ibcclient.ClientOptions{}))

	e := &providerRelayer{chain: &host{chain: p.A.Chain, config: ChainConfig{Clients: []string{firstClient, live.A.ClientID}}}, provider: &host{chain: provider.Chain}}
	link, found, err := e.firstConnection(t.Context())
	require.NoError(t, err)
	require.True(t, found)
	require.Equal(t, live.A.ConnectionID, link.Terms.ConnectionId)
}

func TestAPlanOnClientsThatAreNotNamedIsARisk(t *testing.T) {
	chain, err := ibcclient.Dial("meridian-1", "127.0.0.1:1")
	require.NoError(t, err)
	named := &host{chain: chain, config: ChainConfig{Clients: []string{firstClient}}}
	e := &providerRelayer{chain: named, provider: named, link: &ibcclient.Link{A: ibcclient.End{ClientID: firstClient}, B: ibcclient.End{ClientID: firstClient}}}
	require.Zero(t, e.unnamed(providertypes.ConsumerRecord{}))
	e.link.B.ClientID = "07-tendermint-7"
	require.Contains(t, e.unnamed(providertypes.ConsumerRecord{}).Detail, "--keep meridian-1=07-tendermint-7,07-tendermint-0")
	require.Zero(t, e.unnamed(providertypes.ConsumerRecord{Stage: providertypes.StageLeaving}))
}
