package api

import (
	"slices"
	"testing"

	cmtmempool "github.com/cometbft/cometbft/mempool"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

type fullMempool struct{ *cmtmempool.NopMempool }

func (fullMempool) ReapMaxTxs(most int) cmttypes.Txs {
	return slices.Repeat(cmttypes.Txs{make([]byte, 4<<20)}, most)
}

func TestTheListOfWaitingTransactionsIsBoundedInBytes(t *testing.T) {
	env := &rpccore.Environment{Mempool: fullMempool{}}
	BoundListing(env)
	listed, err := env.UnconfirmedTxs(nil, new(100))
	require.NoError(t, err)
	require.Equal(t, 4, listed.Count)
}
