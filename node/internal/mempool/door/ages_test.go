package door

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

var firstSent = time.Unix(1_800_000_000, 0)

func emptyDoor() *Door { return New(func() Queue { return Queue{Size: 0} }, false) }

func (d *Door) refuseAt(tx cmttypes.Tx, now time.Time) {
	d.shares.noteRefusal(address(1), cmttypes.Txs{tx}, now)
}

func (d *Door) ageOf(tx cmttypes.Tx, now time.Time) time.Duration {
	account, sequence := signerOf(address(1), tx)
	return d.shares.refusalOf(account).age(account, sequence, slowestPace, now)
}

func TestARefusedTransactionKeepsItsAgeOverARestart(t *testing.T) {
	path, restarted := filepath.Join(t.TempDir(), "ages"), firstSent.Add(20*time.Second)
	before, after := emptyDoor(), emptyDoor()
	before.refuseAt(payment(1, 7), firstSent)
	before.refuseAt(payment(2, 3), firstSent.Add(5*time.Second))
	before.Save(path, firstSent.Add(6*time.Second))

	after.Recall(path, restarted)
	require.Equal(t, 20*time.Second, after.ageOf(payment(1, 7), restarted))
	require.Equal(t, 15*time.Second, after.ageOf(payment(2, 3), restarted))
	require.Zero(t, after.ageOf(payment(3, 7), restarted), "it was never refused")

	require.NoError(t, os.Truncate(path, clockBytes+recordBytes+1))
	after = emptyDoor()
	after.Recall(path, restarted)
	require.Nil(t, after.Ages(agesKept, restarted), "the file is cut short")

	before.Save(path, firstSent.Add(6*time.Second+agesKept))
	require.NoFileExists(t, path)
}

func TestAPeersAgeCountsIfItIsGreaterWhateverItsClock(t *testing.T) {
	const skew = time.Hour
	peer, ours, now := emptyDoor(), emptyDoor(), firstSent.Add(10*time.Second)
	for account, sent := range []struct{ there, here time.Duration }{{0, 8 * time.Second}, {8 * time.Second, 2 * time.Second}} {
		peer.refuseAt(payment(account, 7), firstSent.Add(skew+sent.there))
		ours.refuseAt(payment(account, 7), firstSent.Add(sent.here))
	}
	peer.refuseAt(payment(2, 7), firstSent.Add(skew+time.Second))
	peer.refuseAt(payment(3, 7), firstSent.Add(skew))
	ours.refuseAt(payment(3, 9), firstSent.Add(7*time.Second))

	require.NoError(t, ours.Learn(peer.Ages(agesKept, now.Add(skew)), now))
	require.Equal(t, 10*time.Second, ours.ageOf(payment(0, 7), now), "the peer saw it first")
	require.Equal(t, 8*time.Second, ours.ageOf(payment(1, 7), now), "we did")
	require.Equal(t, 9*time.Second, ours.ageOf(payment(2, 7), now), "only the peer did")
	require.Equal(t, 3*time.Second, ours.ageOf(payment(3, 9), now), "the peer's word is of an earlier transaction")
	account, _ := signerOf(address(1), payment(2, 7))
	require.False(t, ours.shares.refusalOf(account).precedes(account, 8, now), "a peer's word refuses nothing")

	require.Len(t, peer.Ages(3*time.Second, now.Add(skew)), clockBytes+recordBytes, "only what is new is told")
	require.ErrorIs(t, ours.Learn([]byte("short"), now), errMalformedAges)
}
