package datadir

import (
	"errors"
	"fmt"
	"io/fs"

	"example.org/changeover/node/internal/checkedjson"
)

// The formats of a home. Both releases that called themselves 0.1.0 wrote the first, and left no mark.
const (
	FirstFormat   = 1
	CurrentFormat = 2

	lastUncheckedFormat = 2
)

// formatFile lies in the data directory, and again in the folder of [Results], where it goes with the databases into a backup, and comes back with them.
const formatFile = "format.json"

// ErrNewerFormat means that a later version has used the home.
var ErrNewerFormat = errors.New("the home is in a newer format than this binary knows")

type formatMark struct {
	Format int `json:"format"`
	// MigratingFrom is set until all of the home is in that format.
	MigratingFrom int `json:"migrating_from,omitempty"`
	// Checksum is only read. Every mark above lastUncheckedFormat has one.
	Checksum string `json:"checksum,omitempty"`
}

// Format returns the format that all of the home has reached. It changes nothing, and fails if any part is too new.
func (d *Data) Format() (int, error) {
	format := CurrentFormat
	for _, path := range d.formatFiles() {
		mark, err := checkedjson.ReadFile[formatMark](path)
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, checkedjson.ErrDamaged):
			return 0, err
		case mark.Format < FirstFormat, mark.Format > lastUncheckedFormat && mark.Checksum == "":
			mark.Format = FirstFormat // a damaged mark is as none: to migrate again is safe, and writes it anew
		case mark.Format > CurrentFormat:
			return 0, fmt.Errorf("%w: %s says %d, and this binary reads up to %d. Nothing was changed: run the later version", ErrNewerFormat, path, mark.Format, CurrentFormat)
		case mark.MigratingFrom > 0:
			mark.Format = mark.MigratingFrom
		}
		format = min(format, mark.Format)
	}
	return format, nil
}

// MarkFormat notes the format that the home has reached. From the first call, no binary that knows only that one will open it.
func (d *Data) MarkFormat(reached int) error {
	mark := formatMark{Format: CurrentFormat}
	if reached < CurrentFormat {
		mark.MigratingFrom = reached
	}
	return mark.write(d.formatFiles()...)
}

func (d *Data) formatFiles() []string {
	if d.holdsData(Results) {
		return []string{d.Path(formatFile), d.Path(Results, formatFile)}
	}
	return []string{d.Path(formatFile)}
}

// markNewResults is for a database that this binary has just made. If a kill comes first, the next start only migrates in vain.
func (d *Data) markNewResults() error {
	if !d.holdsData(Results) { // with a backend that names its files otherwise
		return nil
	}
	return formatMark{Format: CurrentFormat}.write(d.Path(Results, formatFile))
}

func (m formatMark) write(paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, checkedjson.WriteFile(path, m))
	}
	return err
}
