package swarm

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A slowLink brings each answer one changeset at a time, with pauses, until it sees two requests at once.
type slowLink struct {
	open    atomic.Int64
	abreast atomic.Bool
	spoil   func(changeset []byte) (sent []byte) // once it has; may be nil
}

func (l *slowLink) serve(w http.ResponseWriter, r *http.Request, honest http.Handler) {
	defer l.open.Add(-1)
	if l.open.Add(1) > 1 {
		l.abreast.Store(true)
	}
	answer := httptest.NewRecorder()
	honest.ServeHTTP(answer, r)
	for frames := bytes.NewReader(answer.Body.Bytes()); r.Context().Err() == nil; {
		changeset, err := readFrame(nil, frames, maxLargeBytes)
		if !l.abreast.Load() {
			time.Sleep(slowAfter / 20)
		} else if l.spoil != nil {
			changeset = l.spoil(changeset)
		}
		if err == io.EOF || changeset == nil || writeFrame(w, changeset) != nil { //nolint:errorlint // as readFrame returns it
			return
		}
		_ = http.NewResponseController(w).Flush()
	}
}

func TestChangesetsComeOverSeveralConnectionsIfOneIsSlow(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func([]byte) []byte{
		"honest":     nil,
		"one lies":   func(changeset []byte) []byte { return append(changeset[:len(changeset)/2:len(changeset)/2], 1) },
		"one leaves": func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newChain(t, 25)
			sound, other := &slowLink{}, &slowLink{spoil: spoil}
			sources, joiner := []*member{c.validator(on(PathChangesets, sound.serve)), c.validator(on(PathChangesets, other.serve))}, c.member(false)
			joiner.mustJoin(sources...)
			for _, source := range sources {
				source.shelf.status(20, time.Now(), true)
			}
			c.advance(150)
			require.Zero(t, joiner.mustJoin(sources...).begun, "changesets will do")
			require.True(t, sound.abreast.Load() || other.abreast.Load(), "they all came over one connection")
		})
	}
}

// Runs that share a narrow link all take long, and so do those of large changesets. To give them up would throw away what they have brought.
func TestRunsThatAreAllSlowAreNotGivenUp(t *testing.T) {
	t.Parallel()
	var link slowLink
	var givenUp atomic.Bool
	opened := make(chan struct{})
	openLater := sync.OnceFunc(func() { time.AfterFunc(turnLimit+time.Second, func() { close(opened) }) })
	c := newChain(t, 25)
	source, joiner := c.validator(on(PathChangesets, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		request, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(request)); decodeCount(request, runLength+1) == runLength {
			link.abreast.Store(true)
			openLater()
			select {
			case <-opened:
			case <-r.Context().Done():
				givenUp.Store(true)
			}
		}
		link.serve(w, r, honest)
	})), c.member(false)
	joiner.mustJoin(source)
	source.shelf.status(20, time.Now(), true)
	c.advance(150)
	require.Zero(t, joiner.mustJoin(source).begun, "changesets will do")
	require.True(t, link.abreast.Load(), "they all came over one connection")
	require.False(t, givenUp.Load())
}

func TestAConnectionThatBringsOneChangesetInATurnIsSlow(t *testing.T) {
	t.Parallel()
	var dragging, abreast atomic.Bool
	c := newChain(t, 25)
	source, joiner := c.validator(on(PathChangesets, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		request, _ := io.ReadAll(r.Body)
		count := decodeCount(request, runLength+1)
		abreast.CompareAndSwap(false, count == runLength)
		if dragging.Load() && !abreast.Load() {
			request = encodeCount(1)
			defer func() { _ = http.NewResponseController(w).Flush(); <-r.Context().Done() }()
		}
		r.Body = io.NopCloser(bytes.NewReader(request))
		honest.ServeHTTP(w, r)
	})), c.member(false)
	joiner.mustJoin(source)
	source.shelf.status(20, time.Now(), true)
	c.advance(150)
	dragging.Store(true)
	require.Zero(t, joiner.mustJoin(source).begun, "changesets will do")
	require.True(t, abreast.Load(), "they all came over one connection")
}

// Runs are dealt out evenly, so slow peers that are in the majority would otherwise set the pace for good.
func TestSlowPeersAreGivenUpIfAnotherIsFarFaster(t *testing.T) {
	t.Parallel()
	var link slowLink
	var opened, givenUp atomic.Bool
	slow := on(PathChangesets, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
		request, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(request)); decodeCount(request, runLength+1) == runLength && !opened.Load() {
			link.abreast.Store(true)
			select {
			case <-time.After(silenceLimit - time.Second):
			case <-r.Context().Done():
				givenUp.CompareAndSwap(false, !opened.Load())
			}
			opened.Store(true)
		}
		link.serve(w, r, honest)
	})
	c := newChain(t, 25)
	first, second, fast, joiner := c.validator(slow), c.validator(slow), c.validator(on(PathChangesets, link.serve)), c.member(false)
	joiner.mustJoin(first, second, fast)
	first.shelf.status(20, time.Now(), true)
	second.shelf.status(20, time.Now(), true)
	fast.shelf.status(20, time.Now(), true)
	c.advance(150)
	require.Zero(t, joiner.mustJoin(first, second, fast).begun, "changesets will do")
	require.True(t, givenUp.Load())
}
