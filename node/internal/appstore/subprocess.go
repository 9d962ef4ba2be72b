package appstore

import (
	"context"
	"errors"
	"fmt"
	"os"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/storeseam"
	"example.org/changeover/node/internal/subprocess"
)

// These are the uses of the application before the node follows the chain. The node must not have its state open during one.
const (
	nameExtensions   subprocess.Task[nothing, Extensions]    = "name the snapshot extensions"
	restoreSnapshot  subprocess.Task[snapshotFiles, nothing] = "restore a snapshot"
	restoreInventory subprocess.Task[payloadFiles, nothing]  = "restore the snapshot extensions"
	findLack         subprocess.Task[nothing, string]        = "check the snapshot extensions"
)

type nothing struct{}

type snapshotFiles struct {
	Snapshot snapshottypes.Snapshot
	Chunks   []string
}

type payloadFiles struct {
	Inventory extension.Inventory
	Folder    extension.Folder
}

// NameExtensions builds the application to find out.
func NameExtensions(ctx context.Context) (Extensions, error) {
	return nameExtensions.Send(ctx, nothing{})
}

// RestoreSnapshot loads a snapshot into the application, from a file for each chunk.
func RestoreSnapshot(ctx context.Context, snapshot snapshottypes.Snapshot, chunks []string) error {
	_, err := restoreSnapshot.Send(ctx, snapshotFiles{snapshot, chunks})
	return err
}

// FindLack says what an extension lacks of what the state names, if anything.
func FindLack(ctx context.Context) (string, error) { return findLack.Send(ctx, nothing{}) }

// RunSubprocess is the whole life of a process that the node has started for one of these.
func RunSubprocess(h *home.Home, newApp servertypes.AppCreator) error {
	return New(h, newApp, func(storeseam.Store) {}).serve()
}

func (s *Store) serve() error {
	done := make(chan error, 1)
	go func() {
		defer s.Data.Close()
		done <- errors.Join(
			nameExtensions.Serve(s.serveNames), restoreSnapshot.Serve(s.serveSnapshot),
			restoreInventory.Serve(s.serveInventory), findLack.Serve(s.serveLack),
		)
	}()
	select {
	case err := <-done:
		return err
	case reason := <-s.Recovery.Restarts():
		return errors.New(reason)
	case err := <-s.Recovery.Quits():
		return err
	}
}

func (s *Store) serveNames(nothing) (Extensions, error) {
	app := cosmos.Create(s.newApp, s.ServerCtx.Logger, dbm.NewMemDB(), s.ServerCtx.Viper)
	return ExtensionsOf(app), app.Close()
}

// serveSnapshot loads a snapshot into the application, which also keeps it to serve to others.
func (s *Store) serveSnapshot(files snapshotFiles) (_ nothing, err error) {
	app, err := s.OpenApp()
	if err != nil {
		return nothing{}, err
	}
	defer func() { err = errors.Join(err, s.CloseChunked(), app.Close()) }()
	manager := app.SnapshotManager()
	if manager == nil {
		return nothing{}, errors.New("the application has no snapshot store")
	}
	if err := s.Data.LabelSnapshot(files.Snapshot.Height); err != nil {
		return nothing{}, err
	}
	if err := manager.Restore(files.Snapshot); err != nil {
		return nothing{}, err
	}
	for index, path := range files.Chunks {
		content, err := os.ReadFile(path)
		if err != nil {
			return nothing{}, err
		}
		if _, err := manager.RestoreChunk(content); err != nil {
			return nothing{}, fmt.Errorf("chunk %d: %w", index, err)
		}
	}
	return nothing{}, CheckExtensions(s.Home, app)
}

func (s *Store) serveInventory(files payloadFiles) (nothing, error) {
	app, err := s.buildAppThenLoad()
	if err != nil {
		return nothing{}, err
	}
	if err = extension.Of(app.SnapshotManager()).Restore(files.Inventory, files.Folder); err == nil {
		err = CheckExtensions(s.Home, app)
	}
	return nothing{}, errors.Join(err, app.Close())
}

func (s *Store) serveLack(nothing) (lack string, _ error) {
	app, err := s.buildAppThenLoad()
	if err != nil {
		return "", err
	}
	if err := CheckExtensions(s.Home, app); err != nil {
		lack = err.Error()
	}
	return lack, app.Close()
}

// buildAppThenLoad builds the application on an empty store, and only then puts the node's state under it, as the SDK's own
// state sync does. One that is built on a state may use its extensions at once: wasmd panics if a pinned contract is missing.
func (s *Store) buildAppThenLoad() (servertypes.Application, error) {
	if s.Settings.Store == home.StockStore {
		db := &struct{ dbm.DB }{dbm.NewMemDB()}
		app, err := s.newAppOn(db)
		if err != nil {
			return nil, err
		}
		state, err := s.Data.AppDB(server.GetAppDBBackend(s.ServerCtx.Viper))
		if err != nil {
			return nil, err
		}
		db.DB = state
		app.CommitMultiStore().SetInterBlockCache(nil) // which has the empty stores
		return app, app.CommitMultiStore().LoadLatestVersion()
	}
	empty := s.Data.Path("empty-store")
	defer os.RemoveAll(empty)
	if err := os.RemoveAll(empty); err != nil {
		return nil, err
	}
	store, err := storeseam.Open(empty, home.Settings{}, nil)
	if err != nil {
		return nil, err
	}
	app, err := s.buildApp(store.Beside(dbm.NewMemDB()))
	if err != nil {
		return nil, err
	}
	return app, storeseam.Linked.Reopen(store, s.Data.Path(datadir.Chunked), s.Settings)
}

// RestoreExtensions closes the store, gives the application the payloads, and has it check them against the state.
func (s *Store) RestoreExtensions(ctx context.Context, inventory extension.Inventory, from extension.Folder) error {
	if err := s.CloseChunked(); err != nil {
		return err
	}
	_, err := restoreInventory.Send(ctx, payloadFiles{inventory, from})
	return err
}
