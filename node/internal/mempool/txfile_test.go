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
	"example.org/changeover/node/internal/mempool/custody"
)

func leftIn(t *testing.T, dir string) cmttypes.Txs {
	_, left, err := openTxFile(dir)
	require.NoError(t, err)
	return txsOf(left)
}

func TestDamageToTheLogCostsOnlyItsOwnRecord(t *testing.T) {
	dir, txs := t.TempDir(), cmttypes.Txs{[]byte("first"), []byte("second"), []byte("third")}
	file, _, err := openTxFile(dir)
	require.NoError(t, err)
	require.NoError(t, file.rewrite(owedRecords(txs[:1])))
	require.NoError(t, file.append(owedRecords(txs[1:])))
	file.close()
	require.Equal(t, txs, leftIn(t, dir))

	whole, err := os.ReadFile(filepath.Join(dir, datadir.AcceptedTxs))
	require.NoError(t, err)
	for i := range whole {
		damaged := bytes.Clone(whole)
		damaged[i] ^= 0x40
		left := txsOf(readRecords(damaged, len(whole)))
		require.Len(t, left, 2, "byte %d", i)
		require.Subset(t, txs, left)
		require.Subset(t, txs, txsOf(readRecords(whole[:i], len(whole))), "torn at %d", i)
	}
}

func TestTheFilesOfTheFirstVersionAreTakenOver(t *testing.T) {
	dir, dropped := t.TempDir(), cmttypes.Tx("dropped")
	pending, err := (&mempoolproto.Txs{Txs: [][]byte{{1, 14}, dropped, []byte("pending"), append([]byte{0}, dropped.Hash()...)}}).Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, datadir.PendingTxs), append(pending, 0x0a, 9, 't', 'o'), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, datadir.CarriedTxs), []byte(`{"Height":7,"Txs":["Y2FycmllZA=="],"Stopped":true}`), 0o600))

	kept, err := openHoldings(dir, 1, custody.Moment{})
	require.NoError(t, err)
	require.NoError(t, kept.sync())
	kept.file.close()
	require.NoFileExists(t, filepath.Join(dir, datadir.PendingTxs))
	require.NoFileExists(t, filepath.Join(dir, datadir.CarriedTxs))
	require.Equal(t, cmttypes.Txs{[]byte("carried"), []byte("pending")}, leftIn(t, dir))
}

func TestALogOfTheSecondVersionIsAllOwed(t *testing.T) {
	const log = "\xffTX1\x00\x00\x00\x05\x92q\xeeWfirst\xffTX1\x00\x00\x00\x06\xb6\x1f\x11isecond"
	require.Equal(t, owedRecords(cmttypes.Txs{[]byte("first"), []byte("second")}), readRecords([]byte(log), len(log)))
}

func TestARestartFindsEachEntryInItsStage(t *testing.T) {
	f := newFront(t, 100)
	for _, tx := range []cmttypes.Tx{[]byte("kept"), []byte("raised")} {
		f.custody.book.Keep(tx, tx.Key(), f.now())
	}
	require.NoError(t, f.custody.sync())
	taken(f, stranger, owed, "held", "unfunded")
	asked(f, "raised", custody.Plain)
	require.NoError(t, f.custody.sync())
	f, err := New(f.Config)
	require.NoError(t, err)
	for tx, stage := range map[string]custody.Stage{"kept": custody.Kept, "raised": custody.Owed, "held": custody.Held, "unfunded": custody.Unchecked} {
		require.NotNil(t, entryOf(f, tx), tx)
		require.Equal(t, stage, entryOf(f, tx).Stage(), tx)
	}
}
