package datadir

import (
	"errors"
	"io/fs"
	"os"
	"strconv"

	"example.org/changeover/internal/durable"
	"example.org/changeover/node/internal/checkedjson"
)

// While a node skips ahead, the chunked store moves on and the other databases stay. This file has the version at which they parted.
// It lies in the folder of [Results], so that it goes with them if an operator restores others.
const skipping = "skipping-from"

type versionNote struct {
	Version int64 `json:"version"`
}

// notedVersion returns zero for a note that is damaged. Earlier releases wrote the bare number.
func notedVersion(text []byte) int64 {
	if version, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return version
	}
	note, _ := checkedjson.Unmarshal[versionNote](text)
	return note.Version
}

// BeginSkip notes the version to which the chunked store must go back, unless the skip is completed.
func (d *Data) BeginSkip(version int64) error {
	return checkedjson.WriteFile(d.Path(Results, skipping), versionNote{version})
}

// SkippingFrom returns that version, or zero if no skip is unfinished.
func (d *Data) SkippingFrom() (int64, error) {
	text, err := os.ReadFile(d.Path(Results, skipping))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return notedVersion(text), nil // If it is spoilt, the databases are found to be from different moments.
}

// EndSkip is for when the store has gone back, or the other databases have been condemned.
func (d *Data) EndSkip() error {
	if err := d.SetSpareAside(); err != nil || !d.Has(Results, skipping) {
		return err
	}
	return durable.Remove(d.Path(Results, skipping))
}
