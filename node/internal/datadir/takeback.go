package datadir

import (
	"errors"
	"os"
	"slices"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
)

// A node may give up sound data for a verified state, and then fail to make that its own. The mark
// that condemns such data has the version at which the node left it.

// core is what a node needs to go on from its own blocks, beside any chunked store.
var core = []string{Application, Blocks, Results}

// GiveUp sets aside data that is sound, unless it is condemned already. It cannot be
// taken back if older data has been set aside, since that is kept in its place.
func (d *Data) GiveUp(version int64) error {
	if d.IsUnusable() {
		return nil
	}
	if err := d.CheckMovable(); err != nil {
		return err
	}
	note, _ := checkedjson.Marshal(versionNote{version}) // which cannot fail for a number
	if err := d.markReturnable(note); err != nil {
		return err
	}
	if err := d.EndSkip(); err != nil {
		return err
	}
	return d.Clear()
}

func (d *Data) markReturnable(note []byte) error {
	if slices.ContainsFunc(core, d.HasSetAside) || d.HasSetAside(Chunked) {
		note = nil
	}
	return d.markUnusable(note)
}

// returnNote returns nil unless all that the node needs is there to take back.
func (d *Data) returnNote() []byte {
	if slices.ContainsFunc(core, func(entry string) bool { return !d.HasSetAside(entry) }) {
		return nil
	}
	note, _, _ := d.readMark()
	return note
}

// bearable takes the version's place in the mark of data whose damage did not keep the node from running.
const bearable = "bearable"

// Bearably runs a search for damage that the node's own work has not met. Data that is condemned meanwhile
// is given up on a peer's word, so it can be taken back if that peer gives nothing.
func (d *Data) Bearably(search func()) {
	d.searching.Add(1)
	defer d.searching.Add(-1)
	search()
}

// IsBearable reports whether such data is set aside, with any chunked store untouched or copied.
func (d *Data) IsBearable() bool {
	return string(d.returnNote()) == bearable && (!d.holdsData(Chunked) || d.StoreIsSuspect() || d.HasSetAside(Chunked))
}

// GivenUpAt returns that version, or zero if there is nothing to take back.
func (d *Data) GivenUpAt() int64 { return notedVersion(d.returnNote()) }

// TakeBack returns to either kind of data. The chunked store must be closed. It may have moved on, and is left as by an unfinished skip.
// After a crash half way, [Data.Repair] sets aside again what had been moved, but for that store.
func (d *Data) TakeBack() (taken bool, _ error) {
	version := d.GivenUpAt()
	if version == 0 && !d.IsBearable() {
		return false, nil
	}
	if err := errors.Join(d.KeepDoubtedStore(), d.Clear()); err != nil {
		return false, err
	}
	if err := d.endReplacing(); err != nil {
		return false, err
	}
	for _, entry := range chainEntries {
		if entry != Archive && d.HasSetAside(entry) { // which is set aside only when it is damaged
			if err := replace(d.Path(entry), d.Path(setAside, entry)); err != nil {
				return false, err
			}
		}
	}
	for _, entry := range core { // the damage will be found again
		if err := errors.Join(os.RemoveAll(d.Path(entry, condemned)), durable.Sync(d.Path(entry))); err != nil {
			return false, err
		}
	}
	if err := d.BeginSkip(version); err != nil {
		return false, err
	}
	return true, errors.Join(d.ClearStoreOfSuspicion(), d.MarkUsable())
}

func replace(path, with string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return move(with, path)
}
