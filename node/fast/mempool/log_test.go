package mempool

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// logging is a new process on the same first block.
func logging(t *testing.T, path string) *chain {
	c := newChain(t, testLimits)
	require.NoError(t, c.OpenLog(path))
	c.Restore()
	return c
}

func TestTheLogKeepsWhatWaitsAndDropsWhatIsSaved(t *testing.T) {
	path, txs, heard := filepath.Join(t.TempDir(), "log"), stream(t, 300), pay(t, 2, 0)
	c := logging(t, path)
	c.submit(txs[:100]...)
	require.Zero(t, c.commit(txs[:90]...))
	var client sync.WaitGroup
	client.Go(func() { c.submit(txs[100:]...) })
	require.NoError(t, c.TendLog())
	client.Wait()
	require.NoError(t, c.hear(rumour{tx: heard}))
	require.Subset(t, logging(t, path).Txs(), txs[90:])

	c = logging(t, path)
	require.NoError(t, c.TendLog())
	c = logging(t, path)
	require.Subset(t, c.Txs(), txs[90:], "after a second kill too")
	require.NotContains(t, c.Txs(), heard)

	require.NoError(t, c.hear(rumour{tx: heard}))
	require.NoError(t, c.LogAll())
	c = logging(t, path)
	require.Contains(t, c.Txs(), heard, "a clean stop keeps the peers' too")

	require.Zero(t, c.commit(append(txs, heard)...))
	require.NoError(t, c.TendLog())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Empty(t, content)
}

func TestADamagedLogCostsOnlyWhatWasDamaged(t *testing.T) {
	path, txs := filepath.Join(t.TempDir(), "log"), [][]byte{pay(t, 1, 0), pay(t, 2, 0), pay(t, 3, 0), pay(t, 4, 0)}
	logging(t, path).submit(txs[:3]...)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(txs[0])-5] ^= 1
	require.NoError(t, os.WriteFile(path, content[:len(content)-10], 0o600))

	logging(t, path).submit(txs[3])
	require.Equal(t, [][]byte{txs[1], txs[3]}, logging(t, path).Txs())
}

func TestALogThatCannotBeWrittenRefusesNobodyAndIsMadeGoodLater(t *testing.T) {
	c, dir, tx := newChain(t, testLimits), filepath.Join(t.TempDir(), "missing"), pay(t, 1, 0)
	require.Error(t, c.OpenLog(filepath.Join(dir, "log")))
	c.submit(tx)
	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, c.TendLog())
	require.Equal(t, [][]byte{tx}, logging(t, filepath.Join(dir, "log")).Txs())
}

func TestAClientWaitsForASyncThatBeginsAfterItsPaymentIsLogged(t *testing.T) {
	c := newChain(t, testLimits)
	require.NoError(t, c.OpenLog(filepath.Join(t.TempDir(), "log")))
	for _, tx := range stream(t, 3) {
		c.submit(tx)
		require.True(t, c.log.unsynced)
		<-c.SyncLog()
		require.False(t, c.log.unsynced)
	}
}
