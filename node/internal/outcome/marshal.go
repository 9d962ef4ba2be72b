package outcome

import (
	"runtime"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node/internal/txindex"
)

// resultsPerCore are worth a goroutine.
const resultsPerCore = 256

// marshal gives the bytes that results.Marshal does, on all cores. A message's encoding is that of its fields, one after another.
func marshal(results *abci.ResponseFinalizeBlock) ([]byte, error) {
	parts, rest := []abci.ResponseFinalizeBlock{{Events: results.Events}}, *results
	for txs := range slices.Chunk(results.TxResults, max(resultsPerCore, len(results.TxResults)/runtime.GOMAXPROCS(0)+1)) {
		parts = append(parts, abci.ResponseFinalizeBlock{TxResults: txs})
	}
	rest.Events, rest.TxResults = nil, nil
	parts = append(parts, rest)

	sizes := make([]int, len(parts))
	var sizing sync.WaitGroup
	for i := range parts {
		sizing.Go(func() { sizes[i] = parts[i].Size() })
	}
	sizing.Wait()
	total := 0
	for _, size := range sizes {
		total += size
	}
	encoded := make([]byte, total, total+len(txindex.OwnMark))
	var encoding errgroup.Group
	for i, left := 0, encoded; i < len(parts); i, left = i+1, left[sizes[i]:] {
		encoding.Go(func() error {
			_, err := parts[i].MarshalToSizedBuffer(left[:sizes[i]])
			return err
		})
	}
	return encoded, encoding.Wait()
}
