package signer

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A reader reads what earlier lives left, and remembers its first failure. That must end the start: the file may hold a lock or a signature, and would be written over.
type reader struct{ err error }

// read returns nil if there is no such file.
func (r *reader) read(path string) []byte {
	content, err := os.ReadFile(filepath.Clean(path))
	if r.note(err); err != nil {
		return nil
	}
	return content
}

func (r *reader) note(err error) {
	for _, answer := range []error{fs.ErrNotExist, syscall.ENOTDIR, syscall.EISDIR, errDamaged} {
		if errors.Is(err, answer) {
			return
		}
	}
	r.err = cmp.Or(r.err, err)
}
