package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fill gives each database a file, as the node would. For the chunked store it passes for a checkpoint.
func fill(t *testing.T, data *Data, text string, others ...string) {
	for _, entry := range slices.Concat([]string{Chunked}, core, others) {
		require.NoError(t, errors.Join(data.labelIfNew(entry), os.MkdirAll(data.Path(entry), 0o700)))
		require.NoError(t, os.WriteFile(data.Path(entry, "checkpoint-1"), []byte(text), 0o600))
	}
}

func TestSoundDataIsTakenBackWhereverTheNodeWasKilled(t *testing.T) {
	moveBack := func(entry string) func(*Data) error {
		return func(d *Data) error { return replace(d.Path(entry), d.Path(setAside, entry)) }
	}
	steps := []func(*Data) error{
		func(d *Data) error { return d.markUnusable([]byte("7")) }, (*Data).EndSkip, (*Data).Clear, (*Data).SetStoreAside,
		func(d *Data) error { fill(t, d, "unfinished"); return d.Damaged() },
		(*Data).Clear, (*Data).endReplacing, moveBack(Chunked), moveBack(Application), moveBack(Blocks), moveBack(Results),
	}
	for done := range steps {
		data := New(t.TempDir(), nil)
		fill(t, data, "sound")
		for _, step := range steps[:done+1] {
			require.NoError(t, step(data))
		}
		_, err := data.Repair(false)
		require.NoError(t, errors.Join(err, data.MarkUnusable(), data.Clear())) // as a join begins
		taken, err := data.TakeBack()
		require.NoError(t, err)
		require.True(t, taken, "after step %d", done)
		require.False(t, data.IsUnusable())
		for _, entry := range append([]string{Chunked}, core...) {
			text, _ := os.ReadFile(data.Path(entry, "checkpoint-1"))
			require.Equal(t, "sound", string(text), "%s, after step %d", entry, done)
		}
	}
}

func TestDamagedDataIsNotTakenBack(t *testing.T) {
	data := New(t.TempDir(), nil)
	fill(t, data, "damaged")
	require.NoError(t, errors.Join(data.Damaged(), data.GiveUp(7), data.Clear()))
	taken, err := data.TakeBack()
	require.NoError(t, err)
	require.False(t, taken)
}

// linked returns data whose block store is on another disk.
func linked(t *testing.T) *Data {
	data, elsewhere := New(t.TempDir(), nil), filepath.Join(t.TempDir(), Blocks)
	fill(t, data, "sound")
	require.NoError(t, errors.Join(os.Rename(data.Path(Blocks), elsewhere), os.Symlink(elsewhere, data.Path(Blocks))))
	return data
}

// The old blocks would stay beside each new state, and the node would find that damaged for ever.
func TestNothingIsSetAsideUnlessAllOfItCanBe(t *testing.T) {
	data := New(t.TempDir(), nil)
	fill(t, data, "sound")
	require.NoError(t, errors.Join(os.RemoveAll(data.Path(Blocks)), os.Symlink("/proc", data.Path(Blocks)))) // a mount point
	require.ErrorContains(t, data.Damaged(), "is a link")
	require.ErrorContains(t, data.GiveUp(7), "is a link")
	_, err := data.Repair(false)
	require.NoError(t, err)
	require.False(t, data.IsUnusable() || data.Has(setAside))
}

func TestADatabaseThatIsALinkIsMendedLikeAnyOther(t *testing.T) {
	data := linked(t)
	require.NoError(t, data.Damaged())
	_, err := data.Repair(false)
	require.NoError(t, err)
	require.True(t, data.HasSetAside(Blocks))
}

func TestALinkThatLeadsNowhereIsFilledOnlyIfTheNodeEmptiedIt(t *testing.T) {
	data := linked(t)
	require.NoError(t, errors.Join(data.GiveUp(7), os.Remove(data.Path(Blocks)))) // as a kill leaves it
	_, err := data.Repair(false)
	require.NoError(t, err)
	require.DirExists(t, data.Path(Blocks))
	taken, err := data.TakeBack()
	require.NoError(t, err)
	require.True(t, taken)
	require.Equal(t, "sound", textIn(data, Blocks))

	require.NoError(t, os.RemoveAll(filepath.Dir(data.Path(Blocks))))
	_, err = data.Repair(false)
	require.ErrorContains(t, err, "mount its disk")
}

func textIn(data *Data, elements ...string) string {
	content, _ := os.ReadFile(filepath.Join(data.Path(elements...), "checkpoint-1"))
	return string(content)
}

// No peer gives a node its pending evidence or its own snapshots, and an index cannot be made again from results that were discarded.
func TestAllThatWasGivenUpIsTakenBack(t *testing.T) {
	data := New(t.TempDir(), nil)
	fill(t, data, "sound", chainEntries...)
	require.NoError(t, data.GiveUp(7))
	taken, err := data.TakeBack()
	require.NoError(t, errors.Join(err, data.DropSetAside()))
	require.True(t, taken)
	for _, entry := range chainEntries {
		require.Equal(t, "sound", textIn(data, entry), entry)
	}
}

// What was set aside stays until the node is ready, and it may follow the chain for long before that.
func TestASecondRepairKeepsTheStateThatTheNodeWasOn(t *testing.T) {
	for kept, follows := range map[string]bool{"second": true, "first": false} {
		data := New(t.TempDir(), nil)
		fill(t, data, "first")
		require.NoError(t, errors.Join(data.Damaged(), data.Clear(), data.SetStoreAside()))
		fill(t, data, "second")
		require.NoError(t, data.MarkReplaced())
		if follows { // or else the first may yet be shelved
			require.NoError(t, data.Shelve("7", []string{Blocks, Results}))
		}
		require.NoError(t, errors.Join(data.Damaged(), data.Clear(), data.SetStoreAside()))
		for _, entry := range append([]string{Chunked}, core...) {
			require.Equal(t, kept, textIn(data, setAside, entry), entry)
		}
	}
}
