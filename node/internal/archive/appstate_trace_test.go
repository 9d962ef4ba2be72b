package archive

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/stretchr/testify/require"
)

func TestAMissingModuleIsKnownThoughErrorsHaveTraces(t *testing.T) {
	for _, trace := range []bool{false, true} {
		_, err := QueriedState(func(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error) {
			return sdkerrors.QueryResult(sdkerrors.ErrUnknownRequest.Wrap("unknown query path"), trace), nil
		}).ask(t.Context(), channelService+"Channels", nil)
		require.ErrorIs(t, err, errNotServed)
	}
}
