package votelog

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

var own, other = bytes.Repeat([]byte{1}, 20), bytes.Repeat([]byte{2}, 20)

func logged(t *testing.T, signer []byte, height int64) []byte {
	t.Helper()
	vote := &cmtcons.Vote{Vote: &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, ValidatorAddress: signer, Signature: make([]byte, 64)}}
	info := &cmtcons.MsgInfo{Msg: cmtcons.Message{Sum: &cmtcons.Message_Vote{Vote: vote}}}
	message, err := consensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: info}})
	require.NoError(t, err)
	var entry bytes.Buffer
	require.NoError(t, consensus.NewWALEncoder(&entry).Encode(&consensus.TimedWALMessage{Time: time.Now(), Msg: message}))
	return entry.Bytes()
}

func heights(votes []*cmttypes.Vote) (heights []int64) {
	for _, vote := range votes {
		heights = append(heights, vote.Height)
	}
	return heights
}

func TestEachOwnVoteIsReadOnceAsTheLogGrowsAndIsRotated(t *testing.T) {
	dir := t.TempDir()
	head := filepath.Join(dir, "wal")
	write := func(pieces ...[]byte) {
		file, err := os.OpenFile(head, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(t, err)
		_, err = file.Write(bytes.Join(pieces, nil))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	r := New(dir, own)
	require.Empty(t, r.Fresh())

	second := logged(t, own, 2)
	write(logged(t, own, 1), logged(t, other, 1), second[:30])
	require.Equal(t, []int64{1}, heights(r.Fresh()))

	write(second[30:])
	require.NoError(t, os.Rename(head, head+".000"))
	write(logged(t, own, 3))
	require.Equal(t, []int64{2, 3}, heights(r.Fresh()))

	write(logged(t, own, 4))
	require.NoError(t, os.Remove(head))
	write(logged(t, own, 5))
	require.Equal(t, []int64{4, 5}, heights(r.Last()))

	require.NoError(t, os.Remove(head+".000"))
	require.NoError(t, os.WriteFile(head, logged(t, own, 1), 0o600)) // as a rollback might
	require.Equal(t, []int64{1}, heights(r.Last()))
}
