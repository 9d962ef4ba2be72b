package configfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/textfile/textfiletest"
)

func TestOneSettingChangesHoweverTheFileIsWritten(t *testing.T) {
	const before, after = "[before]\nstore = 'a' # mine\n", "[after]\nstore = 'b'"
	for own, want := range map[string]string{
		"[changeover]\n": "[changeover]\nstore = \"chunked\"\n",
		"[changeover] # ours\narchive = true\nstore = 'iavl' # why\n": "[changeover] # ours\narchive = true\nstore = \"chunked\" # why\n",
		"[changeover]\n\n# store = 'old'\nstore = 'chunked'\n":        "[changeover]\n\n# store = 'old'\nstore = 'chunked'\n",
		"[ \"changeover\" ]\r\n\"store\"='iavl'\r\n":                  "[ \"changeover\" ]\r\n\"store\"=\"chunked\"\r\n",
		"[changeover]\nswarm-peers = [\n['x'],\n]\nstore = 'iavl'\n":  "[changeover]\nswarm-peers = [\n['x'],\n]\nstore = \"chunked\"\n",
		"note = '''\n[changeover]\nstore = 'x'\n'''\n[changeover]\n":  "note = '''\n[changeover]\nstore = 'x'\n'''\n[changeover]\nstore = \"chunked\"\n",
		"[changeover]\nstore = '''\niavl'''\n":                        "[changeover]\nstore = \"chunked\"\n",
	} {
		text, err := set(before+own+after, "changeover.store", "chunked")
		require.NoError(t, err, own)
		require.Equal(t, before+want+after, text)
	}
	text, err := set(before+after, "changeover.store", "chunked")
	require.NoError(t, err)
	require.Equal(t, before+after+"\n[changeover]\nstore = \"chunked\"\n", text)
}

func TestAFileKeepsItsLinkAndItsModeAndAnyValueComesBack(t *testing.T) {
	file, link := filepath.Join(t.TempDir(), "config.toml"), filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, os.WriteFile(file, []byte("[p2p]\nseeds = ''\n"), 0o640))
	require.NoError(t, os.Symlink(file, link))
	changes := map[string]any{"moniker": `The "Oak" \ <Co>` + "\n[p2p]", "p2p.seeds": "$1", "statesync.trust_height": int64(7), "statesync.enable": true}
	require.NoError(t, Set(link, changes))
	read, err := Read(file)
	require.NoError(t, err)
	require.Equal(t, changes, read)
	info, err := os.Stat(file)
	require.NoError(t, err)
	require.EqualValues(t, 0o640, info.Mode().Perm())
}

func TestAFileThatCannotBeEditedIsLeftAsItIs(t *testing.T) {
	for _, text := range []string{"changeover = { archive = true }\n", "[changeover\n"} {
		file := filepath.Join(t.TempDir(), "app.toml")
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		require.ErrorContains(t, Set(file, map[string]any{"changeover.store": "chunked"}), "set changeover.store there by hand")
		left, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Equal(t, text, string(left))
	}
}

func TestSettingsAreTheSameHoweverTheyWereSaved(t *testing.T) {
	for way, saved := range textfiletest.Ways("# Érable\nmoniker = 'a'\n") {
		file := filepath.Join(t.TempDir(), "config.toml")
		for _, save := range []func(string) error{SaveAsUTF8, func(path string) error { return Set(path, map[string]any{"p2p.pex": true}) }} {
			require.NoError(t, os.WriteFile(file, []byte(saved), 0o600))
			read, err := Read(file)
			require.NoError(t, err, way)
			require.Equal(t, map[string]any{"moniker": "a"}, read, way)

			require.NoError(t, save(file), way)
			text, err := os.ReadFile(file)
			require.NoError(t, err)
			read, err = parse(string(text))
			require.NoError(t, err, way)
			require.Equal(t, "a", read["moniker"], way)
			require.Contains(t, string(text), "# Érable", way)
		}
	}
}

func TestOnlyAFileThatNeedsItAndParsesIsSavedAgain(t *testing.T) {
	const halfACharacter, cutShort = "\xff\xfea\x00=\x00'\x00\x3d\xd8'\x00", "\xff\xfe#\x00a"
	for text, fails := range map[string]bool{"a = 1\r\n": false, "\ufeff[broken": true, halfACharacter: true, cutShort: true} {
		file := filepath.Join(t.TempDir(), "app.toml")
		require.NoError(t, SaveAsUTF8(file))
		require.NoFileExists(t, file)
		require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
		before, err := os.Stat(file)
		require.NoError(t, err)
		require.Equal(t, fails, SaveAsUTF8(file) != nil)
		after, err := os.Stat(file)
		require.NoError(t, err)
		require.True(t, os.SameFile(before, after))
	}
}
