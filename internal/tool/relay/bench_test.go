package relay_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// unrelayed opens a channel and sends packets on it, ten to a transaction, that nobody relays.
func unrelayed(b testing.TB, packets int) (*ibcclienttest.Pair, ibcclient.Channel) {
	p := ibcclienttest.StartPair(b, ibcclient.ClientOptions{})
	p.A.ServeGRPC() // as a real node does, which makes its simulations cheaper
	p.B.ServeGRPC()
	channel, err := p.Link.OpenTransfer(b.Context())
	require.NoError(b, err)
	alice := p.A.NewAccount()
	msgs := slices.Repeat([]sdk.Msg{ibcclienttest.Transfer(channel.A, alice.Address(), alice.Address(), never)}, 10)
	var senders errgroup.Group
	senders.SetLimit(20)
	for range packets / len(msgs) {
		senders.Go(func() error {
			_, err := alice.SubmitWithGas(b.Context(), 2_000_000, msgs...)
			return err
		})
	}
	require.NoError(b, senders.Wait())
	return p, channel
}

func BenchmarkClearingABacklog(b *testing.B) {
	const packets = 6000
	for range b.N {
		b.StopTimer()
		p, channel := unrelayed(b, packets)
		b.StartTimer()
		p.Relay(p.Link, relay.Options{})
		p.A.WaitCleared(channel.A)
	}
	b.ReportMetric(float64(packets*b.N)/b.Elapsed().Seconds(), "packets/s")
}

// The indexer scans every match of every condition, so a search costs more the more it says.
func BenchmarkFindingAPacket(b *testing.B) {
	p, _ := unrelayed(b, 5000)
	conditions := []string{"sequence='77'", "src_channel='channel-0'", "src_port='transfer'", "dst_channel='channel-0'", "dst_port='transfer'"}
	for _, n := range []int{1, 2, 5} {
		query := "send_packet.packet_" + strings.Join(conditions[:n], " AND send_packet.packet_")
		b.Run(fmt.Sprint(n, "-conditions"), func(b *testing.B) {
			for b.Loop() {
				found, err := ibcclient.Call(b.Context(), p.A.Chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultTxSearch, error) {
					return rpc.TxSearch(ctx, query, false, nil, nil, "asc")
				})
				require.NoError(b, err)
				require.Len(b, found.Txs, 1)
			}
		})
	}
}
