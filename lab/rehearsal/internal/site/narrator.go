package site

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
)

// Narrator prints lines with the time since the rehearsal began.
type Narrator struct {
	mu    sync.Mutex
	to    io.Writer
	log   *os.File // has all that is said, once it is open
	began time.Time
}

// NewNarrator speaks to a writer, which may be nil.
func NewNarrator(to io.Writer) *Narrator {
	if to == nil {
		to = io.Discard
	}
	return &Narrator{to: to, began: time.Now()}
}

// Say is for whoever is watching, and for the log.
func (n *Narrator) Say(format string, args ...any) { n.write(n.to, format, args...) }

// Note is for the log alone.
func (n *Narrator) Note(format string, args ...any) { n.write(io.Discard, format, args...) }

func (n *Narrator) write(to io.Writer, format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.log != nil {
		to = io.MultiWriter(n.log, to)
	}
	seconds := int(time.Since(n.began).Seconds())
	fmt.Fprintf(to, "%2d:%02d  %s\n", seconds/60, seconds%60, fmt.Sprintf(format, args...))
}

func (n *Narrator) openLog(path string) (err error) {
	n.log, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	return err
}

func (n *Narrator) closeLog() {
	if n.log != nil {
		_ = n.log.Close()
	}
}

// Some lists the first few of many names.
func Some(names []string) string {
	const shown = 12
	if len(names) <= shown {
		return strings.Join(names, " ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], " "), len(names)-shown)
}
