package gather

import (
	"slices"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

// The chain lists its connections as text, in which connection-10 comes before connection-2.
func TestAStrangersConnectionOnTheSameClientsIsNotTakenForTheOnlyOne(t *testing.T) {
	chain, provider := ibcclienttest.Start(t, "alder-1"), ibcclienttest.Start(t, "birch-2")
	link := ibcclient.Link{A: ibcclient.End{Chain: chain.Chain, Sender: chain.NewAccount()}, B: ibcclient.End{Chain: provider.Chain, Sender: provider.NewAccount()}}
	var err error
	link.A.ClientID, err = ibcclient.CreateClient(t.Context(), link.A.Sender, provider.Chain, ibcclient.ClientOptions{})
	require.NoError(t, err)
	link.B.ClientID, err = ibcclient.CreateClient(t.Context(), link.B.Sender, chain.Chain, ibcclient.ClientOptions{})
	require.NoError(t, err)
	// open begins several handshakes, and finishes the last.
	open := func(begun int, last string, delay time.Duration) {
		begin := connectiontypes.NewMsgConnectionOpenInit(link.A.ClientID, link.B.ClientID, commitmenttypes.NewMerklePrefix([]byte("ibc")), nil, uint64(delay), link.A.Sender.Address())
		_, err := link.A.Sender.Submit(t.Context(), slices.Repeat([]sdk.Msg{begin}, begun)...)
		require.NoError(t, err)
		link.A.ConnectionID, link.B.ConnectionID = last, ""
		require.NoError(t, link.Connect(t.Context(), ibcclient.ClientOptions{}))
	}
	network := Network{Chain: chain.Chain, Provider: provider.Chain}

	open(3, "connection-2", 0)
	route, err := network.RouteToProvider(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, "connection-2", route.Connection)

	open(8, "connection-10", 365*24*time.Hour)
	route, err = network.RouteToProvider(t.Context(), "")
	require.Error(t, err, "two connections are open, and it picked %s", route.Connection)
	_, err = network.RouteToProvider(t.Context(), "connection-10")
	require.ErrorContains(t, err, "has a delay")
}
