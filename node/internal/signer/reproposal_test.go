package signer

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// Each round of a stall logs another block, once for every peer that sends it.
func TestABlockIsFoundInTheLogHoweverMuchCameAfterIt(t *testing.T) {
	head := filepath.Join(t.TempDir(), "wal")
	logBlock := func(file string, tx byte) types.BlockID {
		block := types.MakeBlock(1, []types.Tx{{tx}}, &types.Commit{}, nil)
		block.ProposerAddress, block.ValidatorsHash = keyNumber(0).PubKey().Address(), blockNumber(1).Hash
		parts, err := block.MakePartSet(types.BlockPartSizeBytes)
		require.NoError(t, err)
		part, err := parts.GetPart(0).ToProto()
		require.NoError(t, err)
		info := cmtconsensus.MsgInfo{Msg: *(&cmtconsensus.BlockPart{Height: 1, Part: *part}).Wrap().(*cmtconsensus.Message)}
		message, err := consensus.WALFromProto(&cmtconsensus.WALMessage{Sum: &cmtconsensus.WALMessage_MsgInfo{MsgInfo: &info}})
		require.NoError(t, err)
		var content bytes.Buffer
		require.NoError(t, consensus.NewWALEncoder(&content).Encode(&consensus.TimedWALMessage{Time: timeAt(0), Msg: message}))
		require.NoError(t, os.WriteFile(file, content.Bytes(), 0o600))
		return types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	}
	ids := []types.BlockID{logBlock(head, 0)}
	for i := range byte(20) {
		ids = append(ids, logBlock(fmt.Sprintf("%s.%03d", head, i), i+1))
	}
	for i, id := range ids {
		block, _ := blockFromLog(head, 1, id)
		require.True(t, block.HashesTo(id.Hash), "block %d", i)
	}
}
