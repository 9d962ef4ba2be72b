package courier

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/textfile/textfiletest"
)

const minimal = `key_file = "key"
[chain]
id = "larkspur-1"
rpc = ["http://127.0.0.1:1"]
gas_price = "0ulark"
[[link]]
`

const sorrel = `id = "sorrel-4"
rpc = ["http://127.0.0.1:2"]
gas_price = "0.025usor"
`

// load writes a configuration and the files beside it, given as name and content, and reads it.
func load(t *testing.T, text string, files ...string) (Config, error) {
	dir := t.TempDir()
	for files = append(files, "courier.toml", text); len(files) > 0; files = files[2:] {
		require.NoError(t, os.WriteFile(filepath.Join(dir, files[0]), []byte(files[1]), 0o600))
	}
	return LoadConfig(filepath.Join(dir, "courier.toml"))
}

func TestTheExampleLoads(t *testing.T) {
	cfg, err := LoadConfig("../../docs/reference/courier.toml")
	require.NoError(t, err)
	require.Equal(t, "../../docs/reference/courier.key", cfg.Provider.KeyFile)
	require.Equal(t, "../../docs/reference/courier.spending.json", cfg.SpendingFile)
	require.Equal(t, "cosmos", cfg.Provider.Prefix)
	require.Equal(t, "../../docs/reference/sorrel.key", cfg.Links[0].KeyFile)
	require.Equal(t, Duration(72*time.Hour), cfg.Links[0].Refresh)
}

func TestSavedConfigIsReadBack(t *testing.T) {
	cfg, err := load(t, minimal+sorrel+`refresh = "90s"`)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "again.toml")
	require.NoError(t, cfg.Save(path))
	again, err := LoadConfig(path)
	require.NoError(t, err)
	require.Equal(t, cfg, again)
	require.False(t, again.hasProvider())
	require.True(t, again.rescues())
}

func TestMistakesAreNamed(t *testing.T) {
	for want, text := range map[string]string{
		"line 10: unknown key link.gas": minimal + sorrel + "gas = 1",
		"line 7":                        minimal + "id = ",
		"daily_gas must be":             minimal + sorrel + "daily_gas = 5",
		"line 10: daily_gas must be a whole number with no quotes":                        minimal + sorrel + `daily_gas = "900000000"`,
		"line 1: rescue must be true or false":                                            `rescue = "no"` + "\n" + minimal + sorrel,
		"line 10: clients must be a list":                                                 minimal + sorrel + `clients = "07-tendermint-0"`,
		"line 10: column 12 has a no-break space or another invisible character (U+00A0)": minimal + sorrel + "daily_gas =\u00a0900000000",
		"line 10: column 10 has a no-break space":                                         minimal + sorrel + "daily_gas\u00a0= 900000000",
		"rescue_after must be":                                                            `rescue_after = "1ms"` + "\n" + minimal + sorrel,
		"id is missing":                                                                   minimal,
		"rpc is missing":                                                                  minimal + `id = "x"`,
		"is not a URL":                                                                    minimal + strings.Replace(sorrel, "http://", "", 1),
		"is not a price":                                                                  minimal + strings.Replace(sorrel, "usor", "", 1),
		"named twice":                                                                     minimal + sorrel + "[[link]]\n" + sorrel,
		"nothing to do":                                                                   strings.TrimSuffix(minimal, "[[link]]\n"),
		"key_file is missing":                                                             strings.TrimPrefix(minimal, `key_file = "key"`) + sorrel,
		"a second or more":                                                                minimal + sorrel + `refresh = "-1h"`,
	} {
		_, err := load(t, text)
		require.ErrorContains(t, err, want)
	}
}

func TestAKeyInPlaceOfItsFileIsNotQuoted(t *testing.T) {
	for _, secret := range []string{strings.Repeat("ab", 32), "0x" + strings.Repeat("ab", 32), strings.Repeat("abandon ", 11) + "about"} {
		cfg, err := parseConfig("courier.toml", []byte(minimal+sorrel+"\nkey_file = '"+secret+"'\n"))
		if err == nil {
			_, err = cfg.Links[0].readKey()
		}
		require.ErrorContains(t, err, "key_file")
		require.NotContains(t, err.Error(), secret)
	}
}

func TestItsFilesAreTheSameHoweverTheyWereSaved(t *testing.T) {
	key, chain, link := textfiletest.Ways(strings.Repeat("abandon ", 11)+"about\n"), textfiletest.Ways(registryFiles[1]), textfiletest.Ways(registryFiles[3])
	for way, saved := range textfiletest.Ways(minimal + "registry = 'chain.json'\nregistry_ibc = 'ours.json'\n") {
		cfg, err := load(t, saved, "key", key[way], "chain.json", chain[way], "ours.json", link[way])
		require.NoError(t, err, way)
		require.Equal(t, []any{"0.0000025utan", []string{"07-tendermint-9"}}, []any{cfg.Links[0].GasPrice, cfg.Links[0].Clients}, way)
		addresses, err := cfg.Addresses()
		require.NoError(t, err, way)
		require.Equal(t, "cosmos19rl4cm2hmr8afy4kldpxz3fka4jguq0auqdal4", addresses["larkspur-1"], way)
	}
}
