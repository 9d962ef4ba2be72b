package node

import (
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/stretchr/testify/require"
)

type lockedConnection struct{ proxy.AppConnQuery }

func (lockedConnection) Query(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error) {
	return &abci.ResponseQuery{Info: "locked"}, nil
}

// Stock IAVL changes, as it writes a block, the nodes that a proof is made of.
func TestOnlyTheChunkedStoreIsQueriedWithoutTheApplicationsLock(t *testing.T) {
	for path, isOfStore := range map[string]bool{"/store/ibc/key": true, "store/bank/subspace": true, "/app/simulate": false, "/storehouse/a": false} {
		for _, chunked := range []bool{false, true} {
			queries := besideBlocks{lockedConnection{}, abci.NewBaseApplication(), baseapp.NewGRPCQueryRouter(), chunked}
			answer, err := queries.Query(t.Context(), &abci.RequestQuery{Path: path})
			require.NoError(t, err)
			require.Equal(t, isOfStore && chunked, answer.Info != "locked", path)
		}
	}
}
