package exchange

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.org/changeover/internal/wait"
)

// Left is the stage of a member that has said its last.
const Left = "left"

const (
	// RollCall is how far apart the machines may be started.
	RollCall = 5 * time.Minute
	// A member outlasts a partition from the first machine, but not that machine's refusing it.
	silenceLimit = 3 * time.Minute
	refusalLimit = 3 * time.Second

	retryInterval = 250 * time.Millisecond
	pulseTimeout  = 30 * time.Second
	maxPulseBytes = 8 << 20
)

// MemberConfig is what a machine needs to take part.
type MemberConfig struct {
	Board    string // host:port
	Host     string
	Terms    string
	Interval time.Duration // between pulses
	Dir      string
	Patterns []string // of the files under Dir, as FOLDER/NAME, that the board is to have a copy of

	Note func() []byte
	// Orphaned is told, once, if the board has gone or will not have this member.
	Orphaned func(error)
}

// Member is one machine's end of the exchange.
type Member struct {
	MemberConfig
	life   int64
	client *http.Client
	nudge  chan struct{}
	stop   context.CancelFunc
	gone   chan struct{}
	sent   map[string]int64 // by path; only the pulse's goroutine uses it

	mu      sync.Mutex
	reached []string
	failure string
}

func newMember(cfg MemberConfig) *Member {
	// Pings find a connection that has died silently, on which facts would be awaited for ever.
	config := *http2Config
	config.SendPingTimeout, config.PingTimeout = lostAfter, lostAfter
	return &Member{
		MemberConfig: cfg, life: time.Now().UnixNano(),
		client: &http.Client{Transport: &http.Transport{Protocols: http2(), HTTP2: &config, MaxConnsPerHost: 1}},
		nudge:  make(chan struct{}, 1), gone: make(chan struct{}), sent: map[string]int64{},
	}
}

// Peek waits for a fact on a board, without joining.
func Peek(ctx context.Context, board, key string, into any) error {
	m := newMember(MemberConfig{Board: board})
	defer m.client.CloseIdleConnections()
	return m.Await(ctx, key, into)
}

// Join starts the member's pulse.
func Join(cfg MemberConfig) *Member {
	m := newMember(cfg)
	var ctx context.Context
	ctx, m.stop = context.WithCancel(context.Background())
	go func() {
		defer close(m.gone)
		if err := m.keepPulsing(ctx); err != nil && ctx.Err() == nil {
			m.Orphaned(err)
		}
	}()
	return m
}

// Leave sends what is left, if the board takes it in time, and ends the pulse.
func (m *Member) Leave(patience time.Duration) {
	m.Reach(Left)
	defer time.AfterFunc(patience, m.stop).Stop()
	<-m.gone
}

// Close ends the pulse without a word, so that the board will count the member lost unless it has left.
func (m *Member) Close() {
	m.stop()
	<-m.gone
	m.client.CloseIdleConnections()
}

// Reach tells the board of a stage, after all that the member's files hold by now.
func (m *Member) Reach(stage string) { m.tell(func() { m.reached = append(m.reached, stage) }) }

// Fail tells the board why the member's part cannot go on.
func (m *Member) Fail(why error) { m.tell(func() { m.failure = why.Error() }) }

func (m *Member) tell(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	wait.Ring(m.nudge)
}

// State offers a value for a fact. If another was stated first, that one stands.
func (m *Member) State(ctx context.Context, key string, value any) error {
	data, err := encode(value)
	if err == nil {
		_, err = m.fact(ctx, key, data)
	}
	return err
}

// Await returns once a fact has been stated, or ctx ends.
func (m *Member) Await(ctx context.Context, key string, into any) error {
	data, err := m.fact(ctx, key, nil)
	if err != nil {
		return err
	}
	return decode(data, into)
}

func (m *Member) fact(ctx context.Context, key string, offered []byte) ([]byte, error) {
	for {
		value, err := m.post(ctx, "facts/"+key, offered)
		if err == nil && len(value) > 0 {
			return value, nil
		}
		if !wait.Sleep(ctx, retryInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

// rejection is the board's own answer that it will not take a request.
type rejection struct{ error }

func (m *Member) post(ctx context.Context, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+m.Board+"/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if err == nil && response.StatusCode == http.StatusConflict {
		return nil, rejection{errors.New(strings.TrimSpace(string(answer)))}
	}
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(response.Status)
	}
	return answer, err
}

func (m *Member) keepPulsing(ctx context.Context) error {
	heard, limit := time.Now(), RollCall
	for {
		p, err := m.beat(ctx)
		_, rejected := errors.AsType[rejection](err)
		switch silence := time.Since(heard); {
		case rejected:
			return fmt.Errorf("the first machine will not have this one: %w", err)
		case err != nil && (silence > limit || limit != RollCall && silence > refusalLimit && errors.Is(err, syscall.ECONNREFUSED)):
			return fmt.Errorf("no word from the first machine for %s: %w", silence.Round(time.Second), err)
		case err != nil:
		case slices.Contains(p.Reached, Left):
			return nil
		default:
			if heard, limit = time.Now(), silenceLimit; p.Behind {
				continue
			}
		}
		select {
		case <-m.nudge:
		case <-time.After(m.Interval):
		case <-ctx.Done():
			return nil
		}
	}
}

// beat reads the files last, so that nothing it claims is newer than they are.
func (m *Member) beat(ctx context.Context) (pulse, error) {
	m.mu.Lock()
	p := pulse{Host: m.Host, Terms: m.Terms, Life: m.life, Reached: slices.Clone(m.reached), Failure: m.failure}
	m.mu.Unlock()
	p.Note = m.Note()
	if p.Chunks, p.Behind = m.growth(); p.Behind {
		p.Reached, p.Note = nil, nil
	}
	body, err := encode(p)
	if err != nil {
		return p, err
	}
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	if _, err := m.post(ctx, "pulse", body); err != nil {
		return p, err
	}
	for _, c := range p.Chunks {
		m.sent[filepath.Join(m.Dir, c.Folder, c.Name)] = c.Offset + int64(len(c.Data))
	}
	return p, nil
}

// growth is what the files have gained since the board last took some. One that cannot be read now is tried again.
func (m *Member) growth() (chunks []chunk, more bool) {
	room := int64(maxPulseBytes)
	for _, pattern := range m.Patterns {
		folder, names := filepath.Split(pattern)
		listing, _ := os.ReadDir(filepath.Join(m.Dir, folder))
		for _, entry := range listing {
			if wanted, _ := filepath.Match(names, entry.Name()); !wanted {
				continue
			}
			path := filepath.Join(m.Dir, folder, entry.Name())
			data, err := readFrom(path, m.sent[path], room)
			if err != nil || len(data) == 0 {
				continue
			}
			chunks = append(chunks, chunk{filepath.Clean(folder), entry.Name(), m.sent[path], data})
			if room -= int64(len(data)); room == 0 {
				return chunks, true
			}
		}
	}
	return chunks, false
}

func readFrom(path string, offset, most int64) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil || info.Size() <= offset {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, min(most, info.Size()-offset))
	_, err = file.ReadAt(data, offset)
	return data, err
}
