package comet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// RemoveWAL deletes the log of consensus, with its older files, which are numbered. CometBFT's reset misses one that is outside db_dir,
// and at a chain's first height it replays the whole log, and panics on a former chain's votes.
func RemoveWAL(head string) error {
	files, err := os.ReadDir(filepath.Dir(head))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	ofLog := regexp.MustCompile(`^` + regexp.QuoteMeta(filepath.Base(head)) + `(\.[0-9]{3,})?$`)
	for _, file := range files {
		if ofLog.MatchString(file.Name()) {
			err = errors.Join(err, os.Remove(filepath.Join(filepath.Dir(head), file.Name())))
		}
	}
	return err
}
