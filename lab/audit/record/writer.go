package record

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// A Writer appends one process's entries to a file of its own. It is safe for concurrent use.
// It buffers nothing, so an entry survives SIGKILL once Write has returned.
type Writer struct {
	mu      sync.Mutex
	file    *os.File
	payload bytes.Buffer
	encoder *gob.Encoder
	err     error
}

// Create starts a new file in the record at dir, for the process called name.
func Create(dir, name string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	for start := 1; ; start++ {
		path := filepath.Join(dir, fmt.Sprintf("%s.%03d%s", filepath.Base(name), start, extension))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if errors.Is(err, fs.ErrExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		w := &Writer{file: file}
		w.encoder = gob.NewEncoder(&w.payload)
		return w, nil
	}
}

// Write appends an entry. After a failure it writes nothing more, and Close reports why.
func (w *Writer) Write(entry Entry) {
	if entry.At.IsZero() {
		entry.At = time.Now()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return
	}
	w.payload.Reset()
	if w.err = w.encoder.Encode(&entry); w.err == nil {
		_, w.err = w.file.Write(encodeFrame(w.payload.Bytes()))
	}
}

// Close syncs and closes the file. It returns the first error that the Writer met.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Sync(), w.file.Close())
}
