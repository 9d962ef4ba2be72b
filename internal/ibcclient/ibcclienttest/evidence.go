package ibcclienttest

import (
	"context"

	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

// DoubleVote has the validator vote twice at a recent height, and waits for the block that holds the evidence.
func (c *Chain) DoubleVote() {
	block, err := c.LightBlock(c.t.Context(), c.WaitBlocks(3)-1)
	require.NoError(c.t, err)
	vote := func(name string) *cmttypes.Vote {
		hash := tmhash.Sum([]byte(name))
		id := cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}
		vote, err := cmttypes.MakeVote(c.swapper.signer(), c.ID(), 0, block.Height, 0, cmtproto.PrevoteType, id, block.Time)
		require.NoError(c.t, err)
		return vote
	}
	evidence, err := cmttypes.NewDuplicateVoteEvidence(vote("one"), vote("two"), block.Time, block.ValidatorSet)
	require.NoError(c.t, err)
	_, err = ibcclient.Call(c.t.Context(), c.Chain, func(ctx context.Context, rpc *rpchttp.HTTP) (*coretypes.ResultBroadcastEvidence, error) {
		return rpc.BroadcastEvidence(ctx, evidence)
	})
	require.NoError(c.t, err)
	c.WaitBlocks(3)
}
