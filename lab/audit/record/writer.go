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
// Unless it is told to [Writer.Buffer], an entry survives SIGKILL once Write has returned.
type Writer struct {
	mu      sync.Mutex
	file    *os.File
	payload bytes.Buffer
	encoder *gob.Encoder
	frames  []byte // not yet written
	delay   time.Duration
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

// Buffer lets entries wait so long to be written together, for a process that makes thousands a second and that no fault kills.
func (w *Writer) Buffer(delay time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.delay = delay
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
	if compact, is := appendCompact(w.payload.AvailableBuffer(), &entry); is {
		w.payload.Write(compact)
	} else if w.err = w.encoder.Encode(new(entry)); w.err != nil {
		return
	}
	first := len(w.frames) == 0
	if w.frames = appendFrame(w.frames, w.payload.Bytes()); w.delay == 0 {
		w.flush()
	} else if first {
		time.AfterFunc(w.delay, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.flush()
		})
	}
}

func (w *Writer) flush() {
	if w.err == nil && len(w.frames) > 0 {
		_, w.err = w.file.Write(w.frames)
	}
	w.frames = w.frames[:0]
}

// Close syncs and closes the file. It returns the first error that the Writer met.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.flush()
	return errors.Join(w.err, w.file.Sync(), w.file.Close())
}
