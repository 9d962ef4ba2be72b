package door

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestARefusedTransactionKeepsItsAgeOverARestart(t *testing.T) {
	path, sent := filepath.Join(t.TempDir(), "ages"), time.Unix(1_800_000_000, 0)
	restarted := sent.Add(20 * time.Second)
	ageAfterRestart := func(content []byte, tx cmttypes.Tx) time.Duration {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		d := New(func() int { return 0 }, false)
		d.Recall(path, restarted)
		account, sequence := d.shares.signerOf(d.shares.keyOf(address(1)), tx)
		return d.shares.refusalOf(account).age(account, sequence, slowestPace, restarted)
	}
	before := seeded(func() int { return 0 })
	before.shares.noteRefusal(address(1), cmttypes.Txs{payment(1, 7)}, sent)
	before.shares.noteRefusal(address(1), cmttypes.Txs{payment(2, 3)}, sent.Add(5*time.Second))
	content, accounts := before.encodeAges(sent.Add(6 * time.Second))
	require.Equal(t, 2, accounts)

	require.Equal(t, 20*time.Second, ageAfterRestart(content, payment(1, 7)))
	require.Equal(t, 15*time.Second, ageAfterRestart(content, payment(2, 3)))
	require.Zero(t, ageAfterRestart(content, payment(3, 7)), "it was never refused")
	require.Zero(t, ageAfterRestart(content[:len(content)-1], payment(1, 7)), "the file is cut short")

	_, accounts = before.encodeAges(sent.Add(6*time.Second + agesKept))
	require.Zero(t, accounts)
}
