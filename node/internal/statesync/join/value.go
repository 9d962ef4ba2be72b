package join

import (
	"context"
	"errors"

	"cosmossdk.io/store/rootmulti"
	"github.com/cometbft/cometbft/crypto/merkle"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
)

// ProvenValue asks the RPC servers what a key of one store held after a height. The next header vouches for the answer.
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

func (s *server) value(ctx context.Context, store string, key []byte, height int64, appHash []byte) ([]byte, error) {
	told, err := s.rpc.ABCIQueryWithOptions(ctx, "/store/"+store+"/key", key, rpcclient.ABCIQueryOptions{Height: height, Prove: true})
	if err != nil {
		return nil, err
	}
	if told.Response.ProofOps == nil {
		return nil, errors.New("it has no proof, and may have pruned that height")
	}
	path := merkle.KeyPath{}.AppendKey([]byte(store), merkle.KeyEncodingHex).AppendKey(key, merkle.KeyEncodingHex)
	return told.Response.Value, rootmulti.DefaultProofRuntime().VerifyValue(told.Response.ProofOps, appHash, path.String(), told.Response.Value)
}
