package main

import (
	"context"
	"fmt"
	"strconv"

	"cosmossdk.io/collections"
	"cosmossdk.io/store/rootmulti"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/x/records"
	recordstypes "example.org/changeover/internal/larkspur/x/records/types"
)

// prover returns a key's value with its proof, and the app hash that the proof must lead to.
type prover func(ctx context.Context, store string, key []byte) (value []byte, proof *cmtcrypto.ProofOps, appHash []byte, err error)

// verify checks the balance of every account and every record that the traffic touched, each by its proof.
func (t *traffic) verify(ctx context.Context, prove prover) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(8)
	balances := collections.PairKeyCodec(sdk.AccAddressKey, collections.StringKey)
	for user, gain := range t.gains {
		checks.Go(func() error {
			key := must(collections.EncodeKeyWithPrefix(banktypes.BalancesPrefix, balances, collections.Join(t.people.Address(user), larkspur.Denom)))
			balance, err := prove.value(ctx, banktypes.StoreKey, key)
			if want := strconv.FormatInt(t.people.Balance+gain, 10); err == nil && string(balance) != want {
				err = fmt.Errorf("account %d holds %s, and its payments come to %s", user, balance, want)
			}
			return err
		})
	}
	for id, amendments := range t.amendments {
		checks.Go(func() error {
			value, err := prove.value(ctx, recordstypes.ModuleName, records.Key(id))
			if err != nil {
				return err
			}
			var record recordstypes.Record
			if err := record.Unmarshal(value); err != nil || record.Id == id && record.Amendments == amendments {
				return err
			}
			return fmt.Errorf("record %d was amended %d times, and reads %v", id, amendments, record)
		})
	}
	return checks.Wait()
}

func (t *traffic) verified() string {
	return fmt.Sprintf("%d balances and %d records are right, each by its proof", len(t.gains), len(t.amendments))
}

var proofs = rootmulti.DefaultProofRuntime()

func (prove prover) value(ctx context.Context, store string, key []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	value, proof, appHash, err := prove(ctx, store, key)
	if err == nil {
		path := merkle.KeyPath{}.AppendKey([]byte(store), merkle.KeyEncodingURL).AppendKey(key, merkle.KeyEncodingHex)
		err = proofs.VerifyValue(proof, appHash, path.String(), value)
	}
	if err != nil {
		return nil, fmt.Errorf("%s/%X: %w", store, key, err)
	}
	return value, nil
}
