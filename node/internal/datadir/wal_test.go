package datadir

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/stretchr/testify/require"
)

func logRecord(body []byte) []byte {
	header := binary.BigEndian.AppendUint32(nil, crc32.Checksum(body, castagnoli))
	return append(binary.BigEndian.AppendUint32(header, uint32(len(body))), body...)
}

func TestTheConsensusLogLosesOnlyTheRecordThatIsCutOrFlipped(t *testing.T) {
	records := [][]byte{logRecord([]byte("vote 1")), logRecord([]byte("vote 2")), logRecord([]byte("vote 3"))}
	whole, size := slices.Concat(records...), len(records[0])
	for offset := range whole {
		sound, damage := soundRecords(whole[:offset])
		require.NoError(t, damage)
		require.Equal(t, string(whole[:offset-offset%size]), string(sound))

		flipped, hit := bytes.Clone(whole), offset/size
		flipped[offset] ^= 0x10
		sound, damage = soundRecords(flipped)
		inLength := offset%size >= 4 && offset%size < recordHeaderBytes
		if inLength {
			require.Equal(t, whole, sound, "flipped at %d", offset)
		} else {
			require.Equal(t, slices.Concat(whole[:hit*size], whole[(hit+1)*size:]), sound, "flipped at %d", offset)
		}
		// A bad last record is what a loss of power leaves.
		require.Equal(t, inLength || hit < len(records)-1, damage != nil, "flipped at %d", offset)
	}
}

func TestTheConsensusLogOutlivesAnOldHoleAndTheRestOfTheData(t *testing.T) {
	old, vote := logRecord([]byte("an old vote")), logRecord([]byte("a precommit"))
	data := New(t.TempDir(), nil)
	require.NoError(t, os.Mkdir(data.Path(consensusLog), 0o700))
	require.NoError(t, os.WriteFile(data.Path(consensusLog, "wal"), slices.Concat(old, make([]byte, 4096), old[3:], vote), 0o600))
	require.NoError(t, data.MarkUnusable())
	findings, err := data.Repair(true)
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.NoError(t, data.Clear())
	kept, err := os.ReadFile(data.Path(consensusLog, "wal"))
	require.NoError(t, err)
	require.Equal(t, slices.Concat(old, vote), kept)
}

func TestTheConsensusLogIsMendedWhereverItIsKept(t *testing.T) {
	config, vote := cmtconfig.DefaultConfig().SetRoot(t.TempDir()), logRecord([]byte("a precommit"))
	config.Consensus.WalPath = filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(config.Consensus.WalPath, slices.Concat(vote, vote[:10]), 0o600))
	data := InHome(config, nil)
	require.NoError(t, data.Lock())
	defer data.Close()
	_, err := data.Repair(true)
	require.NoError(t, err)
	kept, err := os.ReadFile(config.Consensus.WalPath)
	require.NoError(t, err)
	require.Equal(t, vote, kept)
}

// CometBFT writes its log through a buffer of 40 KB, so a plain kill leaves the beginning of a block's part at the
// end of the file. What was synced before that has the validator's own votes, and so its lock.
func TestATornEndDoesNotCostTheConsensusLogItsSyncedRecords(t *testing.T) {
	for name, c := range map[string]struct {
		inBlock []byte
		zeros   bool
	}{
		"killed":                         {},
		"killed, with a stranger's memo": {inBlock: logRecord([]byte("x"))},
		"without power":                  {zeros: true},
	} {
		t.Run(name, func(t *testing.T) {
			live := filepath.Join(t.TempDir(), "wal")
			wal, err := consensus.NewWAL(live)
			require.NoError(t, err)
			defer wal.Group().Close()
			require.NoError(t, wal.WriteSync(consensus.EndHeightMessage{Height: 7}))
			synced, err := os.ReadFile(live)
			require.NoError(t, err)
			for _, body := range [][]byte{[]byte("a proposal"), slices.Concat(c.inBlock, bytes.Repeat([]byte("x"), 64<<10))} {
				_, err = wal.Group().Write(logRecord(body))
				require.NoError(t, err)
			}
			left, err := os.ReadFile(live) // by a kill
			require.NoError(t, err)
			require.Len(t, left, len(synced)+40<<10)
			if c.zeros {
				left = append(left[:4096], make([]byte, 64<<10)...)
			}

			data := New(t.TempDir(), nil)
			require.NoError(t, os.Mkdir(data.Path(consensusLog), 0o700))
			require.NoError(t, os.WriteFile(data.Path(consensusLog, "wal"), left, 0o600))
			_, err = data.Repair(true)
			require.NoError(t, err)
			kept, err := os.ReadFile(data.Path(consensusLog, "wal"))
			require.NoError(t, err, "the whole log was set aside")
			require.True(t, bytes.HasPrefix(kept, synced))
		})
	}
}
