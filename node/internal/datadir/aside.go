package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	cometdb "github.com/cometbft/cometbft-db"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/syndtr/goleveldb/leveldb/opt"

	"example.org/changeover/internal/chunkdir"
	"example.org/changeover/internal/durable"
)

// ErrShelfTaken means that another folder must be chosen.
var ErrShelfTaken = errors.New("that folder of the history is taken")

// setAside keeps the first copy of an entry: a later one that the node has made is a replacement that was never finished. Any other is kept too.
func (d *Data) setAside(entry string) (err error) {
	switch {
	case d.isForeign(entry):
		return fmt.Errorf("%s was put in place while the node ran: start it again", d.Path(entry))
	case !d.HasSetAside(entry):
		err = move(d.Path(entry), d.Path(setAside, entry))
	case !d.isOwn(entry):
		err = d.keep(d.freeKeptFolder(), errDoubted, entry)
	default:
		if err = removeLast(d.Path(entry), label, func(string) bool { return true }); err == nil {
			err = os.Remove(d.Path(entry))
		}
	}
	return errors.Join(err, d.refill(entry))
}

// makeWay deletes what an earlier repair has left, if that was replaced and the node has gone on since, as it has once its
// blocks are shelved. It would otherwise be the first copy, and the state that the node is on would be deleted in its place.
func (d *Data) makeWay() error {
	if !d.Has(setAside, replaced) {
		return nil
	}
	if d.HasSetAside(Blocks) {
		return durable.Remove(d.Path(setAside, replaced))
	}
	return d.DropSetAside()
}

// move makes the folder that it needs, and outlives a loss of power.
func move(from, to string) error {
	folder := filepath.Dir(to)
	if err := durable.MkdirAll(folder); err != nil {
		return err
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return errors.Join(durable.Sync(folder), durable.Sync(filepath.Dir(from)))
}

// HasSetAside reports whether an entry has been set aside.
func (d *Data) HasSetAside(entry string) bool { return d.Has(setAside, entry) }

// DropSetAside deletes what was set aside, but for the entries named. An index is kept.
func (d *Data) DropSetAside(except ...string) (err error) {
	if err := d.keepIndexes(); err != nil {
		return err
	}
	for _, entry := range append([]string{consensusLog}, chainEntries...) { // version 0.1.0 set that aside too
		if !slices.Contains(except, entry) {
			err = errors.Join(err, os.RemoveAll(d.Path(setAside, entry)))
		}
	}
	if err == nil && len(except) == 0 && d.Has(setAside, replaced) { // last, so that what a kill leaves is still known for what it is
		err = durable.Remove(d.Path(setAside, replaced))
	}
	if err == nil && len(except) == 0 {
		err = d.endReplacing()
	}
	for _, dir := range d.places() {
		_ = os.Remove(filepath.Join(dir, setAside)) // if it is empty
	}
	return err
}

// Shelve moves entries that were set aside, of which [Blocks] must be the first, to a folder of History. It fails with [ErrShelfTaken], and
// moves nothing, if the folder has one of them already.
func (d *Data) Shelve(folder string, entries []string) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry string) bool { return !d.HasSetAside(entry) })
	if slices.ContainsFunc(entries, func(entry string) bool { return d.Has(History, folder, entry) }) {
		return ErrShelfTaken
	}
	for _, entry := range slices.Backward(entries) { // the blocks go last: see makeWay
		if err := move(d.Path(setAside, entry), d.Path(History, folder, entry)); err != nil {
			return err
		}
	}
	return nil
}

// Shelves lists the folders of History.
func (d *Data) Shelves() (folders []string, _ error) {
	for _, dir := range d.places() {
		entries, err := os.ReadDir(filepath.Join(dir, History))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			folders = append(folders, entry.Name())
		}
	}
	slices.Sort(folders)
	return slices.Compact(folders), nil
}

// DropShelf deletes a folder of History.
func (d *Data) DropShelf(folder string) (err error) {
	for _, dir := range d.places() {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, History, folder)))
	}
	return err
}

// ShelfHasState is false only if it is sure that a folder of History has no version of the application's state.
func (d *Data) ShelfHasState(folder string, backend appdb.BackendType) bool {
	if d.Has(History, folder, Chunked) && !chunkdir.IsEmpty(d.Path(History, folder, Chunked)) {
		return true
	}
	if !d.Has(History, folder, Application) {
		return false
	}
	if d.Has(History, folder, Application, condemned) {
		return true
	}
	db, err := appdb.NewDB(applicationDB, backend, filepath.Dir(d.Path(History, folder, Application)))
	if err != nil {
		return true
	}
	defer db.Close()
	committed, err := db.Has([]byte(heightNote))
	return committed || err != nil
}

// OpenShelved opens one of CometBFT's databases where it lies. A damaged LevelDB is opened only to be read: it checks
// each read of a table, so the rest can be served. It would skip a damaged record of a journal, which may have replaced wrong results.
func OpenShelved(path string, backend cometdb.BackendType) (cometdb.DB, error) {
	if _, err := os.Stat(path); err != nil {
		return nil, err
	}
	dir, entry := filepath.Split(path)
	switch name := strings.TrimSuffix(entry, ".db"); {
	case !exists(filepath.Join(path, condemned)):
		return cometdb.NewDB(name, backend, dir)
	case backend == cometdb.GoLevelDBBackend && (entry == Blocks || mendJournals(path) == nil):
		return cometdb.NewGoLevelDBWithOpts(name, dir, &opt.Options{ReadOnly: true})
	}
	return nil, &fs.PathError{Op: "open", Path: path, Err: errDamaged}
}
