package mempool

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
)

func leftIn(t *testing.T, dir string) cmttypes.Txs {
	_, left, err := openTxFile(dir)
	require.NoError(t, err)
	return left
}

func TestDamageToTheLogCostsOnlyItsOwnRecord(t *testing.T) {
	dir, txs := t.TempDir(), cmttypes.Txs{[]byte("first"), []byte("second"), []byte("third")}
	file, _, err := openTxFile(dir)
	require.NoError(t, err)
	require.NoError(t, file.rewrite(txs[:1]))
	require.NoError(t, file.append(txs[1:]))
	file.close()
	require.Equal(t, txs, leftIn(t, dir))

	whole, err := os.ReadFile(filepath.Join(dir, datadir.AcceptedTxs))
	require.NoError(t, err)
	for i := range whole {
		damaged := bytes.Clone(whole)
		damaged[i] ^= 0x40
		left := readRecords(damaged, len(whole))
		require.Len(t, left, 2, "byte %d", i)
		require.Subset(t, txs, left)
		require.Subset(t, txs, readRecords(whole[:i], len(whole)), "torn at %d", i)
	}
}

func TestTheFilesOfTheFirstVersionAreTakenOver(t *testing.T) {
	dir, dropped := t.TempDir(), cmttypes.Tx("dropped")
	pending, err := (&mempoolproto.Txs{Txs: [][]byte{{1, 14}, dropped, []byte("pending"), append([]byte{0}, dropped.Hash()...)}}).Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, datadir.PendingTxs), append(pending, 0x0a, 9, 't', 'o'), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, datadir.CarriedTxs), []byte(`{"Height":7,"Txs":["Y2FycmllZA=="],"Stopped":true}`), 0o600))

	kept, err := openCustody(dir, 1)
	require.NoError(t, err)
	require.NoError(t, kept.sync())
	kept.file.close()
	require.NoFileExists(t, filepath.Join(dir, datadir.PendingTxs))
	require.NoFileExists(t, filepath.Join(dir, datadir.CarriedTxs))
	require.Equal(t, cmttypes.Txs{[]byte("carried"), []byte("pending")}, leftIn(t, dir))
}
