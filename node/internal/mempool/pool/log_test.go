package pool

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// logging is a new process on the same first block.
func logging(t *testing.T, path string) *chain {
	c := newChain(t, testLimits)
	c.OpenLog(path, c.blocks)
	c.restore(t.Context())
	t.Cleanup(c.log.close)
	return c
}

// logAll submits transactions, and writes them to the disk.
func (c *chain) logAll(txs ...[]byte) {
	c.submit(txs...)
	require.NoError(c.t, c.writeLog())
}

func TestTheLogKeepsWhatWaitsInOrderAndDropsWhatIsSaved(t *testing.T) {
	path, txs := filepath.Join(t.TempDir(), "log"), append(stream(t, 100), vote(t, 1, 100), pay(t, 1, 101))
	c := logging(t, path)
	c.logAll(txs[:50]...)
	for _, tx := range txs[50:] {
		require.NoError(t, c.hear(tx, inFull))
	}
	c.logAll()
	for range 2 { // after a second kill too
		c = logging(t, path)
		require.Equal(t, txs, c.Txs())
		c.logAll()
	}

	for sequence := range uint64(250) {
		txs = append(txs, bulky(t, 2, sequence))
	}
	c.logAll(txs[102:]...)
	c.commit(txs...)
	c.Flush()
	c.logAll()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Empty(t, content)
}

func TestWhatArrivesWhileTheLogIsWrittenIsInTheNextWrite(t *testing.T) {
	path, txs := filepath.Join(t.TempDir(), "log"), stream(t, 300)
	c := logging(t, path)
	var client sync.WaitGroup
	client.Go(func() { c.submit(txs...) })
	for deadline := time.Now().Add(patience); len(c.Txs()) < len(txs) && time.Now().Before(deadline); c.log.close() { // so that it is rewritten
		c.logAll()
	}
	c.logAll()
	client.Wait()
	require.Equal(t, txs, logging(t, path).Txs())
}

func TestADamagedLogCostsOnlyWhatWasDamaged(t *testing.T) {
	path, txs := filepath.Join(t.TempDir(), "log"), [][]byte{pay(t, 1, 0), pay(t, 2, 0), pay(t, 3, 0), pay(t, 4, 0)}
	logging(t, path).logAll(txs[:3]...)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(txs[0])-5] ^= 1
	require.NoError(t, os.WriteFile(path, content[:len(content)-10], 0o600))

	logging(t, path).logAll(txs[3])
	require.Equal(t, [][]byte{txs[1], txs[3]}, logging(t, path).Txs())
}

func TestALogThatCannotBeWrittenRefusesNobodyAndIsMadeGoodLater(t *testing.T) {
	c, dir, tx := newChain(t, testLimits), filepath.Join(t.TempDir(), "missing"), pay(t, 1, 0)
	c.OpenLog(filepath.Join(dir, "log"), c.blocks)
	c.submit(tx)
	require.Error(t, c.writeLog())
	require.NoError(t, os.Mkdir(dir, 0o700))
	c.logAll()
	require.Equal(t, [][]byte{tx}, logging(t, filepath.Join(dir, "log")).Txs())
}
