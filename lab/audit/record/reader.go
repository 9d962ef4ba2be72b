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
	if isCompact(payload) {
		return readCompact(payload)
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

// Entries streams the record at dir. Several files are read at once and take turns, so each one's
// entries come in order, the whole comes in the same order every time, and that is not the order
// of time. It may be called while writers are at work. An error is the last thing yielded.
func Entries(dir string) iter.Seq2[Entry, error] {
	const filesAtOnce = 16
	return func(yield func(Entry, error) bool) {
		paths, err := Files(dir)
		if err != nil {
			yield(Entry{}, err)
			return
		}
		done := make(chan struct{})
		defer close(done)
		var turns []<-chan batch
		for len(turns)+len(paths) > 0 {
			for ; len(turns) < filesAtOnce && len(paths) > 0; paths = paths[1:] {
				turns = append(turns, readAhead(paths[0], done))
			}
			next, more := <-turns[0]
			if more {
				turns = append(turns, turns[0])
			}
			turns = turns[1:]
			for _, entry := range next.entries {
				if !yield(entry, nil) {
					return
				}
			}
			if next.err != nil {
				yield(Entry{}, next.err)
				return
			}
		}
	}
}

type batch struct {
	entries []Entry
	err     error // what came after them
}

func readAhead(path string, done <-chan struct{}) <-chan batch {
	const batchEntries, batchBytes = 1024, 4 << 20
	batches := make(chan batch, 2)
	go func() {
		defer close(batches)
		var next batch
		size := 0
		send := func() bool {
			select {
			case batches <- next:
				next, size = batch{}, 0
				return true
			case <-done:
				return false
			}
		}
		for entry, err := range FileEntries(path) {
			if next.err = err; err != nil {
				break
			}
			if next.entries = append(next.entries, entry); entry.Block != nil {
				size += len(entry.Block.Block) + len(entry.Block.Results)
			}
			if (len(next.entries) == batchEntries || size > batchBytes) && !send() {
				return
			}
		}
		send()
	}()
	return batches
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
