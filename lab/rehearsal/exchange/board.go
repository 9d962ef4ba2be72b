package exchange

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	maxBodyBytes = 64 << 20
	// lostAfter is several pulses, and then some for a machine that is very busy.
	lostAfter = 15 * time.Second
)

// BoardConfig is what the first machine needs to keep the board.
type BoardConfig struct {
	Listen  string   // host:port
	Terms   string   // must be the same on every machine
	Hosts   []string // the first is this one
	Dir     string   // holds the folders
	Folders []string // into which the members' files are copied

	// Failed is told when a member's part of the run cannot go on.
	Failed func(host, why string)
	// Lost and Found are told when a member falls silent, and if it is heard again.
	Lost  func(host string, lastHeard time.Time)
	Found func(host string)
}

// Board keeps the facts, and hears the pulses.
type Board struct {
	BoardConfig
	server *http.Server
	stop   context.CancelFunc
	jobs   sync.WaitGroup

	mu       sync.Mutex
	facts    map[string]*fact
	presence map[string]*presence
}

type fact struct {
	value  []byte
	stated chan struct{}
}

type presence struct {
	lives          []int64
	heard, flushed time.Time
	lost, failed   bool
	dismissed      bool
	reached        []string
	note           []byte
}

// Open starts to serve.
func Open(cfg BoardConfig) (*Board, error) {
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return nil, err
	}
	b := &Board{BoardConfig: cfg, facts: map[string]*fact{}, presence: map[string]*presence{}}
	for _, host := range cfg.Hosts {
		b.presence[host] = &presence{}
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/facts/{key...}", b.serveFact)
	routes.HandleFunc("POST /pulse", b.servePulse)
	b.server = &http.Server{Handler: routes, Protocols: http2(), HTTP2: http2Config, ReadHeaderTimeout: time.Minute}
	var ctx context.Context
	ctx, b.stop = context.WithCancel(context.Background())
	b.jobs.Go(func() { _ = b.server.Serve(listener) })
	b.jobs.Go(func() { b.noticeSilence(ctx) })
	return b, nil
}

// Close stops serving. It may be called more than once.
func (b *Board) Close() {
	b.stop()
	_ = b.server.Close()
	b.jobs.Wait()
}

// serveFact answers with a fact once there is one. A POST offers a value for it.
func (b *Board) serveFact(w http.ResponseWriter, r *http.Request) {
	offered, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if err != nil {
		return
	}
	key := r.PathValue("key")
	b.mu.Lock()
	f := b.facts[key]
	if f == nil {
		f = &fact{stated: make(chan struct{})}
		b.facts[key] = f
	}
	if f.value == nil && len(offered) > 0 {
		f.value = offered
		close(f.stated)
	}
	b.mu.Unlock()
	select {
	case <-f.stated:
		_, _ = w.Write(f.value)
	case <-r.Context().Done():
	}
}

func (b *Board) servePulse(w http.ResponseWriter, r *http.Request) {
	arrived := time.Now()
	var p pulse
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if err != nil || decode(body, &p) != nil {
		http.Error(w, "not a pulse", http.StatusBadRequest)
		return
	}
	if p.Terms != b.Terms || b.presence[p.Host] == nil {
		const why = "its scenario, list of hosts or build is not the first machine's"
		unheard := b.waitingFor(func(m *presence) bool { return m.heard.IsZero() })
		if slices.Contains(unheard, p.Host) { // or it is a straggler from an earlier run, which must not end this one
			b.Failed(p.Host, why)
		}
		http.Error(w, why, http.StatusConflict)
		return
	}
	if b.holds(p.Host, func(m *presence) bool { return m.dismissed }) {
		http.Error(w, ErrDismissed.Error(), http.StatusConflict)
		return
	}
	life := b.lifeOf(p)
	for _, c := range p.Chunks {
		if life > 0 { // it may have forgotten the files of its last, and used their names again
			c.Name = fmt.Sprintf("life%d-%s", life+1, c.Name)
		}
		if err := b.keep(c); err != nil {
			b.Failed(b.Hosts[0], fmt.Sprintf("keeping %s from %s: %v", c.Name, p.Host, err))
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
	}
	b.hear(p, arrived)
}

// lifeOf counts the member's earlier starts. One that has started again was lost, however briefly.
func (b *Board) lifeOf(p pulse) int {
	b.mu.Lock()
	m := b.presence[p.Host]
	unnoticed := false
	if !slices.Contains(m.lives, p.Life) {
		if m.lives = append(m.lives, p.Life); !m.heard.IsZero() {
			unnoticed, m.lost = !m.lost, true
		}
	}
	life, heard := slices.Index(m.lives, p.Life), m.heard
	b.mu.Unlock()
	if unnoticed {
		b.Lost(p.Host, heard)
	}
	return life
}

// keep writes at the chunk's own offset, so that hearing it twice does no harm.
func (b *Board) keep(c chunk) error {
	if !slices.Contains(b.Folders, c.Folder) || c.Name != filepath.Base(c.Name) || !filepath.IsLocal(c.Name) {
		return errors.New("it does not belong in the record")
	}
	file, err := os.OpenFile(filepath.Join(b.Dir, c.Folder, c.Name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(c.Data, c.Offset)
	return errors.Join(err, file.Close())
}

func (b *Board) hear(p pulse, arrived time.Time) {
	b.mu.Lock()
	m := b.presence[p.Host]
	if m.dismissed { // while this pulse was being kept
		b.mu.Unlock()
		return
	}
	found, failed := m.lost, p.Failure != "" && !m.failed
	m.heard, m.lost, m.failed = time.Now(), false, m.failed || failed
	if !p.Behind {
		m.flushed, m.reached, m.note = arrived, p.Reached, p.Note
	}
	b.mu.Unlock()
	if found {
		b.Found(p.Host)
	}
	if failed {
		b.Failed(p.Host, p.Failure)
	}
}

// noticeSilence measures by the first machine's own pulse, which takes the same
// path as the others: if that machine is the slow one, it loses nobody.
func (b *Board) noticeSilence(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) {
		lost := map[string]time.Time{}
		b.mu.Lock()
		now := b.presence[b.Hosts[0]].heard
		for host, m := range b.presence {
			if !m.lost && !m.heard.IsZero() && !slices.Contains(m.reached, Left) && now.Sub(m.heard) > lostAfter {
				m.lost, lost[host] = true, m.heard
			}
		}
		b.mu.Unlock()
		for host, heard := range lost {
			b.Lost(host, heard)
		}
	}
}

// Missing lists the members that are not lost, and have yet to reach a stage.
func (b *Board) Missing(stage string) []string {
	return b.waitingFor(func(m *presence) bool { return !slices.Contains(m.reached, stage) })
}

// ErrDismissed is what a machine is told if it comes too late.
var ErrDismissed = errors.New("the run has begun without this machine")

// Dismiss lists those of some members that are lost or have never been heard from, and turns them away from now on.
func (b *Board) Dismiss(hosts []string) (absent []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, host := range hosts {
		if m := b.presence[host]; m.lost || m.heard.IsZero() {
			m.lost, m.dismissed, absent = true, true, append(absent, host)
		}
	}
	return absent
}

// Unbroken reports whether a member is in touch, and has never been started again.
func (b *Board) Unbroken(host string) bool {
	return b.holds(host, func(m *presence) bool { return !m.lost && len(m.lives) == 1 })
}

func (b *Board) holds(host string, condition func(*presence) bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return condition(b.presence[host])
}

// Flushed reports whether the board has what every member that is not lost had written shortly before t.
func (b *Board) Flushed(t time.Time) bool {
	return b.waitingFor(func(m *presence) bool { return m.flushed.Before(t) }) == nil
}

func (b *Board) waitingFor(late func(*presence) bool) (hosts []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, host := range b.Hosts {
		if m := b.presence[host]; !m.lost && !slices.Contains(m.reached, Left) && late(m) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// Note is the latest of what a member's configuration has it tell, or nil.
func (b *Board) Note(host string) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.presence[host].note
}
