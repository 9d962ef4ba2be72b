package disk

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"example.org/changeover/internal/durable"
)

// Between two starts an operator may put other databases in place, and the node's marks do not speak of those. So a node that has set its
// own aside makes up a name, and labels with it each that it makes in their place. It deletes no second copy that lacks the label.
const (
	replacing = "replacing" // has that name, for as long as anything is set aside
	label     = "made-for"
	// kept has numbered folders, which only the operator deletes.
	kept = "kept"
)

var (
	errRestored = errors.New("other databases were put in place of the node's own, and it goes on from those")
	errPartial  = errors.New("only some databases were put in place of the node's own: restore all of them")
)

func (d *Data) beginReplacing() error {
	if d.Has(replacing) {
		return nil
	}
	return durable.WriteFile(d.Path(replacing), []byte(rand.Text()))
}

func (d *Data) endReplacing() error {
	if !d.Has(replacing) {
		return nil
	}
	return durable.Remove(d.Path(replacing))
}

// labelIfNew comes before a database is opened.
func (d *Data) labelIfNew(entry string) error {
	if !slices.Contains(core, entry) || !d.Has(replacing) || d.holdsData(entry) {
		return nil
	}
	name, err := os.ReadFile(d.Path(replacing))
	if err := errors.Join(err, durable.MkdirAll(d.Path(entry))); err != nil {
		return err
	}
	return durable.WriteNew(d.Path(entry, label), func(string) []byte { return name })
}

func (d *Data) holdsData(entry string) bool {
	files, _ := os.ReadDir(d.Path(entry))
	return slices.ContainsFunc(files, func(file os.DirEntry) bool { return !strings.HasPrefix(file.Name(), label) })
}

// isForeign is true of a database that has come since the node set its own aside, and that it did not make.
func (d *Data) isForeign(entry string) bool {
	if !slices.Contains(core, entry) || d.isFixed(entry) || !d.holdsData(entry) {
		return false
	}
	name, err := os.ReadFile(d.Path(replacing))
	if err != nil {
		return d.HasSetAside(entry)
	}
	labelled, _ := os.ReadFile(d.Path(entry, label))
	return !bytes.Equal(labelled, name)
}

// removeLast empties a folder of the entries chosen, and then of the one file that says why, so that what a crash leaves is still known for what it is.
func removeLast(dir, last string, chosen func(name string) bool) error {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if name := file.Name(); name != last && chosen(name) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
	}
	if err := errors.Join(err, durable.Sync(dir)); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(dir, last))
}

// heedRestore makes way for databases that an operator has put in place. It deletes nothing: what was set aside may be newer than they are.
func (d *Data) heedRestore() (findings []Finding, err error) {
	folder := d.freeKeptFolder()
	keep := func(why error, elements ...string) {
		if err != nil || !d.Has(elements...) {
			return
		}
		to := d.Path(slices.Concat([]string{kept, folder}, elements)...)
		if err = errors.Join(move(d.Path(elements...), to), d.refill(elements[0])); err == nil {
			findings = append(findings, Finding{to, why, RemedyKeep})
		}
	}
	switch {
	case !slices.ContainsFunc(core, d.isForeign):
	case d.IsUnusable() && (!d.holdsData(Blocks) || !d.holdsData(Results) || !d.isForeign(Blocks) && !d.isForeign(Results)):
		for _, entry := range slices.Backward(d.cleared()) {
			if d.isForeign(entry) || !slices.Contains(core, entry) {
				keep(errPartial, entry)
			}
		}
	default:
		if d.IsUnusable() && d.Has(Application, label) && !d.isForeign(Application) && !d.isFixed(Application) { // it may be half imported
			keep(errRestored, Application)
		}
		if err == nil {
			err = errors.Join(d.ClearStoreOfSuspicion(), d.MarkUsable())
		}
		for _, entry := range chainEntries {
			keep(errRestored, setAside, entry)
		}
		if err == nil {
			err = d.DropSetAside() // of which only the marks are left
		}
	}
	if !d.IsUnusable() && !d.Has(Results, skipping) { // so the blocks that it was to go back to have gone
		keep(errRestored, spare)
	}
	return findings, err
}

func (d *Data) freeKeptFolder() string {
	for number := 1; ; number++ {
		name := strconv.Itoa(number)
		if !slices.ContainsFunc(d.places(), func(dir string) bool {
			_, err := os.Stat(filepath.Join(dir, kept, name))
			return err == nil
		}) {
			return name
		}
	}
}
