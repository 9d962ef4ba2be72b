package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cosmos/cosmos-sdk/codec"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"example.org/changeover/internal/larkspur"
)

// The application has a block's state a moment before the tip hears of the commit. Behind a stock validator only the next block vouches for it.
func TestAClientThatKeepsAskingForTheNextHeightIsNotAnsweredBeforeThatIsVouchedFor(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, entry := nodes[0], nodes[1]
		validator.kind, entry.cores = stockDaemon, 4
		for _, p := range nodes {
			p.config.Consensus.TimeoutCommit = 200 * time.Millisecond
		}
		start(nodes...)
		entry.awaitReady(2)
		conn, err := grpc.NewClient(entry.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(codec.NewProtoCodec(larkspur.Encoding().InterfaceRegistry).GRPCCodec())))
		require.NoError(t, err)
		defer conn.Close()
		for range 20 {
			height, deadline := entry.status().Height+1, time.Now().Add(patience)
			ctx := metadata.AppendToOutgoingContext(t.Context(), "x-cosmos-block-height", fmt.Sprint(height))
			var clients sync.WaitGroup
			for range 8 {
				clients.Go(func() {
					for assert.True(t, time.Now().Before(deadline), "height %d was never served", height) {
						if _, err := authtypes.NewQueryClient(conn).Params(ctx, &authtypes.QueryParamsRequest{}); err == nil {
							assert.GreaterOrEqual(t, entry.status().Vouched, height)
							return
						}
					}
				})
			}
			if clients.Wait(); t.Failed() {
				return
			}
		}
	})
}
