package swarm

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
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
