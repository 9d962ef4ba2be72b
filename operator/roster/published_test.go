package roster

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneBadPublishedListingKeepsOutNoOther(t *testing.T) {
	dir, url := site(t)
	index := write(t, dir, "good/alder.json # a comment\n\nforeign.json\nmissing.json?key=secret\n"+url+"/good/birch.json\n")
	for place, want := range map[string]struct{ names, amiss []string }{
		filepath.Join(dir, "good"): {names: []string{"Alder", "Birch"}},
		url + "/good/birch.json":   {names: []string{"Birch"}},
		index:                      {[]string{"Alder", "Birch"}, []string{`foreign.json: it is for the chain "sorrel-1"`, "no such file"}},
		url + "/roster.txt":        {[]string{"Alder", "Birch"}, []string{"missing.json: its server answers with status 404"}},
		url + "/none.txt":          {amiss: []string{"status 404"}},
	} {
		found, err := Published(t.Context(), place, chain)
		var names []string
		for _, published := range found {
			names = append(names, published.Name)
		}
		require.Equal(t, want.names, names, place)
		require.Equal(t, want.amiss == nil, err == nil, err)
		for _, amiss := range want.amiss {
			require.ErrorContains(t, err, amiss)
		}
	}
}
