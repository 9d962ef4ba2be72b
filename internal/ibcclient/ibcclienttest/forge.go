package ibcclienttest

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

// Forge has the validator sign an edited copy of its newest header, and gives that to a client on another chain. It returns the copy's height.
func (c *Chain) Forge(to ibcclient.End, edit func(*cmttypes.Header)) int64 {
	ctx := c.t.Context()
	client, err := to.Chain.Client(ctx, to.ClientID)
	require.NoError(c.t, err)
	c.WaitBlocks(2)
	trust, err := client.Trust(ctx, c)
	require.NoError(c.t, err)
	tip, err := c.Tip(ctx)
	require.NoError(c.t, err)

	header, id := *tip.Header, tip.Commit.BlockID
	edit(&header)
	id.Hash = header.Hash()
	vote, err := cmttypes.MakeVote(c.swapper.signer(), c.ID(), 0, header.Height, 0, cmtproto.PrecommitType, id, header.Time)
	require.NoError(c.t, err)
	commit := &cmttypes.Commit{Height: header.Height, BlockID: id, Signatures: []cmttypes.CommitSig{vote.CommitSig()}}
	forged := &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: &header, Commit: commit}, ValidatorSet: tip.ValidatorSet}
	update, err := ibcclient.Hop{From: trust, To: forged}.Update(to.ClientID, to.Sender.Address())
	require.NoError(c.t, err)
	_, err = to.Sender.Submit(ctx, update)
	require.NoError(c.t, err)
	return header.Height
}
