package datadir

import (
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
)

// CometBFT closes its stores while its goroutines for peers still read them, and those panic at an error.
func TestAReaderThatOutlivesCometBFTMeetsNoError(t *testing.T) {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	data := New(config.DBDir(), func(err error) { t.Error(err) })
	db, err := data.CometDB(&cmtconfig.DBContext{ID: "blockstore", Config: config})
	require.NoError(t, err)
	key, value := entry(0)
	require.NoError(t, db.Set(key, value))

	require.NoError(t, db.Close())
	got, err := db.Get(key)
	require.NoError(t, err)
	require.Equal(t, value, got)

	data.Close()
	returned := make(chan error, 1)
	go func() {
		_, err := db.Get(key)
		returned <- err
	}()
	select {
	case err := <-returned:
		t.Fatalf("a late read returned, with %v", err)
	case <-time.After(50 * time.Millisecond):
	}
}
