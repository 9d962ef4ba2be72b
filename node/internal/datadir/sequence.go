package datadir

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/syndtr/goleveldb/leveldb/journal"
)

// LevelDB numbers its writes. A journal's record begins with the number of its first (8 bytes), and with how many it has (4).
const batchHeaderBytes = 12

// checkSequence finds a database whose files are of different times, as when a backup is unpacked over it, or is copied from a running
// node. Every checksum then holds, and LevelDB would replay a late journal on early tables, with nothing of what lay between.
// It is given the sound part of each journal and manifest.
func checkSequence(dir string, files map[string][]byte) error {
	current, _ := os.ReadFile(filepath.Join(dir, "CURRENT"))
	manifest, found := files[strings.TrimSpace(string(current))]
	if !found { // LevelDB will say so, or find another
		return nil
	}
	firstJournal, inTables := readManifest(manifest)
	var next uint64                                                                           // after the writes of the journals so far
	byNumber := func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) } // a name has six digits or more
	for _, name := range slices.SortedFunc(maps.Keys(files), byNumber) {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d.log", &number); err != nil || number < firstJournal {
			continue
		}
		opening := true
		for batch := range records(files[name]) {
			if len(batch) < batchHeaderBytes {
				break
			}
			first := binary.LittleEndian.Uint64(batch)
			if opening && (first < next || first > max(inTables, next)+1) { // a start leaves out one number
				return fmt.Errorf("%s: %w: it does not follow on from the database's other files, which must be of another time", name, errDamaged)
			}
			opening, next = false, first+uint64(binary.LittleEndian.Uint32(batch[8:]))
		}
	}
	return nil
}

// readManifest returns the first journal that LevelDB will replay, and the number of the last write that it has in tables.
func readManifest(manifest []byte) (firstJournal, inTables uint64) {
	// A record begins with these fields, each a tag and a number. The comparer's is the length of its name.
	const comparer, journalNumber, lastWrite = 1, 2, 4
	for record := range records(manifest) {
		for fields := bytes.NewBuffer(record); fields.Len() > 0; {
			tag, _ := binary.ReadUvarint(fields)
			value, _ := binary.ReadUvarint(fields)
			switch {
			case tag == comparer:
				fields.Next(int(min(value, uint64(fields.Len()))))
			case tag == journalNumber:
				firstJournal = value
			case tag == lastWrite:
				inTables = max(inTables, value) // a large write goes straight to a table, and may overtake a journal's
			case tag > lastWrite:
				fields.Reset()
			}
		}
	}
	return firstJournal, inTables
}

// records ends at one that is unfinished.
func records(file []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for reader := journal.NewReader(bytes.NewReader(file), nil, true, false); ; {
			chunks, err := reader.Next()
			if err != nil {
				return
			}
			if record, err := io.ReadAll(chunks); err != nil || !yield(record) {
				return
			}
		}
	}
}
