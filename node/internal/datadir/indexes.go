package datadir

import (
	"errors"
	"os"
	"path/filepath"

	"example.org/changeover/internal/durable"
)

// An index outlasts the blocks that it was made from, so it may be the only copy of their transactions. The node never deletes one.
var indexes = []string{"index.db", "tx_index.db"}

var errFormerIndex = errors.New("this former index may be the only copy of the transactions in pruned blocks")

// ReturnIndexes puts back each sound index that was set aside, for a node that goes on from a later state of the same chain.
func (d *Data) ReturnIndexes() (err error) {
	for _, entry := range indexes {
		if d.HasSetAside(entry) && !d.Has(setAside, entry, condemned) && !d.holdsData(entry) {
			err = errors.Join(err, replace(d.Path(entry), d.Path(setAside, entry)))
		}
	}
	return err
}

// keepIndexes is for those that were not put back.
func (d *Data) keepIndexes() (err error) {
	folder := d.freeKeptFolder()
	for _, entry := range indexes {
		if d.HasSetAside(entry) {
			err = errors.Join(err, d.keep(folder, errFormerIndex, setAside, entry))
		}
	}
	return err
}

// keepIndexWithin is for a damaged one whose folder cannot be renamed.
func (d *Data) keepIndexWithin(entry string) error {
	folder, err := os.MkdirTemp(d.Path(entry), kept+"-")
	if err != nil {
		return err
	}
	d.displaced = append(d.displaced, Finding{folder, errFormerIndex, RemedyKeep})
	files, err := os.ReadDir(d.Path(entry))
	for _, file := range files {
		if levelDBFile.MatchString(file.Name()) {
			err = errors.Join(err, move(d.Path(entry, file.Name()), filepath.Join(folder, file.Name())))
		}
	}
	return err
}

var errUncheckedIndex = errors.New("another binary has run in this home, and left nothing to check this index by. " +
	"If it rolled no block back, you may stop the node, and put this folder in the place of index.db")

// The marks in an index's folder.
const (
	// onceKept shows that an index is where it is by the operator's choice.
	onceKept = "once-kept"
	// indexChecked is in CometBFT's index and in [Results], once a start has seen them together.
	indexChecked = "index-checked"
)

// KeepUncheckedIndex takes the node's own index out of use, unless the operator has put it back after that.
func (d *Data) KeepUncheckedIndex() error {
	const name, entry = "index", "index.db"
	if d.Has(entry, onceKept) {
		return durable.Remove(d.Path(entry, onceKept))
	}
	for _, db := range d.databases() {
		if db.name == name {
			_ = db.close() // as in closeDatabases
		}
	}
	if d.isFixed(entry) {
		return d.drop(entry)
	}
	folder := d.freeKeptFolder()
	if err := d.keep(folder, errUncheckedIndex, entry); err != nil {
		return err
	}
	return durable.WriteFile(d.Path(kept, folder, entry, onceKept), nil)
}

// CheckKVIndex calls rebuild if CometBFT's index has come from elsewhere than the results beside it, as from an older backup.
func (d *Data) CheckKVIndex(rebuild func() error) error {
	const entry = "tx_index.db"
	if d.holdsData(entry) && !d.Has(entry, indexChecked) && d.Has(Results, indexChecked) {
		if err := rebuild(); err != nil {
			return err
		}
	}
	for _, marked := range []string{entry, Results} {
		if d.holdsData(marked) && !d.Has(marked, indexChecked) {
			if err := durable.WriteFile(d.Path(marked, indexChecked), nil); err != nil {
				return err
			}
		}
	}
	return nil
}
