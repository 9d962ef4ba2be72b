// Package appstore opens the application on the store that app.toml names: in the node, in its subprocesses, and in commands.
package appstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"cosmossdk.io/store/rootmulti"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/client/flags"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/cast"
	"github.com/spf13/viper"

	"example.org/changeover/internal/chunkdir"
	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/internal/standard/wasmfiles"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/storeseam"
)

// Store opens and closes a node's state. It is not safe for concurrent use.
type Store struct {
	*home.Home
	newApp  servertypes.AppCreator
	chunked storeseam.Store // nil unless it is open
	offer   func(storeseam.Store)
}

// New takes what to tell of the chunked store as that is opened. It is told nil before that is closed.
func New(h *home.Home, newApp servertypes.AppCreator, offer func(storeseam.Store)) *Store {
	return &Store{Home: h, newApp: newApp, offer: offer}
}

// DropUnfinishedCommit lets stock IAVL execute a block again, after a commit, a rollback or a restore that was cut short. The chunked store commits all of a block or none.
func (s *Store) DropUnfinishedCommit(executed, stored int64) error {
	if s.Settings.Store != home.StockStore {
		return nil
	}
	db, err := s.Data.AppDB(server.GetAppDBBackend(s.ServerCtx.Viper))
	if err != nil {
		return err
	}
	rolledBack, err := datadir.FinishRollback(db, executed)
	switch {
	case errors.As(err, new(datadir.Damage)):
		s.Recovery.OnDamage(err)
	case err != nil:
		return fmt.Errorf("look for an unfinished rollback: %w", err)
	case rolledBack:
		s.Log.Info("Finished a rollback that was interrupted", "height", executed)
	}
	drop := datadir.DropUncommittedStores
	if rolledBack || stored > rootmulti.GetLatestVersion(db) { // a block is stored before it is executed
		drop = datadir.DropUnfinishedStores
	}
	unfinished, err := drop(db)
	if err != nil {
		return fmt.Errorf("look for an unfinished commit: %w", err)
	}
	if len(unfinished) > 0 {
		s.Log.Info("Dropped what an unfinished commit or restore had written", "stores", unfinished)
	}
	return db.Close() // a subprocess may need it
}

// MendAnyHole is for a start that has failed. It returns unless stock IAVL lacks a part of the state, though every checksum holds.
func (s *Store) MendAnyHole(failure any) {
	if s.Settings.Store != home.StockStore {
		return
	}
	db, err := s.Data.AppDB(server.GetAppDBBackend(s.ServerCtx.Viper))
	if err == nil {
		s.Log.Info("The start has failed, so the node checks that its state is whole", "why", failure)
		err = datadir.FindHole(db, fmt.Sprint(failure))
	}
	if damage := (datadir.Damage{}); errors.As(err, &damage) {
		s.Data.Report(damage)
	}
}

// OpenApp opens the application on the store that app.toml names.
func (s *Store) OpenApp() (servertypes.Application, error) {
	db, err := s.Data.AppDB(server.GetAppDBBackend(s.ServerCtx.Viper))
	if err != nil {
		return nil, err
	}
	db, err = Choose(db, s.Settings, s.Data.Path(datadir.Chunked), s.OpenChunked)
	if errors.Is(err, chunkdir.ErrDamaged) || errors.Is(err, chunkdir.ErrImporting) {
		s.Recovery.OnDamage(err)
	} else if err != nil {
		return nil, err
	}
	return s.buildApp(db)
}

func (s *Store) buildApp(db dbm.DB) (servertypes.Application, error) {
	app, err := s.newAppOn(db)
	if err != nil {
		return nil, err
	}
	if _, chunked := app.CommitMultiStore().(storeseam.Store); s.Settings.Store == home.ChunkedStore && !chunked {
		return nil, errors.Join(errors.New("node.Options.ChunkedStore is set, but the application does not pass store.Option to baseapp"), app.Close())
	}
	return app, nil
}

// newAppOn first mends the files of any wasmvm, which the last process or subprocess may have been writing when it ended.
func (s *Store) newAppOn(db dbm.DB) (servertypes.Application, error) {
	if err := wasmfiles.Mend(s.Comet.RootDir); err != nil {
		return nil, fmt.Errorf("repair wasmvm's files: %w", err)
	}
	return cosmos.Create(s.newApp, packetsAtDebug{s.ServerCtx.Logger}, db, s.ServerCtx.Viper), nil
}

// OpenChunked opens the chunked store, unless it is open, and offers it to peers.
func (s *Store) OpenChunked() (_ storeseam.Store, err error) {
	if s.chunked == nil {
		if err := s.Data.LabelStore(); err != nil {
			return nil, err
		}
		onDamage := func(err error) {
			if damage := (datadir.Damage{Entry: datadir.Chunked, Err: err}); !s.Data.FailsOnlyAQuery(damage) { // the store passes on every error
				s.Data.ActOn(damage)
			}
		}
		if s.chunked, err = storeseam.Open(s.Data.Path(datadir.Chunked), s.Settings, onDamage); err != nil {
			return nil, err
		}
		s.offer(s.chunked)
	}
	return s.chunked, nil
}

// CloseChunked closes the chunked store, if it is open.
func (s *Store) CloseChunked() error {
	chunked := s.chunked
	if chunked == nil {
		return nil
	}
	s.offer(nil)
	s.chunked = nil
	return chunked.Close()
}

// Choose returns db, with the chunked store beside it if that is configured. It refuses to
// start on an empty store while the state is in the other, which would look like a lost disk.
func Choose(db dbm.DB, config home.Settings, dir string, open func() (storeseam.Store, error)) (dbm.DB, error) {
	hasStock := rootmulti.GetLatestVersion(db) > 0
	if config.Store == home.StockStore {
		if _, err := os.Stat(dir); err == nil && !hasStock {
			return nil, fmt.Errorf("the state is in %s: set store = %q in app.toml, or remove that folder", dir, home.ChunkedStore)
		}
		return db, nil
	}
	chunked, err := open()
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	if hasStock && chunked.LatestVersion() == 0 {
		return nil, errors.Join(fmt.Errorf("the state is in stock IAVL: run convert-store, or set store = %q in app.toml", home.StockStore), chunked.Close())
	}
	return chunked.Beside(db), nil
}

// WithStore makes newApp use the store that app.toml names.
func WithStore(newApp servertypes.AppCreator) servertypes.AppCreator {
	return cosmos.CreateOn(newApp, func(db dbm.DB, options servertypes.AppOptions) dbm.DB {
		db, err := storeForCommand(datadir.Strict(db), options)
		if err != nil {
			panic(err) // an AppCreator cannot return it
		}
		return db
	})
}

// ExportWithStore is [WithStore] for the export command.
func ExportWithStore(export servertypes.AppExporter) servertypes.AppExporter {
	return cosmos.AroundExport(export, func(db dbm.DB, options servertypes.AppOptions, export cosmos.Export) (servertypes.ExportedApp, error) {
		db, err := storeForCommand(db, options)
		if err != nil {
			return servertypes.ExportedApp{}, err
		}
		defer db.Close()
		return export(db)
	})
}

func storeForCommand(db dbm.DB, options servertypes.AppOptions) (dbm.DB, error) {
	settings, ok := options.(*viper.Viper)
	if !ok {
		return nil, fmt.Errorf("cannot read app.toml from a %T", options)
	}
	config, err := home.ReadSettings(settings)
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(cast.ToString(options.Get(flags.FlagHome)), "data", datadir.Chunked)
	return Choose(db, config, dir, func() (storeseam.Store, error) { return storeseam.Open(dir, config, nil) })
}

// CheckWiring refuses an application with which the node would run, and never be ready.
func CheckWiring(app any) error {
	if _, found := wired.Of(app); !found {
		return errors.New("the application lacks x/changeover: where it is built, call wiring.Install, and then Load in place of LoadLatestVersion")
	}
	return nil
}
