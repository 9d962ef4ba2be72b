package datadir

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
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
	// stampFile has the time of a labelled LevelDB's CURRENT, which is written as the database opens, and by any copy into its folder.
	stampFile = label + "-stamp"
	// kept has numbered folders, which only the operator deletes.
	kept = "kept"
)

var (
	errRestored = errors.New("other databases were put in place of the node's own, and it goes on from those")
	errPartial  = errors.New("only some databases were put in place of the node's own: restore all of them")
	errDoubted  = errors.New("it is in the way, and the node is not sure that it made all of it")
)

// beginReplacing also labels the chunked store, which stays where it is.
func (d *Data) beginReplacing() error {
	if d.Has(replacing) {
		return nil
	}
	name := []byte(rand.Text())
	if d.holdsData(Chunked) {
		if err := durable.WriteFile(d.Path(Chunked, label), name); err != nil {
			return err
		}
	}
	return durable.WriteFile(d.Path(replacing), name)
}

// IsReplacing reports whether the node has set its data aside, and has not been ready since on what it made in its place.
func (d *Data) IsReplacing() bool { return d.Has(replacing) }

func (d *Data) endReplacing() error {
	if !d.Has(replacing) {
		return nil
	}
	return durable.Remove(d.Path(replacing))
}

// labelIfNew comes before a database is opened.
func (d *Data) labelIfNew(entry string) error {
	if !slices.Contains(chainEntries, entry) || d.holdsData(entry) {
		return nil
	}
	return d.writeLabel(entry, label)
}

func (d *Data) writeLabel(entry, file string) error {
	if !d.Has(replacing) {
		return nil
	}
	name, err := os.ReadFile(d.Path(replacing))
	if err := errors.Join(err, durable.MkdirAll(d.Path(entry))); err != nil {
		return err
	}
	return durable.WriteNew(d.Path(entry, file), func(string) []byte { return name })
}

// LabelStore comes before the chunked store is opened or imported into.
func (d *Data) LabelStore() error { return d.labelIfNew(Chunked) }

func (d *Data) isLabelled(entry, file string) bool {
	name, err := os.ReadFile(d.Path(replacing))
	labelled, _ := os.ReadFile(d.Path(entry, file))
	return err == nil && bytes.Equal(labelled, name)
}

// stamp may fail: the database is then kept.
func (d *Data) stamp(entry string) {
	_ = durable.WriteNew(d.Path(entry, stampFile), func(string) []byte { return d.openedAt(entry) })
}

func (d *Data) openedAt(entry string) []byte {
	info, err := os.Stat(d.Path(entry, "CURRENT"))
	if err != nil {
		return nil
	}
	return strconv.AppendInt(nil, info.ModTime().UnixNano(), 10)
}

// LabelSnapshot comes before a snapshot is imported, of which the SDK keeps a copy. The label lies beside the folder of that
// height, which the SDK must be able to prune.
func (d *Data) LabelSnapshot(height uint64) error {
	return d.writeLabel(Snapshots, label+strconv.FormatUint(height, 10))
}

// isOwn is true of a second copy that may be deleted.
func (d *Data) isOwn(entry string) bool {
	if entry == Snapshots {
		files, err := os.ReadDir(d.Path(entry))
		return err == nil && !slices.ContainsFunc(files, func(file os.DirEntry) bool {
			name := file.Name()
			return name != "metadata.db" && name != condemned && !strings.HasPrefix(name, label) && !d.isLabelled(entry, label+name)
		})
	}
	stamped, _ := os.ReadFile(d.Path(entry, stampFile))
	return !d.holdsData(entry) || d.isLabelled(entry, label) && bytes.Equal(stamped, d.openedAt(entry))
}

// holdsData is also true of a folder that cannot be read.
func (d *Data) holdsData(entry string) bool {
	files, err := os.ReadDir(d.Path(entry))
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(files, func(file os.DirEntry) bool { return !strings.HasPrefix(file.Name(), label) })
}

// isBlank is true of a LevelDB that was opened and never written, as earlier versions left one while they waited.
func (d *Data) isBlank(entry string) bool {
	files, err := os.ReadDir(d.Path(entry))
	return err == nil && d.Has(entry, "CURRENT") && !slices.ContainsFunc(files, func(file os.DirEntry) bool {
		info, err := file.Info()
		return slices.Contains([]string{".ldb", ".sst", ".log"}, filepath.Ext(file.Name())) && (err != nil || info.Size() > 0)
	})
}

// isForeign is true of a database that has come since the node condemned its own, and that it did not make.
func (d *Data) isForeign(entry string) bool {
	if !slices.Contains(core, entry) || d.isFixed(entry) || !d.holdsData(entry) {
		return false
	}
	if !d.Has(replacing) {
		return d.HasSetAside(entry) || d.cameSinceMark(entry)
	}
	return !d.isLabelled(entry, label)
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
func (d *Data) heedRestore() (err error) {
	folder := d.freeKeptFolder()
	keep := func(why error, elements ...string) {
		if err == nil && d.Has(elements...) {
			err = d.keep(folder, why, elements...)
		}
	}
	switch {
	case !slices.ContainsFunc(core, d.isForeign):
	case d.IsUnusable() && (!d.holdsData(Blocks) || d.isBlank(Blocks) || !d.holdsData(Results) || !d.isForeign(Blocks) && !d.isForeign(Results)):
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
	if d.IsUnusable() && d.Has(replacing) && !d.isFixed(Chunked) && !d.isOwn(Chunked) { // or else it would be built on
		keep(errPartial, Chunked)
	}
	if !d.IsUnusable() && !d.Has(Results, skipping) { // so the blocks that it was to go back to have gone
		keep(errRestored, spare)
	}
	return err
}

func (d *Data) keep(folder string, why error, elements ...string) error {
	to := d.Path(slices.Concat([]string{kept, folder}, elements)...)
	if err := move(d.Path(elements...), to); err != nil {
		return err
	}
	d.displaced = append(d.displaced, Finding{to, why, RemedyKeep})
	return d.refill(elements[0])
}

// NewlyKept returns what has been kept since it was last asked.
func (d *Data) NewlyKept() (kept []Finding) {
	kept, d.displaced = d.displaced, nil
	return kept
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
