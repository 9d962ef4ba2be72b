package archive

import (
	"errors"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// hollowBlocks shows a pruned block that sent packets as its header alone. A relayer reads only the
// height from it, and then asks blockResults.
type hollowBlocks struct {
	comet.Blocks
	archive *Archive
}

func (s hollowBlocks) LoadBlock(height int64) *cmt.Block {
	if block := s.Blocks.LoadBlock(height); block != nil {
		return block
	}
	packets, _ := s.archive.store.packetsAt(place{height, outsideTxs})
	if meta := s.LoadBlockMeta(height); meta != nil && len(packets) > 0 {
		return &cmt.Block{Header: meta.Header, Data: cmt.Data{Txs: cmt.Txs{}}, Evidence: cmt.EvidenceData{Evidence: cmt.EvidenceList{}}}
	}
	return nil
}

// BlockResults gives the packet events of a pruned block that sent packets outside its transactions.
// Any other pruned height stays an error, lest it be taken for a block in which nothing happened.
func (h Answers) BlockResults(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlockResults, error) {
	results, err := h.archive.config.BlockResults(h.stock, height)
	if err == nil || height == nil || *height >= h.archive.Extent().Executed {
		return results, err
	}
	events, archiveErr := h.archive.store.eventsAt(place{*height, outsideTxs})
	if archiveErr != nil || len(events) == 0 {
		return nil, errors.Join(err, archiveErr)
	}
	child, err := h.archive.Header(*height + 1)
	if err != nil {
		return nil, err
	}
	return &coretypes.ResultBlockResults{Height: *height, FinalizeBlockEvents: events, AppHash: child.AppHash}, nil
}
