package mempool

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/tip"
)

// acceptedLog is as version 0.3.0 wrote it. Each record is given as its stage and then its transaction.
func acceptedLog(records ...string) (text []byte) {
	for _, record := range records {
		tx, stage := []byte(record[1:]), strings.IndexByte("1HKUSD", record[0])
		text = binary.BigEndian.AppendUint32(append(text, "\xffTX"+record[:1]...), uint32(len(tx)))
		text = append(binary.BigEndian.AppendUint32(text, crc32.Update(uint32(stage), crc32.IEEETable, tx)), tx...)
	}
	return text
}

func txsOf(texts ...string) (txs cmttypes.Txs) {
	for _, text := range texts {
		txs = append(txs, []byte(text))
	}
	return txs
}

func TestDamageToTheLogCostsOnlyItsOwnRecord(t *testing.T) {
	whole, txs := acceptedLog("1first", "1second", "1third"), txsOf("first", "second", "third")
	require.Equal(t, txs, readAccepted(whole))
	for i := range whole {
		damaged := bytes.Clone(whole)
		damaged[i] ^= 0x40
		left := readAccepted(damaged)
		require.Len(t, left, 2, "byte %d", i)
		require.Subset(t, txs, left)
		require.Subset(t, txs, readAccepted(whole[:i]), "torn at %d", i)
	}
}

func TestTheFilesOfTheFirstVersionAreTakenOver(t *testing.T) {
	dir, dropped := t.TempDir(), cmttypes.Tx("dropped")
	pending, err := (&mempoolproto.Txs{Txs: [][]byte{{1, 14}, dropped, []byte("pending"), append([]byte{0}, dropped.Hash()...)}}).Marshal()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, datadir.PendingTxs), append(pending, 0x0a, 9, 't', 'o'), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(dir, datadir.CarriedTxs), []byte(`{"Height":7,"Txs":["Y2FycmllZA=="],"Stopped":true}`), 0o600))

	txs, paths, err := readLeftovers(dir)
	require.NoError(t, err)
	require.Equal(t, txsOf("carried", "pending"), txs)
	require.Len(t, paths, 2)
}

func TestALogOfTheSecondVersionIsRead(t *testing.T) {
	const log = "\xffTX1\x00\x00\x00\x05\x92q\xeeWfirst\xffTX1\x00\x00\x00\x06\xb6\x1f\x11isecond"
	require.Equal(t, txsOf("first", "second"), readAccepted([]byte(log)))
}

func TestEveryStageIsReadOnceButNotWhatWasReplaced(t *testing.T) {
	log := acceptedLog("Ka", "1old", "Hb", "1a", "Uc", "Sd", "1back", "Dold", "Dback", "1back")
	require.Equal(t, txsOf("a", "b", "c", "d", "back"), readAccepted(log))
}

// upgraded runs a front end in a home that has such a log.
func upgraded(t *testing.T, records ...string) (f *Front, path string) {
	path = filepath.Join(t.TempDir(), datadir.AcceptedTxs)
	require.NoError(t, os.WriteFile(path, acceptedLog(records...), 0o600))
	f = newFront(t, filepath.Dir(path))
	f.Index = onlyTx{tx: cmttypes.Tx("ran")}
	require.False(t, f.Restored())
	runInBubble(t, f)
	return f, path
}

func afterMany(f *Front, lasting time.Duration, height int64) {
	f.Tip.Commit(tip.Block{Height: height})
	f.Tip.Vouch(height)
	time.Sleep(lasting)
}

func TestALeftoverIsOfferedUntilABlockHasRunIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, path := upgraded(t, "1ran", "1waits", "1no room")
		held := func(tx string) bool { return f.Backend.Holds(cmttypes.Tx(tx).Key()) }
		time.Sleep(time.Second)
		require.True(t, f.Restored() && held("waits") && !held("ran"))

		f.Backend.(*choosy).held.Clear()
		afterMany(f, 2*time.Hour, 1000)
		require.True(t, held("waits"))
		run := func(tx string) {
			f.Blocks.mu.Lock()
			f.Blocks.heights.Put(cmttypes.Tx(tx).Key(), 1000)
			f.Blocks.mu.Unlock()
			time.Sleep(time.Second)
		}
		run("waits")
		require.False(t, f.Settled(), "a want of room is never a reason to give one up")
		require.FileExists(t, path)
		run("no room")
		require.True(t, f.Settled())
		require.NoFileExists(t, path)
	})
}

func TestALeftoverIsGivenUpOnlyAfterAnHourAndManyBlocksOfRefusals(t *testing.T) {
	for name, first := range map[string]struct {
		lasting time.Duration
		height  int64
	}{"a stall": {2 * time.Hour, 2}, "quick blocks": {time.Minute, 1000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, path := upgraded(t, "1unfunded")
				time.Sleep(time.Second)
				require.True(t, f.Settled(), "it keeps no validator from leaving")
				afterMany(f, first.lasting, first.height)
				require.FileExists(t, path)
				afterMany(f, time.Hour, 1001)
				require.NoFileExists(t, path)
			})
		})
	}
}

func TestWhatAStopSavedIsOfferedOnceThereIsRoomAndThenForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, held := t.TempDir(), new(choosy)
		for _, tx := range txsOf("good", "unfunded", "no room") {
			require.NoError(t, held.Admit(t.Context(), Offer{Tx: tx}))
		}
		newFront(t, dir).Save(held)
		newFront(t, dir).Save(new(choosy)) // which is stopped before it has caught up

		f := newFront(t, dir)
		f.offerSaved(t.Context())
		require.True(t, f.Backend.Holds(cmttypes.Tx("good").Key()))
		require.Equal(t, txsOf("no room"), *f.saved.Load())

		clear(f.Backend.(*choosy).refusals)
		f.drainLeftovers(t.Context())
		require.ElementsMatch(t, txsOf("good", "no room"), f.Backend.(*choosy).ReapMaxTxs(-1))
		require.NoFileExists(t, filepath.Join(dir, datadir.SavedMempool))
	})
}
