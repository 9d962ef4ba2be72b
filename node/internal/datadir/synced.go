package datadir

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"

	"github.com/syndtr/goleveldb/leveldb/storage"
)

// A loss of power may leave anything in the part of a file that was not synced, and nothing in those bytes tells that for sure from
// damage. So each journal and manifest has a note beside it of how much was synced: a length (8 bytes), and its checksum (4).
// The note itself is not synced, and may fail to be written. It then says too little or nothing, but never too much.
const (
	noteSuffix = ".synced"
	noteBytes  = 12
)

// notePath is that of a hidden file, which no pattern for LevelDB's own will match.
func notePath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+noteSuffix)
}

func syncedLength(path string) (length int, noted bool) {
	note, err := os.ReadFile(notePath(path))
	if err != nil || len(note) != noteBytes || crc32.ChecksumIEEE(note[:8]) != binary.BigEndian.Uint32(note[8:]) {
		return 0, false
	}
	return int(binary.BigEndian.Uint64(note)), true
}

// notingSyncs keeps those notes.
type notingSyncs struct {
	storage.Storage
	dir string
}

func (s notingSyncs) Create(file storage.FileDesc) (storage.Writer, error) {
	writer, err := s.Storage.Create(file)
	if err != nil || file.Type != storage.TypeJournal && file.Type != storage.TypeManifest {
		return writer, err
	}
	s.dropStaleNotes()
	note, err := os.OpenFile(notePath(filepath.Join(s.dir, file.String())), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		_ = writer.Close()
		return nil, err
	}
	noted := &notedFile{Writer: writer, note: note}
	noted.writeNote()
	return noted, nil
}

func (s notingSyncs) dropStaleNotes() {
	entries, _ := os.ReadDir(s.dir)
	for _, entry := range entries {
		if name, isNote := strings.CutSuffix(entry.Name(), noteSuffix); isNote {
			if _, err := os.Stat(filepath.Join(s.dir, strings.TrimPrefix(name, "."))); os.IsNotExist(err) {
				_ = os.Remove(filepath.Join(s.dir, entry.Name()))
			}
		}
	}
}

type notedFile struct {
	storage.Writer
	note    *os.File
	written uint64
	torn    bool // by a write that failed, so the note stays where it is
}

func (f *notedFile) Write(bytes []byte) (int, error) {
	n, err := f.Writer.Write(bytes)
	f.written, f.torn = f.written+uint64(n), f.torn || err != nil
	return n, err
}

func (f *notedFile) Sync() error {
	err := f.Writer.Sync()
	if err == nil && !f.torn {
		f.writeNote()
	}
	return err
}

func (f *notedFile) writeNote() {
	length := binary.BigEndian.AppendUint64(make([]byte, 0, noteBytes), f.written)
	_, _ = f.note.WriteAt(binary.BigEndian.AppendUint32(length, crc32.ChecksumIEEE(length)), 0)
}

func (f *notedFile) Close() error {
	_ = f.note.Close()
	return f.Writer.Close()
}
