package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
)

// written gives each entry a database that has been written to.
func written(t *testing.T, data *Data, entries ...string) {
	for _, entry := range entries {
		file := "000001.log"
		if entry == Chunked {
			file = "chunks"
		}
		require.NoError(t, errors.Join(os.MkdirAll(data.Path(entry), 0o700), os.WriteFile(data.Path(entry, file), []byte("some"), 0o600)))
	}
}

func vacate(t *testing.T, dir string) {
	require.NoError(t, errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
}

// ranOn is a home in which only an earlier version has run.
func ranOn(t *testing.T, state string) *Data {
	data := New(t.TempDir(), nil)
	written(t, data, state, Blocks, Results)
	require.NoError(t, data.MarkFormat(CurrentFormat))
	return data
}

func TestAnEmptyFolderThatNoStartHasSeenIsTakenForAMountPoint(t *testing.T) {
	for entry, state := range map[string]string{Blocks: Application, Results: Chunked, Application: Application, Chunked: Chunked} {
		data := ranOn(t, state)
		require.NoError(t, data.CheckLayout())
		vacate(t, data.Path(entry))
		require.ErrorContains(t, data.CheckLayout(), "mount its disk", entry)

		require.NoError(t, os.Remove(data.Path(entry)))
		require.NoError(t, errors.Join(data.CheckLayout(), data.NoteDisks()))
		vacate(t, data.Path(entry)) // as a start leaves it that is killed while it makes the database
		require.NoError(t, data.CheckLayout(), entry)

		require.NoError(t, errors.Join(os.Remove(data.Path(entry)), os.Symlink(t.TempDir(), data.Path(entry))))
		require.ErrorContains(t, data.CheckLayout(), "mount its disk", entry)
	}
}

func TestTwoEmptyFoldersDoNotExcuseEachOther(t *testing.T) {
	for _, state := range []string{Application, Chunked} {
		data := ranOn(t, state)
		vacate(t, data.Path(state))
		vacate(t, data.Path(Blocks))
		require.ErrorContains(t, data.CheckMounts(), "mount its disk", state)
	}
}

// Opening the chunked store would make the link's folder on the mount point.
func TestALinkThatLeadsNowhereIsRefusedBeforeAnyDatabaseIsOpened(t *testing.T) {
	data, target := ranOn(t, Chunked), filepath.Join(t.TempDir(), "state")
	require.NoError(t, errors.Join(os.RemoveAll(data.Path(Chunked)), os.Symlink(target, data.Path(Chunked))))
	require.ErrorContains(t, data.CheckMounts(), "mount its disk")
	require.NoError(t, os.Mkdir(target+besideSuffix, 0o700)) // as a repair leaves it that is killed after its rename
	require.NoError(t, data.CheckMounts())
}

// The blocks are moved to a disk that is mounted in their place, and that is missing at the next start.
func TestADiskThatNoStartHasSeenMountedIsMissed(t *testing.T) {
	data := ranOn(t, Application)
	require.NoError(t, data.NoteDisks())
	vacate(t, data.Path(Blocks))
	require.ErrorContains(t, data.CheckLayout(), "mount its disk", "the node would give up its state")
}

func TestAnEmptyFolderIsTheNodesOwnOnlyUntilAStartHasFinished(t *testing.T) {
	data := New(t.TempDir(), nil)
	require.NoError(t, errors.Join(data.NoteDisks(), data.MarkFormat(CurrentFormat)))
	written(t, data, Application, Results)
	vacate(t, data.Path(Blocks))
	require.NoError(t, errors.Join(data.CheckLayout(), data.NoteDisks(), data.CheckLayout()), "two starts were killed")

	written(t, data, Blocks)
	require.NoError(t, data.NoteStarted())
	vacate(t, data.Path(Blocks))
	require.ErrorContains(t, data.CheckLayout(), "make a file named "+wasReset)

	require.NoError(t, os.WriteFile(data.Path(Blocks, wasReset), nil, 0o600))
	require.NoError(t, errors.Join(data.CheckLayout(), data.NoteDisks(), data.CheckLayout()))
	written(t, data, Blocks)
	require.NoError(t, data.NoteStarted())
	require.NoFileExists(t, data.Path(Blocks, wasReset), "it would excuse the next missing disk")
}

func TestLinksToEmptyFoldersPassAtAFirstStartAndInARepair(t *testing.T) {
	data := New(t.TempDir(), nil)
	for _, entry := range essential {
		require.NoError(t, os.Symlink(t.TempDir(), data.Path(entry)))
	}
	require.NoError(t, errors.Join(data.CheckLayout(), data.NoteDisks(), data.MarkFormat(CurrentFormat)))
	for _, entry := range core {
		written(t, data, entry)
		require.NoError(t, data.CheckLayout())
	}
	require.NoError(t, errors.Join(data.NoteStarted(), data.GiveUp(7)))
	written(t, data, Application)
	require.NoError(t, errors.Join(data.CheckLayout(), data.MarkUsable(), data.CheckLayout()))
}

func TestTheNoteOfAResetEndsOnceTheNodeHasBlocks(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	config.DBPath = t.TempDir()
	data := InHome(config, nil)
	written(t, data, Application)
	require.NoError(t, errors.Join(data.MarkFormat(CurrentFormat), data.NoteReset(), data.NoteDisks(), data.CheckLayout()))
	written(t, data, Blocks)
	require.NoError(t, errors.Join(data.NoteDisks(), os.RemoveAll(filepath.Join(config.DBPath, Blocks))))
	require.ErrorContains(t, data.CheckLayout(), "mount its disk")
}
