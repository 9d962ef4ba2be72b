package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"example.org/changeover/internal/chunkdir"
	"example.org/changeover/internal/durable"
)

// A label outlasts a copy into its folder, and a database has none when it is condemned. But every backup has a file that the node
// seldom writes, and never changes: a LevelDB's CURRENT, or a checkpoint of the chunked store. So the mark that condemns
// the data lists those landmarks, each on a line with its time, and speaks of no database that has another.

func (d *Data) landmarks(entries ...string) (lines []byte) {
	for _, entry := range entries {
		files, _ := os.ReadDir(d.Path(entry))
		for _, file := range files {
			if name := file.Name(); name == "CURRENT" || chunkdir.IsCheckpoint(name) {
				if info, err := file.Info(); err == nil {
					lines = fmt.Appendf(lines, "%s/%s %d\n", entry, name, info.ModTime().UnixNano())
				}
			}
		}
	}
	return lines
}

func (d *Data) hasOtherLandmarks(entry string, listed []byte) bool {
	known := slices.Sorted(strings.Lines(string(listed)))
	for line := range strings.Lines(string(d.landmarks(entry))) {
		if _, found := slices.BinarySearch(known, line); !found {
			return true
		}
	}
	return false
}

// readMark returns what precedes the landmarks, and those. An earlier version listed none.
func (d *Data) readMark() (note, landmarks []byte, lists bool) {
	text, _ := os.ReadFile(d.Path(condemned))
	return bytes.Cut(text, []byte("\n"))
}

func (d *Data) writeMark(note, landmarks []byte) error {
	return durable.WriteFile(d.Path(condemned), slices.Concat(note, []byte("\n"), landmarks))
}

// cameSinceMark is for a database that has not yet been set aside.
func (d *Data) cameSinceMark(entry string) bool {
	_, landmarks, lists := d.readMark()
	return lists && d.hasOtherLandmarks(entry, landmarks)
}

// doubtStore comes at a start. A checkpoint that is not listed may be one that the last process fetched, or an operator's.
// Nothing tells which, so the store may be gone on from, but not unmade. An unfinished import has no checkpoint.
func (d *Data) doubtStore() {
	_, landmarks, _ := d.readMark()
	if !d.IsUnusable() {
		landmarks, _ = os.ReadFile(d.Path(spare, twin))
	}
	d.storeInDoubt = (d.IsUnusable() || d.HasSpare()) && d.hasOtherLandmarks(Chunked, landmarks)
}

// KeepDoubtedStore comes before a condemned node's store is unmade. It keeps a copy, so that the repair still
// has the sound chunks, or else the store itself. The store must be closed.
func (d *Data) KeepDoubtedStore() error {
	if !d.storeInDoubt || !d.IsUnusable() {
		return nil
	}
	from, to := d.Path(spare), d.Path(kept, d.freeKeptFolder(), Chunked)
	if d.MakeSpare(1) != nil {
		from = d.Path(Chunked)
	}
	if err := move(from, to); err != nil {
		return err
	}
	d.storeInDoubt = false
	note, landmarks, lists := d.readMark()
	if !lists {
		return d.refill(Chunked)
	}
	return errors.Join(d.refill(Chunked), d.writeMark(note, append(landmarks, d.landmarks(Chunked)...))) // or each kill would make another copy
}
