package lostset

import (
	"context"
	"errors"
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	ibc "github.com/cosmos/ibc-go/v10/modules/core"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// refusing leaves a relayer able to deliver only to the other chain.
type refusing struct{ ibcclient.Submitter }

func (refusing) Submit(context.Context, ...sdk.Msg) (*ibcclient.Receipt, error) {
	return nil, errors.New("refused")
}

func TestOnlyWhatIsStillInFlightIsCarriedOver(t *testing.T) {
	for name, start := range map[string]func(testing.TB, ibcclient.ClientOptions) *ibcclienttest.Pair{"v1": ibcclienttest.StartPair, "v2": ibcclienttest.StartV2Pair} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := start(t, ibcclient.ClientOptions{})
			channel, alice, bob := p.Link.Clients(), p.A.NewAccount(), p.B.NewAccount()
			if name == "v1" {
				var err error
				channel, err = p.Link.OpenTransfer(t.Context())
				require.NoError(t, err)
			}
			exchange := func() {
				_, err := alice.Submit(t.Context(), ibcclienttest.Transfer(channel.A, alice.Address(), bob.Address(), time.Hour))
				require.NoError(t, err)
				_, err = bob.Submit(t.Context(), ibcclienttest.Transfer(channel.B, bob.Address(), alice.Address(), 2*time.Hour))
				require.NoError(t, err)
			}
			exchange()
			stop := p.Relay(p.Link, relay.Options{})
			p.A.WaitCleared(channel.A)
			p.B.WaitCleared(channel.B)
			stop()

			exchange()
			oneWay := p.Rival()
			oneWay.B.Sender = refusing{oneWay.B.Sender}
			stop = p.Relay(oneWay, relay.Options{})
			require.Eventually(t, func() bool { return p.A.Balance(alice.Address(), ibcclienttest.Voucher(channel.A)) == 2 }, ibcclienttest.Patience, 50*time.Millisecond)
			stop()

			export := &Genesis{}
			p.A.AtEndBlock(func(ctx sdk.Context) {
				export.state = object{"ibc": p.A.App.AppCodec().MustMarshalJSON(ibc.ExportGenesis(ctx, *p.A.App.IBCKeeper))}
			})
			exported, err := export.ibc()
			require.NoError(t, err)
			require.Len(t, exported.links, 1)
			checked := []follower{{link: exported.links[0], peer: p.B.Chain}}
			found, err := findInFlight(t.Context(), p.A.Chain, exported, checked)
			require.NoError(t, err)
			require.Empty(t, found.missing)
			var carried []string
			for _, event := range found.events {
				for _, attribute := range event.Attributes {
					if attribute.Key == "packet_sequence" {
						carried = append(carried, event.Type+" "+attribute.Value)
					}
				}
			}
			require.Equal(t, []string{"send_packet 2", "write_acknowledgement 2"}, carried)

			// The other chain has events of the same names, of other packets.
			found, err = findInFlight(t.Context(), p.B.Chain, exported, checked)
			require.NoError(t, err)
			require.Empty(t, found.events)
			require.Len(t, found.missing, 2)
		})
	}
}
