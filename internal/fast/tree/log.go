package tree

import (
	"errors"
	"os"
	"slices"
	"sort"
	"sync"
	"time"
)

// keptLogBytes bounds the changesets that are kept only for peers. It is over half an hour of a very busy chain.
const keptLogBytes = 2 << 30

// changeLog holds a changeset for each version, in a file for each checkpoint interval. It has one writer and any readers.
type changeLog struct {
	dir      folder
	interval int64
	tail     file // of the last segment

	mu       sync.Mutex
	segments []*segment
}

type segment struct {
	first int64
	// offsets has the start of each record, and the end of the last. It is nil until the segment is first read.
	offsets []int64
	// These are as of its last record. One that an earlier process wrote counts as written when the log was opened.
	written time.Time
	bytes   int64
}

func (s *segment) name() string { return versionedName(logPrefix, s.first) }
func (s *segment) next() int64  { return s.first + int64(len(s.offsets)) - 1 }
func (s *segment) end() int64   { return s.offsets[len(s.offsets)-1] }

func openLog(dir folder, names []string, interval int64) (*changeLog, error) {
	l := &changeLog{dir: dir, interval: interval}
	for _, first := range versionsNamed(logPrefix, names) {
		s := &segment{first: first, written: time.Now()}
		f, err := dir.open(s.name(), os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		s.bytes, err = f.Size()
		if err = errors.Join(err, f.Close()); err != nil {
			return nil, err
		}
		l.segments = append(l.segments, s)
	}
	if err := l.openTail(maxVersion); err != nil {
		return nil, errors.Join(err, l.close())
	}
	return l, nil
}

// openTail cuts from the last segment any torn record, and all after the given version.
func (l *changeLog) openTail(through int64) error {
	if len(l.segments) == 0 {
		return nil
	}
	s := l.segments[len(l.segments)-1]
	content, err := readFile(l.dir, s.name())
	if err != nil {
		return err
	}
	s.offsets = []int64{0}
	for rest := content; len(rest) > 0 && s.next() <= through; {
		var ok bool
		if _, rest, ok = cutRecord(rest, s.next()); !ok {
			if followed(rest, s.next()) {
				return damaged("the changeset of version %d is broken", s.next())
			}
			break
		}
		s.offsets = append(s.offsets, int64(len(content)-len(rest)))
	}
	tail, err := l.dir.open(s.name(), os.O_RDWR)
	if err != nil {
		return err
	}
	l.tail = tail
	// We are about to answer from the last record, which may never have been synced. If its sync failed, the
	// system still shows it, and no later sync writes it. So it is written again.
	last := s.offsets[max(0, len(s.offsets)-2)]
	_, err = tail.WriteAt(content[last:s.end()], last)
	return errors.Join(err, tail.Truncate(s.end()), tail.Sync())
}

// last returns the newest version in the log, or 0.
func (l *changeLog) last() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return 0
	}
	return l.segments[len(l.segments)-1].next() - 1
}

// append is durable on return.
func (l *changeLog) append(version int64, changeset []byte) error {
	if l.tail == nil || l.last() != version-1 || (version-1)%l.interval == 0 && l.tailSegment().first != version {
		if err := l.startSegment(version); err != nil {
			return err
		}
	}
	s, record := l.tailSegment(), encodeRecord(version, changeset)
	if _, err := l.tail.WriteAt(record, s.end()); err != nil {
		return err
	}
	if err := l.tail.Sync(); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	s.offsets = append(s.offsets, s.end()+int64(len(record)))
	s.written, s.bytes = time.Now(), s.end()
	return nil
}

func (l *changeLog) tailSegment() *segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.segments[len(l.segments)-1]
}

func (l *changeLog) startSegment(first int64) error {
	if err := l.close(); err != nil {
		return err
	}
	s := &segment{first: first, offsets: []int64{0}}
	tail, err := l.dir.open(s.name(), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	l.tail = tail
	l.mu.Lock()
	l.segments = append(l.segments, s)
	l.mu.Unlock()
	return l.dir.sync()
}

// read returns ErrNoVersion for a version before the log or after it.
func (l *changeLog) read(version int64) ([]byte, error) {
	f, start, end, err := l.find(version)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	record, err := readAt(f, start, end-start)
	if err != nil {
		return nil, err
	}
	changeset, _, ok := cutRecord(record, version)
	if !ok {
		return nil, damaged("the changeset of version %d fails its checksum", version)
	}
	return changeset, nil
}

// find holds no lock while it waits for the disk, since a peer's request must not hold up a commit.
func (l *changeLog) find(version int64) (f file, start, end int64, err error) {
	s, offsets := l.segmentOf(version)
	if s == nil {
		return nil, 0, 0, noVersion(version)
	}
	if f, err = l.dir.open(s.name(), os.O_RDONLY); errors.Is(err, os.ErrNotExist) {
		if now, _ := l.segmentOf(version); now != s {
			return nil, 0, 0, noVersion(version)
		}
		return nil, 0, 0, damaged("%w", err)
	} else if err != nil {
		return nil, 0, 0, err
	}
	if offsets == nil {
		offsets, err = recordOffsets(f)
		l.mu.Lock()
		if s.offsets == nil {
			s.offsets = offsets
		}
		l.mu.Unlock()
	}
	i := version - s.first
	if err == nil && i+1 >= int64(len(offsets)) {
		err = damaged("the changeset of version %d is missing", version)
	}
	if err != nil {
		return nil, 0, 0, errors.Join(err, f.Close())
	}
	return f, offsets[i], offsets[i+1], nil
}

// segmentOf returns nil for a version before the log or after it.
func (l *changeLog) segmentOf(version int64) (_ *segment, offsets []int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	after := sort.Search(len(l.segments), func(i int) bool { return l.segments[i].first > version })
	if after == 0 || after == len(l.segments) && version >= l.segments[after-1].next() {
		return nil, nil
	}
	return l.segments[after-1], l.segments[after-1].offsets
}

// segmentBytes is the length of the file that has a version.
func (l *changeLog) segmentBytes(version int64) int64 {
	s, _ := l.segmentOf(version)
	if s == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return s.bytes
}

// recordOffsets follows the headers for as long as they are sound.
func recordOffsets(f file) ([]int64, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	offsets := []int64{0}
	for at := int64(0); at+recordHeaderBytes <= size; {
		b, err := readAt(f, at, recordHeaderBytes)
		if err != nil {
			return nil, err
		}
		h, ok := decodeRecordHeader(b)
		if !ok || h.length > size {
			break
		}
		at += recordHeaderBytes + h.length
		offsets = append(offsets, at)
	}
	return offsets, nil
}

// after returns the version before the log's first, or the latest if it is empty.
func (l *changeLog) after(latest int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return latest
	}
	return l.segments[0].first - 1
}

// staleThrough returns the last version of the segments that were written before a time, or are too many to keep.
func (l *changeLog) staleThrough(since time.Time) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	through, kept := int64(maxVersion), int64(0)
	for _, s := range slices.Backward(l.segments) {
		if kept += s.bytes; kept > keptLogBytes || !s.written.After(since) {
			break
		}
		through = s.first - 1
	}
	return through
}

// dropThrough removes the segments that hold nothing after this version, except the last.
func (l *changeLog) dropThrough(version int64) error {
	l.mu.Lock()
	count := 0
	for count+1 < len(l.segments) && l.segments[count+1].first <= version+1 {
		count++
	}
	dropped := l.segments[:count]
	l.segments = l.segments[count:]
	l.mu.Unlock()
	for _, s := range dropped {
		if err := removeFile(l.dir, s.name()); err != nil {
			return err
		}
	}
	return nil
}

// dropAfter goes from the newest back, so that a crash leaves the log unbroken.
func (l *changeLog) dropAfter(version int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.close(); err != nil {
		return err
	}
	for len(l.segments) > 0 && l.segments[len(l.segments)-1].first > version {
		if err := removeFile(l.dir, l.segments[len(l.segments)-1].name()); err != nil {
			return err
		}
		l.segments = l.segments[:len(l.segments)-1]
	}
	return l.openTail(version)
}

func (l *changeLog) close() error {
	if l.tail == nil {
		return nil
	}
	tail := l.tail
	l.tail = nil
	return tail.Close()
}
