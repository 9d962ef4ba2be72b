package relay_test

import (
	"testing"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/tool/relay"
)

// A backlog comes of any outage. Each of these packets fits a block a hundred times over.
func TestABacklogClearsThoughItIsLargerThanABlockOfItsDestination(t *testing.T) {
	for name, packets := range map[string]int{"a few packets": 10, "a backlog": 250} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
			p.B.AtEndBlock(func(ctx sdk.Context) {
				params := p.B.App.GetConsensusParams(ctx)
				params.Block.MaxBytes, params.Evidence.MaxBytes = 200_000, 50_000
				assert.NoError(t, p.B.App.StoreConsensusParams(ctx, params))
			})
			channel := openAndSend(t, p, packets)
			p.A.WaitBlocks(2)

			p.Relay(p.Link, relay.Options{})
			for began := time.Now(); p.A.Uncleared(channel.A) > 0 && time.Since(began) < 40*time.Second; {
				p.A.WaitBlocks(1)
			}
			require.Zero(t, p.A.Uncleared(channel.A), "packets were left unsettled")
		})
	}
}
