package courier

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEditAddsToTheFileAndKeepsTheRest(t *testing.T) {
	trust := Checkpoint("7:" + strings.Repeat("AB", 32))
	// What the edit is to add is between « and ».
	marked := `# [chain]
key_file = "key" # clients = []
[[link]] # before the chain
id = "sorrel-4" # the busy one«
trust = "` + string(trust) + `"»
rpc = ["http://127.0.0.1:2"]
gas_price = "0.025usor"
clients = [
  '07-tendermint-1'«, "07-tendermint-5"», # from the registry
  # "07-tendermint-2",
]
[chain]
"clients" = [«"07-tendermint-3", "07-tendermint-4"»] # none yet
trust = "` + string(trust) + `" # renewed
id = "larkspur-1"
rpc = ["http://127.0.0.1:1"]
gas_price = "0ulark"
[provider]
rpc = ["http://127.0.0.1:3"]
gas_price = "0umer"
id = "meridian-1"«
clients = ["07-tendermint-6"]»`
	edits := []tableEdit{{clients: []string{"07-tendermint-3", "07-tendermint-4"}, trust: trust}, {clients: []string{"07-tendermint-6"}}, {clients: []string{"07-tendermint-5"}, trust: trust}}
	for _, marked := range []string{marked, strings.ReplaceAll(marked, "\n", "\r\n")} {
		before := strings.Replace(regexp.MustCompile(`«[^»]*»`).ReplaceAllString(marked, ""), `"7:`, `"6:`, 1)
		dir := t.TempDir()
		path, link := filepath.Join(dir, "courier.toml"), filepath.Join(dir, "link.toml")
		require.NoError(t, os.WriteFile(path, []byte(before), 0o400))
		require.NoError(t, os.Symlink(path, link))
		require.NoError(t, editFile(link, []byte(before), edits))
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, strings.NewReplacer("«", "", "»", "").Replace(marked), string(after))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o400, info.Mode())
	}
}

func TestAFileThatCannotBeEditedIsLeftAsItWas(t *testing.T) {
	for text, id := range map[string]string{
		"key_file = 'key'\nchain = { id = 'a-1', rpc = ['http://127.0.0.1:1'], gas_price = '0ulark' }\n[[link]]\n" + sorrel: "07-tendermint-0",
		minimal + sorrel: `"]`,
	} {
		path := filepath.Join(t.TempDir(), "courier.toml")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		require.ErrorContains(t, editFile(path, []byte(text), []tableEdit{{clients: []string{id}}, {}}), "is unchanged")
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, text, string(after))
	}
}

// Asking the chains can take minutes.
func TestAFileThatChangedMeanwhileIsNotOverwritten(t *testing.T) {
	path, newer := filepath.Join(t.TempDir(), "courier.toml"), "rescue = false\n"+minimal+sorrel
	require.NoError(t, os.WriteFile(path, []byte(newer), 0o600))
	require.ErrorContains(t, editFile(path, []byte(minimal+sorrel), []tableEdit{{clients: []string{firstClient}}, {}}), "run this again")
	after, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, newer, string(after))
}
