package ready

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"unicode"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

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

	for maxBytes, want := range map[int64][][]byte{ample: {heartbeat, first, second}, full: {heartbeat, first}} {
		lane := NewLane(abci.BaseApplication{})
		_, err = lane.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: heartbeat})
		require.NoError(t, err)
		offered := [][]byte{first, heartbeat, second} // a client may put one in the mempool too
		res, err := lane.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 8, MaxTxBytes: maxBytes, Txs: offered})
		require.NoError(t, err)
		require.Equal(t, want, res.Txs)
	}
}

// cramped has room for one transaction, and puts heartbeats first, as package wiring does in a block whose gas one other wants.
type cramped struct{ abci.BaseApplication }

func (cramped) PrepareProposal(_ context.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return &abci.ResponsePrepareProposal{Txs: req.Txs[:1]}, nil
}

func TestHeartbeatsTakeTurnsWithATransactionThatNeedsAWholeBlock(t *testing.T) {
	signed, err := types.NewHeartbeat(ed25519.GenPrivKey(), "chain", 1, 7, bytes.Repeat([]byte{7}, 32))
	require.NoError(t, err)
	heartbeat, err := types.HeartbeatTx(signed)
	require.NoError(t, err)
	large := make([]byte, 1000)
	for name, c := range map[string]struct {
		app      abci.Application
		maxBytes int64
	}{"its bytes": {abci.BaseApplication{}, 1010}, "its gas": {cramped{}, 1 << 20}} {
		// Each letter is a block. Capitals are this node's, and the rest are others'. H has heartbeats, and L the large transaction.
		for _, blocks := range []string{"HLHLH", "HlHlHlH", "lHlHlH", "hLhHhLhH", "hhLhHhL"} {
			lane := NewLane(c.app)
			_, err = lane.CheckTx(t.Context(), &abci.RequestCheckTx{Tx: heartbeat})
			require.NoError(t, err)
			for i, letter := range blocks {
				height, block := int64(i+1), [][]byte{map[rune][]byte{'h': heartbeat, 'l': large}[unicode.ToLower(letter)]}
				if unicode.IsUpper(letter) {
					res, err := lane.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: height, MaxTxBytes: c.maxBytes, Txs: [][]byte{large}})
					require.NoError(t, err)
					require.True(t, slices.EqualFunc(block, res.Txs, bytes.Equal), "for %s, at height %d of %s", name, height, blocks)
				}
				_, err = lane.FinalizeBlock(t.Context(), &abci.RequestFinalizeBlock{Height: height, Txs: block})
				require.NoError(t, err)
			}
		}
	}
}
