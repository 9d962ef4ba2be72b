package roster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/textfile/textfiletest"
)

const chain = "larkspur-1"

var peer = strings.Repeat("ab", 20) + "@alder.example:26656"

// site is a folder of listings, good and bad, that is also on the web.
func site(t *testing.T) (dir, url string) {
	dir = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "good"), 0o700))
	for file, c := range map[string]struct {
		key string
		listing.Listing
	}{
		"good/alder.json": {"a", listing.Listing{Chain: chain, Name: "Alder", Peer: peer}},
		"good/birch.json": {"b", listing.Listing{Chain: chain, Name: "Birch"}},
		"same-key.json":   {"a", listing.Listing{Chain: chain, Name: "Cedar"}},
		"same-name.json":  {"c", listing.Listing{Chain: chain, Name: "A\u200bL\u200dD\ufe0fE\u00adR\U000E0067"}},
		"foreign.json":    {"d", listing.Listing{Chain: "sorrel-1", Name: "Damson"}},
	} {
		require.NoError(t, c.Sign(listing.LocalKey{PrivKey: ed25519.GenPrivKeyFromSecret([]byte(c.key))}, 1, time.Now()))
		text, err := json.Marshal(c.Listing)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, file), text, 0o600))
	}
	routes := http.NewServeMux()
	routes.Handle("/", http.FileServer(http.Dir(dir)))
	routes.Handle("/moved.json", http.RedirectHandler("http://alder.example/alder.json", http.StatusFound))
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return dir, server.URL
}

func write(t *testing.T, dir, lines string) string {
	path := filepath.Join(dir, "roster.txt")
	require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
	return path
}

func TestARosterIsAFileAURLOrAFolder(t *testing.T) {
	dir, url := site(t)
	file := write(t, dir, "\ufeff# power  listing\n\n3 good/alder.json # the oldest\r\n  5\t"+url+"/good/birch.json\n")
	for location, powers := range map[string][]int64{file: {3, 5}, url + "/roster.txt": {3, 5}, filepath.Join(dir, "good"): {1000, 1000}} {
		r, err := Read(t.Context(), location, chain)
		require.NoError(t, err)
		listed := r.Validators()
		require.Len(t, listed, 2)
		require.Equal(t, []string{"Alder", "Birch"}, []string{listed[0].Name, listed[1].Name})
		require.Equal(t, powers, []int64{listed[0].Power, listed[1].Power})
		require.Equal(t, []string{peer}, r.Peers())
	}
}

func TestEachValidatorIsGivenAFewPeersThatAreGivenItToo(t *testing.T) {
	var r Roster
	for i := range 60 {
		name := fmt.Sprint("V", i)
		r = append(r, Member{Power: int64(1 + i%7), Listing: &listing.Listing{Name: name, Peer: name}})
	}
	r[3].Peer = ""
	for _, m := range r {
		peers, err := r.PeersFor(strings.ToLower(m.Name))
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(peers), 3)
		require.Less(t, len(peers), 20)
		for _, peer := range peers {
			theirs, err := r.PeersFor(peer)
			require.NoError(t, err)
			require.Equal(t, m.Peer != "", slices.Contains(theirs, m.Name))
		}
	}
	_, err := r.PeersFor("nobody")
	require.ErrorContains(t, err, `no listing has the name "nobody"`)
}

func TestARosterWithABadListingIsRefused(t *testing.T) {
	dir, url := site(t)
	for line, said := range map[string]string{
		"1 good/alder.json":               "the same key as",
		"1 same-key.json":                 "same-key.json: it has the same key as",
		"1 same-name.json":                "same-name.json: it has the same name as",
		"1 foreign.json":                  `foreign.json: it is for the chain "sorrel-1"`,
		"1 absent.json":                   "status 404",
		"1 500 good/birch.json":           "on line 2 of the roster: write the power with no spaces",
		"1 good/birch.json Birch":         "on line 2 of the roster: a line has only a power and a listing",
		`1 "good/alder.json"`:             "the same key as",
		"1 moved.json":                    "only https",
		"1 http://birch.example/b.json":   "only https",
		"1 " + dir + "/good/birch.json":   "status 404", // and not this machine's file
		"1 file:" + dir + "/foreign.json": "is not a URL",
		"0 good/birch.json":               `line 2: "0 good/birch.json" is not a positive power`,
		"99999999999999999999 b.json":     "is too great",
		"good/birch.json":                 `line 2: "good/birch.json" is not a positive power`,
	} {
		write(t, dir, "1 good/alder.json\n"+line)
		_, err := Read(t.Context(), url+"/roster.txt", chain)
		require.ErrorContains(t, err, said, line)
	}
	_, err := Read(t.Context(), t.TempDir(), chain)
	require.ErrorContains(t, err, "names no listing")
}

func TestARosterIsTheSameHoweverItWasSaved(t *testing.T) {
	dir, _ := site(t)
	good := filepath.Join(dir, "good")
	require.NoError(t, os.Rename(filepath.Join(good, "birch.json"), filepath.Join(good, "birch (1).JSON")))
	require.NoError(t, os.WriteFile(filepath.Join(good, "._alder.json"), []byte("\x00\x05\x16\x07"), 0o600))
	folder, err := Read(t.Context(), good, chain)
	require.NoError(t, err)
	require.Len(t, folder, 2)
	require.True(t, folder.IsFolder())
	folder[0].inFolder, folder[1].inFolder = false, false
	for way, saved := range textfiletest.Ways("1000 good/alder.json # é\n1000 good/birch (1).JSON\n") {
		r, err := Read(t.Context(), write(t, dir, saved), chain)
		require.NoError(t, err, way)
		require.Equal(t, folder, r, way)
	}
}
