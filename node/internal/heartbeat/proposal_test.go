package heartbeat

import (
	"bytes"
	"context"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// chooser proposes its own transactions if it has any, and otherwise what it is offered.
type chooser struct {
	abci.BaseApplication
	own    [][]byte
	maxGas int64
}

func (c *chooser) PrepareProposal(ctx context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	if c.own != nil {
		return &abci.ResponsePrepareProposal{Txs: c.own}, nil
	}
	return c.BaseApplication.PrepareProposal(ctx, req)
}

func (c *chooser) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{ConsensusParamUpdates: &cmtproto.ConsensusParams{Block: &cmtproto.BlockParams{MaxGas: c.maxGas}}}, nil
}

func TestAHeartbeatTakesThePlaceOfAFullBlocksLastTransaction(t *testing.T) {
	signed, err := types.NewHeartbeat(ed25519.GenPrivKey(), "chain", 1, 7, bytes.Repeat([]byte{7}, 32))
	require.NoError(t, err)
	heartbeat, err := types.HeartbeatTx(signed)
	require.NoError(t, err)
	payment := func(memo string) []byte {
		tx, err := (&txtypes.Tx{
			Body:     &txtypes.TxBody{Memo: memo + string(make([]byte, 500))},
			AuthInfo: &txtypes.AuthInfo{Fee: &txtypes.Fee{GasLimit: 100_000}},
		}).Marshal()
		require.NoError(t, err)
		return tx
	}
	first, second := payment("first"), payment("second")
	both := [][]byte{first, second}
	full, ample := cmttypes.ComputeProtoSizeForTxs(cmttypes.ToTxs(both)), int64(1<<20)

	for name, test := range map[string]struct {
		app      chooser
		maxBytes int64
		debated  bool
		want     [][]byte
	}{
		"offered":                 {chooser{}, ample, false, [][]byte{heartbeat, first, second}},
		"offered, out of bytes":   {chooser{}, full, false, [][]byte{heartbeat, first}},
		"appended":                {chooser{own: both, maxGas: -1}, ample, false, [][]byte{first, second, heartbeat}},
		"appended, out of bytes":  {chooser{own: both, maxGas: -1}, full, false, [][]byte{first, heartbeat}},
		"appended, out of gas":    {chooser{own: both, maxGas: 200_000}, ample, false, [][]byte{first, heartbeat}},
		"not after another round": {chooser{own: both, maxGas: -1}, ample, true, both},
	} {
		lane := NewLane(&test.app)
		lane.Appends = test.app.own != nil
		_, err := lane.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: 7})
		require.NoError(t, err)
		_, err = lane.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: heartbeat})
		require.NoError(t, err)
		if test.debated {
			_, err = lane.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 8})
			require.NoError(t, err)
		}
		offered := [][]byte{first, heartbeat, second} // a client may put one in the mempool too
		res, err := lane.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 8, MaxTxBytes: test.maxBytes, Txs: offered})
		require.NoError(t, err)
		require.Equal(t, test.want, res.Txs, name)
	}
}
