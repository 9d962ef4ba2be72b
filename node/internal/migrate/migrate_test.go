package migrate

import (
	"context"
	"errors"
	"os"
	"testing"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

func TestStepsRunUntilAllHaveEndedAndAgainForAnOlderBackup(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	h := &home.Home{Comet: config, Data: datadir.InHome(config, nil), Log: log.NewNopLogger()}
	require.NoError(t, h.Data.Lock())
	defer h.Data.Close()
	var ran string
	var failure error
	steps := []step{
		{datadir.FirstFormat, "done long ago", func(context.Context, *home.Home) error { ran += "0"; return nil }},
		{datadir.CurrentFormat, "first", func(context.Context, *home.Home) error { ran += "1"; return nil }},
		{datadir.CurrentFormat, "second", func(context.Context, *home.Home) error { ran += "2"; return failure }},
	}
	start := func() (string, error) {
		ran = ""
		err := run(t.Context(), h, steps)
		return ran, err
	}
	requireStart := func(want, why string) {
		t.Helper()
		got, err := start()
		require.NoError(t, err)
		require.Equal(t, want, got, why)
	}

	failure = errors.New("killed")
	_, err := start()
	require.ErrorContains(t, err, "second: killed")
	mark, err := os.ReadFile(h.Data.Path("format.json"))
	require.NoError(t, err)
	require.Regexp(t, `^{"format":2,"migrating_from":1,"checksum":"\w+"}\n$`, string(mark), "a binary that knows only the older format must keep out")

	failure = nil
	requireStart("12", "it was interrupted")
	requireStart("", "it is done")

	_, err = h.Data.CometDB(&cmtconfig.DBContext{ID: "state", Config: config})
	require.NoError(t, err)
	requireStart("", "this binary has made that database")

	require.NoError(t, os.Remove(h.Data.Path(datadir.Results, "format.json")))
	requireStart("12", "the databases are from an older backup")
	requireStart("", "those are done too")

	for _, mark := range []string{h.Data.Path("format.json"), h.Data.Path(datadir.Results, "format.json")} {
		require.NoError(t, os.WriteFile(mark, []byte("{\xddfor\x92at\":2}\xf5"), 0o600))
		requireStart("12", "a mark is damaged")
		requireStart("", "it has been written anew")
	}
}
