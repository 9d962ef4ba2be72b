package datadir

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
)

// A disk that is not mounted looks like data that is lost. A node that repaired that would give up the sound rest, and have
// databases from different moments once the disk is back. So nothing opens a database, which would make it, until these checks pass.
const (
	mountsFile = "mounts.json" // where the databases were at the last start
	wasReset   = "was-reset"   // in db_dir, or in a database's folder
)

// essential are the databases that a node cannot go on without.
var essential = append([]string{Chunked}, core...)

// place names an entry in [mountsFile], which says nothing of a link that has been changed since.
func (d *Data) place(entry string) string {
	if target := d.target(entry); target != "" {
		return entry + " at " + target
	}
	return entry
}

// mountOf returns the mount point that an entry is, or the nearest that its link leads into. It is empty if there is none.
func (d *Data) mountOf(entry string) string {
	path, linked := d.Path(entry), d.target(entry) != ""
	for ; !isMountPoint(path); path = filepath.Dir(path) {
		if !linked || path == filepath.Dir(path) {
			return ""
		}
	}
	return path
}

type mountsNote struct {
	Mounts map[string]string `json:"mounts"`
	// Unmade are the places where the node is making a database, and a kill may leave an empty folder. There are none once a start has finished.
	Unmade []string `json:"unmade,omitempty"`
}

// readMounts is empty if the file cannot be read.
func (d *Data) readMounts() mountsNote {
	note, _ := checkedjson.ReadFile[mountsNote](d.Path(mountsFile))
	return note
}

func (d *Data) writeMounts(note mountsNote) error {
	if old := d.readMounts(); maps.Equal(note.Mounts, old.Mounts) && slices.Equal(note.Unmade, old.Unmade) {
		return nil
	}
	return checkedjson.WriteFile(d.Path(mountsFile), note)
}

// NoteDisks comes after [Data.CheckLayout], and before a start opens any database.
func (d *Data) NoteDisks() error {
	if note := filepath.Join(d.cometDir, wasReset); exists(note) && d.isFilled(Blocks) {
		if err := durable.Remove(note); err != nil {
			return err
		}
	}
	note := mountsNote{Mounts: map[string]string{}}
	for _, entry := range essential {
		note.Mounts[d.place(entry)] = d.mountOf(entry)
		if !d.isFilled(entry) {
			note.Unmade = append(note.Unmade, d.place(entry))
		}
	}
	if err := d.writeMounts(note); err != nil {
		return err
	}
	for _, entry := range essential {
		if d.Has(entry, wasReset) {
			if err := durable.Remove(d.Path(entry, wasReset)); err != nil {
				return err
			}
		}
	}
	return nil
}

// noteUnmade comes before the node gives a link an empty folder.
func (d *Data) noteUnmade(entry string) error {
	note := d.readMounts()
	if slices.Contains(essential, entry) && !slices.Contains(note.Unmade, d.place(entry)) {
		note.Unmade = append(note.Unmade, d.place(entry))
	}
	return d.writeMounts(note)
}

// NoteStarted comes once a start has made every database. An empty folder in the place of one is not the node's own doing from then on.
func (d *Data) NoteStarted() error { return d.writeMounts(mountsNote{Mounts: d.readMounts().Mounts}) }

// CheckMounts refuses a database that is an empty folder, or a link that leads nowhere, for want of its disk.
func (d *Data) CheckMounts() error {
	note := d.readMounts()
	for _, entry := range essential {
		if err := d.checkLink(entry); err != nil {
			return err
		}
		if !d.isVacant(entry) || isMountPoint(d.Path(entry)) || d.Has(entry, wasReset) {
			continue
		}
		mountHasGone := len(d.mountOf(entry)) < len(note.Mounts[d.place(entry)])
		if mountHasGone || d.isMissed(entry) && !slices.Contains(note.Unmade, d.place(entry)) {
			return fmt.Errorf("%s has no database in it: mount its disk. If the database is lost for good, or you have emptied it on purpose, make a file named %s in that folder",
				d.Path(entry), wasReset)
		}
	}
	return nil
}

// isMissed is true of a vacant folder if the other databases need this one, and no repair is under way.
func (d *Data) isMissed(entry string) bool {
	if !d.hasRun() || d.IsUnusable() || d.HasSpare() {
		return false
	}
	hasState := d.isFilled(Application) || d.isFilled(Chunked)
	if entry == Blocks || entry == Results {
		return hasState || d.isFilled(Blocks) || d.isFilled(Results)
	}
	return !hasState && d.isFilled(Blocks)
}

// isVacant is true of a folder that has no file of a database.
func (d *Data) isVacant(entry string) bool {
	files, err := os.ReadDir(d.Path(entry))
	return err == nil && !slices.ContainsFunc(files, func(file os.DirEntry) bool {
		return levelDBFile.MatchString(file.Name()) || entry == Chunked && file.Name() == "chunks"
	})
}

func (d *Data) isFilled(entry string) bool {
	return d.Has(entry) && !d.isVacant(entry) && !d.isBlank(entry)
}

func (d *Data) hasRun() bool {
	return d.Has(formatFile) || exists(d.logFile) // an unmodified node leaves only the second
}

// CheckDBDir refuses a db_dir that has lost its databases, while the node has a state.
func (d *Data) CheckDBDir() error {
	if len(d.Dirs()) == 1 || d.HasDBDir() || !d.hasRun() || d.IsUnusable() || !d.holdsData(Application) && !d.holdsData(Chunked) {
		return nil
	}
	return fmt.Errorf("db_dir is %s, which has none of the node's databases: mount its disk. To have the node begin again, move away %s and %s in %s; "+
		"or, if you have emptied db_dir on purpose, make a file named %s in it", d.cometDir, Application, Chunked, d.dir, wasReset)
}

// HasDBDir reports whether db_dir is another folder, and shows that its disk is there.
func (d *Data) HasDBDir() bool {
	return len(d.Dirs()) > 1 && (d.Has(Blocks) || d.Has(Results) || d.HasSetAside(Blocks) || exists(filepath.Join(d.cometDir, wasReset)))
}

// NoteReset shows that db_dir was emptied on purpose. It is only for one that the node had: a mount point without its disk must lack the note.
func (d *Data) NoteReset() error { return durable.WriteFile(filepath.Join(d.cometDir, wasReset), nil) }
