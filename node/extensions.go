package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/statesync/join"
	"example.org/changeover/node/internal/statesync/swarm"
)

// openWholeApp returns the application only if it has all that its state names. A node that lacks any of it fetches the state again.
func (n *node) openWholeApp(ctx context.Context) (servertypes.Application, error) {
	if n.Data.Has(datadir.Building) { // so the last process ended there, perhaps for want of a file
		if err := n.closeChunked(); err != nil {
			return nil, err
		}
		if lack, err := findLack.Send(ctx, nothing{}); lack != "" {
			return nil, n.healExtensions(ctx, errors.New(lack))
		} else if err != nil && ctx.Err() == nil { // any other failure is about to show itself, perhaps by an exit
			n.mendAnyHole(err)
		}
	}
	app, err := n.openAppOrRestart()
	if err != nil || n.arrival.extensionsChecked {
		return app, err
	}
	if lack := checkExtensions(n.Home, app); lack != nil {
		return nil, errors.Join(n.healExtensions(ctx, lack), n.closeChunked(), app.Close())
	}
	return app, nil
}

// openAppOrRestart leaves a mark for the next process if the application panics or exits as it is built. Only a second panic ends the node.
func (n *node) openAppOrRestart() (servertypes.Application, error) {
	if !n.Data.Has(datadir.Building) {
		if err := os.WriteFile(n.Data.Path(datadir.Building), nil, 0o600); err != nil {
			return nil, err
		}
		defer func() {
			if cause := recover(); cause != nil {
				n.Recovery.Restart(fmt.Sprint("the application cannot be built: ", cause))
				select {}
			}
		}()
	}
	app, err := n.openApp()
	return app, errors.Join(err, os.Remove(n.Data.Path(datadir.Building)))
}

// healExtensions gives up the node's data only once an RPC server answers, and so has passed the same
// check. Otherwise a fault in an extension's own code would have every node of a chain give up its data at once.
func (n *node) healExtensions(ctx context.Context, lack error) error {
	n.Log.Error("The node's data is damaged", "where", "outside the multistore", "why", lack, "remedy", datadir.RemedyRefetch)
	trust, err := n.Anchor.RootOfTrust()
	if err != nil {
		return fmt.Errorf("%w: copy its files from another node, since this one cannot fetch them: %w", lack, err)
	}
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = rpcTimeout {
		err := join.CheckServers(ctx, n.Genesis.ChainID, trust.Height, n.Comet.StateSync.RPCServers)
		if err == nil {
			n.Recovery.Refetch("a snapshot extension lacks what the state names")
			<-ctx.Done()
		} else {
			n.Log.Error("Waiting for one of the rpc_servers to show that the chain has sound nodes", "err", err)
		}
	}
	return ctx.Err()
}

// checkExtensions fails if an extension cannot find what the application's latest state names.
func checkExtensions(h *home.Home, app servertypes.Application) error {
	height := app.CommitMultiStore().LastCommitID().Version
	if !canCheckExtensions(h, height) {
		return nil
	}
	return extension.Of(app.SnapshotManager()).Check(height)
}

// canCheckExtensions is false just before an upgrade, since a new binary's extensions may read only the state that it has migrated.
func canCheckExtensions(h *home.Home, height int64) bool {
	return h.Settings.CheckExtensions && height > 0 && haltedForUpgrade(h) != height+1
}

func (n *node) restoreExtensions(ctx context.Context, inventory extension.Inventory, from extension.Folder) error {
	if err := n.closeChunked(); err != nil {
		return err
	}
	_, err := restoreInventory.Send(ctx, payloadFiles{inventory, from})
	return err
}

// syncFile is replaced by the test that loses power.
var syncFile = durable.Sync

// syncExtensions makes durable the files that the node has just fetched, or that a killed process left. Each commit then does so for its own.
func (f *follower) syncExtensions() error {
	if len(extension.Of(f.app.Snapshots)) == 0 {
		return nil
	}
	f.app.ExtensionFiles = extension.FilesIn(f.Comet.RootDir, f.Settings.ExtensionFolders, syncFile)
	found, err := f.app.ExtensionFiles.Sync()
	if err != nil {
		return fmt.Errorf("sync the extension-folders of app.toml: %w", err)
	}
	if found == 0 && len(f.Settings.ExtensionFolders) > 0 {
		f.Log.Error("The application has snapshot extensions, and none of the extension-folders of app.toml exists. "+
			"Name the folders of their files, or a loss of power may take them. If they have no files, give an empty list.",
			"extension-folders", f.Settings.ExtensionFolders)
	}
	return nil
}

// watchExtensions looks for files that are lost while the node runs. It leaves the verdict to the next start.
func (f *follower) watchExtensions(ctx context.Context) {
	extensions, pause := extension.Of(f.app.Snapshots), f.Settings.ScrubInterval
	if !canCheckExtensions(f.Home, f.tip.Last().Height) {
		pause = time.Second // to make up for the check at the start
	}
	for len(extensions) > 0 && f.Settings.CheckExtensions && wait.Sleep(ctx, pause) {
		height := f.tip.Last().Height
		if !canCheckExtensions(f.Home, height) {
			continue
		}
		pause = f.Settings.ScrubInterval
		if lack := extensions.Check(height); lack != nil {
			if _, pruned := f.app.Store.CacheMultiStoreWithVersion(height); pruned == nil {
				f.Recovery.Restart(lack.Error())
			}
		}
	}
}

// supplyExtensions serves them in the swarm.
func (f *follower) supplyExtensions(ctx context.Context) {
	extensions := extension.Of(f.app.Snapshots)
	if len(extensions) == 0 || f.swarmPort == 0 {
		return
	}
	height := func() int64 { return swarm.InventoryHeight(f.tip.Last().Height) }
	supplier := extension.NewSupplier(extensions, extension.Folder(f.Data.Path(datadir.Outgoing)), height, f.Log)
	f.swarm.OfferExtensions(supplier, f.Key.PrivKey)
	supplier.Run(ctx)
}
