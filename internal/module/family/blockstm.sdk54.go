//go:build ignore

package family

import (
	"context"
	"fmt"
	"slices"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
)

// DecodingFirst decodes a transaction just before each execution, as BaseApp's own runner does. BlockSTM would charge gas
// for bytes that do not decode, which the next header covers, and would run a message again that a handler has changed.
type DecodingFirst struct {
	Parallel sdk.TxRunner
	Decode   sdk.TxDecoder
}

// Unwrap is how SDK 0.55 tells that a runner is parallel.
func (d DecodingFirst) Unwrap() sdk.TxRunner { return d.Parallel }

// Run executes a block's transactions.
func (d DecodingFirst) Run(ctx context.Context, stores storetypes.MultiStore, txs [][]byte, deliver sdk.DeliverTxFunc) ([]*abci.ExecTxResult, error) {
	return d.Parallel.Run(ctx, stores, txs, func(encoded []byte, _ sdk.Tx, view storetypes.MultiStore, index int, cache map[string]any) *abci.ExecTxResult {
		tx, err := d.Decode(encoded)
		if err != nil {
			return sdkerrors.ResponseExecTxResultWithEvents(sdkerrors.ErrTxDecode, 0, 0, nil, false)
		}
		return deliver(encoded, tx, view, index, cache)
	})
}

// Estimable is the decoder for BlockSTM's estimates, which ask for each fee's payer. That panics on a malformed one,
// and on SDK 0.54 nothing recovers. What this refuses is left for BaseApp to decode, and to fail.
func Estimable(decode sdk.TxDecoder) sdk.TxDecoder {
	return func(encoded []byte) (tx sdk.Tx, err error) {
		defer func() {
			if thrown := recover(); thrown != nil {
				tx, err = nil, fmt.Errorf("the fee has no payer: %v", thrown)
			}
		}()
		tx, err = decode(encoded)
		if paid, hasFee := tx.(sdk.FeeTx); hasFee {
			paid.FeePayer()
		}
		return tx, err
	}
}

// WithStores adds to BlockSTM's list of stores those that it lacks.
func WithStores(stores, more []storetypes.StoreKey) []storetypes.StoreKey {
	for _, key := range more {
		if !slices.Contains(stores, key) {
			stores = append(slices.Clip(stores), key)
		}
	}
	return stores
}
