package archive

import (
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestATransactionIsProvenAtItsOwnIndexAndNoOther(t *testing.T) {
	const most = 19
	block, results := &abci.RequestFinalizeBlock{}, &abci.ResponseFinalizeBlock{}
	for total := range byte(most) {
		packet := testPacket(false, uint64(total)+1)
		block.Txs = append(block.Txs, []byte{total})
		results.TxResults = append(results.TxResults, &abci.ExecTxResult{Events: []abci.Event{packet.event()}})
		header, child := &cmt.Header{DataHash: cmt.ToTxs(block.Txs).Hash()}, &cmt.Header{LastResultsHash: cmt.NewResults(results.TxResults).Hash()}
		emissions := must(emissionsOf(block, results))
		require.Len(t, emissions, len(block.Txs))
		for index, emission := range emissions {
			require.NoError(t, emission.Tx.verify(header, child))
			for claimedTotal := range int64(2 * most) {
				for claimed := range claimedTotal {
					if claimed != int64(index) {
						require.Error(t, moved(*emission.Tx, claimed, claimedTotal).verify(header, child), "%d of %d as %d of %d", index, total+1, claimed, claimedTotal)
					}
				}
			}
		}
	}
}

// moved has all of a transaction's proofs agree on another index.
func moved(tx ProvenTx, index, total int64) *ProvenTx {
	tx.Proof.Index, tx.Proof.Total, tx.ResultProof.Index, tx.ResultProof.Total = index, total, index, total
	tx.Landmarks = tx.Landmarks[:min(len(tx.Landmarks), len(landmarkIndexes(index, total)))]
	return &tx
}
