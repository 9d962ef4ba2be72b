package wiring

import (
	"bytes"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/x/changeover/types"
)

func heartbeat(t *testing.T) []byte {
	signed, err := types.NewHeartbeat(ed25519.GenPrivKey(), "chain", 1, 7, make([]byte, 32))
	require.NoError(t, err)
	tx, err := types.HeartbeatTx(signed)
	require.NoError(t, err)
	return tx
}

func payment(t *testing.T, memo string) []byte {
	tx, err := (&txtypes.Tx{
		Body:     &txtypes.TxBody{Memo: memo + string(make([]byte, 500))},
		AuthInfo: &txtypes.AuthInfo{Fee: &txtypes.Fee{GasLimit: 100_000}},
	}).Marshal()
	require.NoError(t, err)
	return tx
}

func withGas(limit int64) sdk.Context {
	return sdk.Context{}.WithConsensusParams(cmtproto.ConsensusParams{Block: &cmtproto.BlockParams{MaxGas: limit}})
}

func TestHeartbeatsTakeThePlaceOfAFullBlocksLastTransactions(t *testing.T) {
	one, two, first, second := heartbeat(t), heartbeat(t), payment(t, "first"), payment(t, "second")
	const ample = 1 << 20
	for name, test := range map[string]struct {
		bytes, gas int64
		own, want  [][]byte // own is what the application proposes, whatever it is offered
	}{
		"room for all":             {ample, -1, nil, [][]byte{first, second, one, two}},
		"out of bytes":             {sizeOf(first, second, one), -1, nil, [][]byte{first, one, two}},
		"out of gas":               {ample, 200_000, nil, [][]byte{first, one, two}},
		"half the bytes, at most":  {sizeOf(one, two), -1, nil, [][]byte{one}},
		"half the gas, at most":    {ample, 3 * types.HeartbeatGas, nil, [][]byte{one}},
		"a mempool of its own":     {ample, -1, [][]byte{second}, [][]byte{second, one, two}},
		"it takes more than given": {sizeOf(first, second, one), -1, [][]byte{first, second}, [][]byte{first, one, two}},
	} {
		ctx := withGas(test.gas)
		var gasLeft int64
		res, err := aroundPrepare(func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
			if gasLeft = gasLimit(ctx); test.own != nil {
				return &abci.ResponsePrepareProposal{Txs: test.own}, nil
			}
			return &abci.ResponsePrepareProposal{Txs: req.Txs}, nil
		}, &rejections{})(ctx, &abci.RequestPrepareProposal{MaxTxBytes: test.bytes, Txs: [][]byte{one, first, two, second}})
		require.NoError(t, err)
		require.Equal(t, test.want, res.Txs, name)
		require.Equal(t, test.gas, ctx.ConsensusParams().Block.MaxGas)

		_, err = aroundProcess(func(ctx sdk.Context, req *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
			require.Equal(t, slices.DeleteFunc(test.want, types.IsHeartbeatTx), req.Txs, name)
			require.Equal(t, gasLeft, gasLimit(ctx), name)
			return &abci.ResponseProcessProposal{}, nil
		})(ctx, &abci.RequestProcessProposal{Txs: res.Txs})
		require.NoError(t, err)
	}
}

// The SDK's own ProcessProposal rejects a block that wants too much gas, so one such would be rejected in every round.
func TestAMempoolOfItsOwnIsToldOfTheRoomAndNoBlockIsOverfilled(t *testing.T) {
	one, two, first, second := heartbeat(t), heartbeat(t), payment(t, "first"), payment(t, "second")
	const ample = 1 << 20
	rejected := &rejections{} // after which a handler keeps all that it took
	rejected.height.Store(7)
	for name, test := range map[string]struct {
		bytes, gas int64
		heedless   bool
		want       [][]byte
	}{
		"out of bytes":          {sizeOf(first, second), -1, false, [][]byte{first, one, two}},
		"out of gas":            {ample, 200_000, false, [][]byte{first, one, two}},
		"it takes all the gas":  {ample, 200_000, true, [][]byte{first, second}},
		"it leaves gas for one": {ample, 200_000 + types.HeartbeatGas, true, [][]byte{first, second, one}},
	} {
		res, err := aroundPrepare(func(ctx sdk.Context, req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
			own := [][]byte{first, second}
			if !test.heedless {
				own = fitting(own, req.MaxTxBytes, gasLimit(ctx))
			}
			return &abci.ResponsePrepareProposal{Txs: own}, nil
		}, rejected)(withGas(test.gas), &abci.RequestPrepareProposal{Height: 7, MaxTxBytes: test.bytes, Txs: [][]byte{one, two}})
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(test.want, res.Txs, bytes.Equal), "%s: %d transactions", name, len(res.Txs))
	}
}

func TestAnApplicationThatAlwaysFillsItsBlocksLeavesRoomForHeartbeats(t *testing.T) {
	one, first, second, prices := heartbeat(t), payment(t, "first"), payment(t, "second"), []byte("prices")
	full := [][]byte{prices, first, second, prices}
	for name, limit := range map[string]struct{ bytes, gas int64 }{"of bytes": {sizeOf(full...), -1}, "of gas": {1 << 20, 200_000}} {
		res, err := aroundPrepare(func(sdk.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
			return &abci.ResponsePrepareProposal{Txs: full}, nil
		}, &rejections{})(withGas(limit.gas), &abci.RequestPrepareProposal{Height: 7, MaxTxBytes: limit.bytes, Txs: [][]byte{one}})
		require.NoError(t, err)
		require.True(t, slices.EqualFunc([][]byte{prices, first, prices, one}, res.Txs, bytes.Equal), "full %s: %d transactions", name, len(res.Txs))
	}
}

func TestTheApplicationJudgesHeartbeatsThatAreOutOfPlaceOrTooMany(t *testing.T) {
	one, two, first := heartbeat(t), heartbeat(t), payment(t, "first")
	require.Equal(t, [][]byte{one, first}, beforeHeartbeats(withGas(-1), [][]byte{one, first, two}))
	require.Equal(t, [][]byte{first, one}, beforeHeartbeats(withGas(3*types.HeartbeatGas), [][]byte{first, one, two}))
}

// Enough levels would overflow the stack, which ends the process.
func TestOnlyTheFeeIsReadForATransactionsGas(t *testing.T) {
	within := func(field protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), value)
	}
	var signer []byte
	for range 2001 {
		signer = within(2, signer)
	}
	tx := within(2, slices.Concat(within(1, signer), within(2, []byte("\x10\x07"))))
	require.Less(t, testing.AllocsPerRun(1, func() { require.EqualValues(t, 7, gasOf(tx)) }), 100.0)
}
