package ibcclient_test

import (
	"slices"
	"testing"

	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
)

func TestRivalsFinishAHandshakeThatAnotherStarted(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	stranger := p.A.NewAccount()
	_, err := stranger.Submit(ctx, channeltypes.NewMsgChannelOpenInit(transfertypes.PortID, transfertypes.V1,
		channeltypes.UNORDERED, []string{p.Link.A.ConnectionID}, transfertypes.PortID, stranger.Address()))
	require.NoError(t, err)

	var rivals errgroup.Group
	opened := make([]ibcclient.Channel, 3)
	for i := range opened {
		link := p.Rival()
		rivals.Go(func() (err error) {
			opened[i], err = link.FinishChannel(ctx, ibcclient.ChannelEnd{Port: transfertypes.PortID, ID: "channel-0"})
			return err
		})
	}
	require.NoError(t, rivals.Wait())
	require.Equal(t, []ibcclient.Channel{opened[0], opened[0], opened[0]}, opened)
	far, err := p.B.Channel(ctx, opened[0].B)
	require.NoError(t, err)
	require.Equal(t, channeltypes.OPEN, far.State)
}

func TestManyLinksOpenAtOnceFromOneAccount(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	a, b := ibcclienttest.Start(t, "alder-1"), ibcclienttest.Start(t, "birch-1")
	onA, onB := a.NewAccount(), b.NewAccount()

	var links errgroup.Group
	for range 8 {
		links.Go(func() error {
			link := ibcclient.Link{A: ibcclient.End{Chain: a.Chain, Sender: onA}, B: ibcclient.End{Chain: b.Chain, Sender: onB}}
			for range 2 { // the second time finds nothing to do
				if err := link.Connect(ctx, ibcclient.ClientOptions{}); err != nil {
					return err
				}
			}
			_, err := link.OpenTransfer(ctx)
			return err
		})
	}
	require.NoError(t, links.Wait())
	clients, err := b.ClientsOf(ctx, a.ID())
	require.NoError(t, err)
	require.Len(t, clients, 8)
}

func TestOlderIDsComeFirst(t *testing.T) {
	ids := []string{"07-tendermint-10", "07-tendermint-2", "07-tendermint-1"}
	slices.SortFunc(ids, ibcclient.OldestFirst)
	require.Equal(t, []string{"07-tendermint-1", "07-tendermint-2", "07-tendermint-10"}, ids)
}
