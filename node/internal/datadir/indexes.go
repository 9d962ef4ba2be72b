package datadir

import (
	"errors"
	"os"
	"path/filepath"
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
