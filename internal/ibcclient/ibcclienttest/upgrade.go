package ibcclienttest

import (
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"
)

// UpgradeClient leaves one of this chain's clients as an IBC upgrade to a height would, if last were the last header before it.
func (c *Chain) UpgradeClient(id string, last cmttypes.Header, height int64) {
	client, err := c.Client(c.t.Context(), id)
	require.NoError(c.t, err)
	client.State.LatestHeight.RevisionHeight = uint64(height)
	standIn := ibctm.NewConsensusState(last.Time, commitmenttypes.NewMerkleRoot([]byte(ibctm.SentinelRoot)), last.NextValidatorsHash)
	c.AtEndBlock(func(ctx sdk.Context) {
		c.App.IBCKeeper.ClientKeeper.SetClientState(ctx, id, client.State)
		c.App.IBCKeeper.ClientKeeper.SetClientConsensusState(ctx, id, client.State.LatestHeight, standIn)
	})
	c.WaitBlocks(2)
}
