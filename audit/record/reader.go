package record

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
)

// A Reader streams the entries of one file.
type Reader struct {
	frames  io.Reader
	payload bytes.Reader
	decoder *gob.Decoder
}

// NewReader reads a file of entries from its beginning.
func NewReader(file io.Reader) *Reader {
	r := &Reader{frames: bufio.NewReaderSize(file, 1<<16)}
	r.decoder = gob.NewDecoder(&r.payload)
	return r
}

// Next returns the next entry, or io.EOF after the last whole one.
func (r *Reader) Next() (Entry, error) {
	payload, err := readFrame(r.frames)
	if err != nil {
		return Entry{}, err
	}
	r.payload.Reset(payload)
	var entry Entry
	if err := r.decoder.Decode(&entry); err != nil {
		// Not wrapped: an io.EOF from inside a frame must not pass for the end of the file.
		return Entry{}, fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return entry, nil
}

// Files lists the files of entries in the record at dir.
func Files(dir string) ([]string, error) {
	listing, err := os.ReadDir(dir)
	var paths []string
	for _, file := range listing {
		if strings.HasSuffix(file.Name(), extension) {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths, err
}

// Entries streams the record at dir, file by file and so not in order of time. It may be called
// while writers are at work. An error is the last thing yielded.
func Entries(dir string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		paths, err := Files(dir)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		for _, path := range paths {
			for entry, err := range FileEntries(path) {
				if !yield(entry, err) || err != nil {
					return
				}
			}
		}
	}
}

// FileEntries streams one file. An error is the last thing yielded.
func FileEntries(path string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		defer file.Close()
		for r := NewReader(file); ; {
			entry, err := r.Next()
			if errors.Is(err, io.EOF) {
				return
			}
			if err != nil {
				yield(Entry{}, fmt.Errorf("%s: %w", filepath.Base(path), err))
				return
			}
			if !yield(entry, nil) {
				return
			}
		}
	}
}
