package node_test

import (
	"strings"
	"testing"

	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"
)

func TestAPrunedBlockIsNotDeniedByItsHash(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	startPruningHeaders(validator, func(*genutiltypes.AppGenesis) {})
	validator.awaitReady(2)
	status, err := validator.Status(t.Context())
	require.NoError(t, err)
	old := status.SyncInfo
	validator.await("prune that block", func() bool {
		status, err := validator.Status(t.Context())
		return err == nil && status.SyncInfo.EarliestBlockHeight > old.LatestBlockHeight
	})

	validator.await("say how far back it goes", func() bool { // it may say first that it is catching up
		_, noHeader := validator.HeaderByHash(t.Context(), old.LatestBlockHash)
		require.Error(t, noHeader)
		_, noBlock := validator.BlockByHash(t.Context(), old.LatestBlockHash)
		require.Error(t, noBlock)
		return strings.Contains(noHeader.Error(), "lowest height is") && strings.Contains(noBlock.Error(), "lowest height is")
	})
}

func TestANodeWithEveryBlockAnswersAHashAsAStockNodeDoes(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.awaitReady(3)
	second, err := validator.Header(t.Context(), new(int64(2)))
	require.NoError(t, err)

	for hash, exists := range map[string]bool{string(second.Header.Hash()): true, string(make([]byte, 32)): false} {
		validator.await("answer by hash", func() bool {
			header, noHeader := validator.HeaderByHash(t.Context(), []byte(hash))
			block, noBlock := validator.BlockByHash(t.Context(), []byte(hash))
			return noHeader == nil && noBlock == nil && (header.Header != nil) == exists && (block.Block != nil) == exists
		})
	}
}
