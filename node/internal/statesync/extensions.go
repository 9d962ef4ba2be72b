package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cometbft/cometbft/light"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/durable"
	"example.org/changeover/internal/standard/wasmfiles"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/application"
	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/statesync/join"
)

// nameExtensions builds the application in a subprocess, unless that is known already.
func (s *Syncer) nameExtensions(ctx context.Context) (appstore.Extensions, error) {
	if s.extensions == nil {
		named, err := appstore.NameExtensions(ctx)
		if err != nil {
			return named, err
		}
		s.extensions = &named
	}
	return *s.extensions, nil
}

// trustForState returns the root of trust, or why no state from a peer could be verified.
func (s *Syncer) trustForState(ctx context.Context) (light.TrustOptions, error) {
	trust, err := s.Anchor.RootOfTrust()
	if err != nil {
		return trust, err
	}
	extensions, err := s.nameExtensions(ctx)
	return trust, cmp.Or(err, extensions.CheckFetchable(s.Home))
}

// openWholeApp returns the application only if it has all that its state names. A node that lacks any of it fetches the state again.
func (s *Syncer) openWholeApp(ctx context.Context, height int64) (servertypes.Application, error) {
	if s.Data.Has(datadir.Building) { // so the last process ended there, perhaps for want of a file
		if err := s.store.CloseChunked(); err != nil {
			return nil, err
		}
		if lack, err := appstore.FindLack(ctx); lack != "" {
			return nil, s.healExtensions(ctx, errors.New(lack))
		} else if err != nil && ctx.Err() == nil { // any other failure is about to show itself, perhaps by an exit
			s.store.MendAnyHole(err)
			s.onUnloadable(ctx, height, err)
		}
	}
	app, err := s.openAppOrRestart()
	if err != nil {
		return app, err
	}
	if s.extensions = new(appstore.ExtensionsOf(app)); s.arrival.extensionsChecked {
		return app, nil
	}
	if lack := appstore.CheckExtensions(s.Home, app); lack != nil {
		return nil, errors.Join(s.healExtensions(ctx, lack), s.store.CloseChunked(), app.Close())
	}
	return app, nil
}

// openAppOrRestart leaves a mark for the next process if the application panics or exits as it is built. Only a second panic ends the node.
func (s *Syncer) openAppOrRestart() (servertypes.Application, error) {
	if !s.Data.Has(datadir.Building) {
		if err := os.WriteFile(s.Data.Path(datadir.Building), nil, 0o600); err != nil {
			return nil, err
		}
		defer func() {
			if cause := recover(); cause != nil {
				s.Recovery.Restart(fmt.Sprint("the application cannot be built: ", cause))
				select {}
			}
		}()
	}
	app, err := s.store.OpenApp()
	return app, errors.Join(err, os.Remove(s.Data.Path(datadir.Building)))
}

// healExtensions gives up the node's data only once an RPC server answers, and so has passed the same
// check. Otherwise a fault in an extension's own code would have every node of a chain give up its data at once.
func (s *Syncer) healExtensions(ctx context.Context, lack error) error {
	trust, err := s.trustForState(ctx)
	if err != nil {
		return fmt.Errorf("%w: copy its files from another node, since this one cannot fetch them: %w", lack, err)
	}
	s.Log.Error("The node's data is damaged", "where", "outside the multistore", "why", lack, "remedy", datadir.RemedyRefetch)
	for pause := time.Duration(0); wait.Sleep(ctx, pause); pause = rpcTimeout {
		err := join.CheckServers(ctx, s.Genesis.ChainID, trust.Height, s.Comet.StateSync.RPCServers)
		if err == nil {
			s.Recovery.Refetch("a snapshot extension lacks what the state names")
			<-ctx.Done()
		} else {
			s.Log.Error("Waiting for one of the rpc_servers to show that the chain has sound nodes", "err", err)
		}
	}
	return ctx.Err()
}

// SyncFile is replaced by the test that loses power.
var SyncFile = durable.Sync

// GuardFiles makes durable the files that the node has just fetched, or that a killed process left. Each commit then does so for its own.
func (s *Syncer) GuardFiles(app *application.Observed) error {
	app.Code = wasmfiles.NewCopier(s.Comet.RootDir)
	if len(extension.Of(app.Snapshots)) == 0 {
		return nil
	}
	app.ExtensionFiles = extension.FilesIn(s.Comet.RootDir, s.Settings.ExtensionFolders, SyncFile)
	found, err := app.ExtensionFiles.Sync()
	if err != nil {
		return fmt.Errorf("sync the extension-folders of app.toml: %w", err)
	}
	if found == 0 && len(s.Settings.ExtensionFolders) > 0 {
		s.Log.Error("The application has snapshot extensions, and none of the extension-folders of app.toml exists. "+
			"Name the folders of their files, or a loss of power may take them. If they have no files, give an empty list.",
			"extension-folders", s.Settings.ExtensionFolders)
	}
	return nil
}

// watchExtensions looks for files that are lost while the node runs. It leaves the verdict to the next start.
func (k *Keeper) watchExtensions(ctx context.Context) {
	extensions, pause := extension.Of(k.App.Snapshots), k.Settings.ScrubInterval
	if !appstore.CanCheckExtensions(k.Home, k.Tip.Last().Height) {
		pause = time.Second // to make up for the check at the start
	}
	for len(extensions) > 0 && k.Settings.CheckExtensions && wait.Sleep(ctx, pause) {
		height := k.Tip.Last().Height
		if !appstore.CanCheckExtensions(k.Home, height) {
			continue
		}
		pause = k.Settings.ScrubInterval
		if lack := extensions.Check(height); lack != nil {
			if _, pruned := k.App.Store.CacheMultiStoreWithVersion(height); pruned == nil {
				k.Recovery.Restart(lack.Error())
			}
		}
	}
}

// watchCompiledCode does what each commit does, while there are none.
func (k *Keeper) watchCompiledCode(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		if time.Since(k.Tip.Last().Committed) < time.Second {
			continue
		}
		if err := k.App.Code.Recheck(); err != nil {
			k.Log.Error("Cannot discard a compiled contract that is damaged", "err", err)
		}
	}
}

// supplyExtensions serves them in the swarm.
func (k *Keeper) supplyExtensions(ctx context.Context) {
	extensions := extension.Of(k.App.Snapshots)
	if len(extensions) == 0 || k.swarmPort == 0 {
		return
	}
	height := func() int64 { return k.swarm.InventoryHeight(k.Tip.Last().Height) }
	supplier := extension.NewSupplier(extensions, extension.Folder(k.Data.Path(datadir.Outgoing)), height, k.Log)
	k.swarm.OfferExtensions(supplier, k.Key.PrivKey)
	supplier.Run(ctx)
}
