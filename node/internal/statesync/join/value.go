package join

import (
	"context"
	"errors"

	"cosmossdk.io/store/rootmulti"
	"github.com/cometbft/cometbft/crypto/merkle"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
)

// ProvenValue asks the RPC servers what a key of one store held after a height, which is nil if nothing. The next header vouches for the answer.
func ProvenValue(ctx context.Context, config Config, store string, key []byte, height int64) ([]byte, error) {
	answers, err := config.lightClient().ask(ctx, patient, func(ctx context.Context, s *server) (a answer) {
		if a.block, a.err = s.block(ctx, height+1); a.err == nil {
			a.value, a.err = s.value(ctx, store, key, height, a.block.AppHash)
		}
		return a
	})
	if err != nil {
		return nil, err
	}
	return answers[0].value, nil
}

// LatestValue is [ProvenValue] at the last height that can be proven.
func LatestValue(ctx context.Context, config Config, store string, key []byte) (value []byte, height int64, _ error) {
	tip, err := config.lightClient().tip(ctx)
	if err != nil {
		return nil, 0, err
	}
	value, err = ProvenValue(ctx, config, store, key, tip.Height-1)
	return value, tip.Height - 1, err
}

func (s *server) value(ctx context.Context, store string, key []byte, height int64, appHash []byte) ([]byte, error) {
	told, err := s.rpc.ABCIQueryWithOptions(ctx, "/store/"+store+"/key", key, rpcclient.ABCIQueryOptions{Height: height, Prove: true})
	if err != nil {
		return nil, err
	}
	if told.Response.ProofOps == nil {
		return nil, errors.New("it has no proof, and may have pruned that height")
	}
	path := merkle.KeyPath{}.AppendKey([]byte(store), merkle.KeyEncodingHex).AppendKey(key, merkle.KeyEncodingHex)
	if len(told.Response.Value) == 0 {
		return nil, rootmulti.DefaultProofRuntime().VerifyAbsence(told.Response.ProofOps, appHash, path.String())
	}
	return told.Response.Value, rootmulti.DefaultProofRuntime().VerifyValue(told.Response.ProofOps, appHash, path.String(), told.Response.Value)
}
