//go:build ignore

package changeover_test

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestTheAuthorityInTheConsensusParametersAlonePlans(t *testing.T) {
	c, council := newChain(t, oldSet), account("council").String()
	params := c.app.GetConsensusParams(c.state())
	params.Authority = &cmtproto.AuthorityParams{Authority: council}
	require.NoError(t, c.app.StoreConsensusParams(c.state(), params))
	msg := plan(t, listOf(listedSet), types.Rules{})
	require.ErrorIs(t, c.try(msg), sdkerrors.ErrUnauthorized)
	msg.Authority = council
	c.do(msg)
	require.ErrorIs(t, c.try(&types.MsgCancel{Authority: governance}), sdkerrors.ErrUnauthorized)
	c.complete(listedSet)
}
