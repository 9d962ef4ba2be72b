package disk

import (
	"errors"
	"os"
	"slices"
	"strconv"

	"github.com/cometbft/cometbft/libs/tempfile"
)

// A node may give up sound data for a snapshot, and then fail to import that. This file has the version at which it left the state.
const givenUp = "given-up-at"

// core is what a node needs to go on from its own blocks.
var core = []string{Application, Blocks, Results, Chunked}

// NoteSound says that the data about to be set aside is sound. It does nothing if that has been done, or if
// older data is there, which would be kept in its place.
func (d *Data) NoteSound(version int64) error {
	if d.IsUnusable() || slices.ContainsFunc(core, d.HasSetAside) {
		return nil
	}
	return tempfile.WriteFileAtomic(d.Path(givenUp), strconv.AppendInt(nil, version, 10), 0o600)
}

// TakeBack returns to such data, if all of it is still there. The chunked store must be closed. It may have moved on, and is left as by an unfinished skip.
func (d *Data) TakeBack(chunked bool) (taken bool, _ error) {
	entries := core
	if !chunked {
		entries = core[:len(core)-1]
	}
	text, _ := os.ReadFile(d.Path(givenUp))
	version, _ := strconv.ParseInt(string(text), 10, 64)
	if version == 0 || slices.ContainsFunc(entries, func(entry string) bool { return !d.HasSetAside(entry) }) {
		return false, nil
	}
	d.closeDatabases()
	for _, entry := range entries {
		if err := errors.Join(os.RemoveAll(d.Path(entry)), move(d.Path(setAside, entry), d.Path(entry))); err != nil {
			return false, err
		}
	}
	if err := d.BeginSkip(version); err != nil {
		return false, err
	}
	return true, d.MarkUsable()
}
