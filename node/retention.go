package node

import (
	"context"
	"strings"
	"time"

	pruningtypes "cosmossdk.io/store/pruning/types"
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cast"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/home"
)

// retention reads app.toml.
func retention(h *home.Home) history.Retention {
	keep := history.Retention{Blocks: history.Window(h.SDK.MinRetainBlocks), Versions: 1}
	switch strings.ToLower(h.SDK.Pruning) {
	case pruningtypes.PruningOptionNothing:
		keep.Versions = history.All
	case pruningtypes.PruningOptionDefault:
		keep.Versions, keep.ByDefault = history.Window(pruningtypes.NewPruningOptions(pruningtypes.PruningDefault).KeepRecent), true
	case pruningtypes.PruningOptionCustom:
		keep.Versions = history.Window(max(1, cast.ToInt64(h.SDK.PruningKeepRecent)))
	}
	return keep
}

func (f *follower) openShelf() (err error) {
	height := max(f.tip.Last().Height, f.reached)
	f.shelf, err = history.Open(f.Data, dbm.BackendType(f.Comet.DBBackend), server.GetAppDBBackend(f.ServerCtx.Viper),
		retention(f.Home), height, f.CometLog.With("module", "history"))
	if err == nil {
		f.shelf.Header = f.header
	}
	return err
}

func (f *follower) heldBlocks() history.Span {
	return history.Span{Base: f.cmt.BlockStore().Base(), Height: f.cmt.BlockStore().Height()}
}

// dropFormerData deletes what was set aside once it has been replaced, and what was shelved once it is too old to keep.
func (f *follower) dropFormerData(ctx context.Context) {
	for f.stage() != nodestatus.Ready {
		if !wait.Sleep(ctx, time.Second) {
			return
		}
	}
	if err := f.Data.DropSetAside(); err != nil {
		f.Log.Error("Cannot delete the data that was set aside", "err", err)
	}
	for ok := true; ok; ok = wait.Sleep(ctx, 10*time.Second) {
		f.shelf.Prune(f.heldBlocks(), f.Genesis.InitialHeight, f.hasState)
	}
}

func (f *follower) hasState(height int64) bool {
	_, err := f.app.Store.CacheMultiStoreWithVersion(height)
	return err == nil
}
