package rpc

import (
	"reflect"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/cometbft/cometbft/libs/pubsub"

	"example.org/changeover/internal/results"
)

// speltBytes is about a full block's events. Subscribers that are further apart than that share nothing.
const speltBytes = 32 << 20

// A speller encodes each event once for all its subscribers, who come for it at about the same moment.
// The garbage collector may take what it keeps. The zero value is ready for use.
type speller struct {
	mu     sync.Mutex
	recent weak.Pointer[spellings]
}

type spellings struct {
	// The bus gives each subscriber the same map of attributes, so an event is known by where that is in memory.
	byEvent map[uintptr]*spelling
	bytes   atomic.Int64
}

type spelling struct {
	event pubsub.Message // so that no other takes its place in memory
	once  sync.Once
	text  []byte
	err   error
}

// spell returns what follows the query. It must not be changed.
func (s *speller) spell(event pubsub.Message) ([]byte, error) {
	recent, spelt := s.find(event)
	spelt.once.Do(func() {
		spelt.text, spelt.err = results.EncodeEvent(spelt.event.Data(), spelt.event.Events())
		recent.bytes.Add(int64(cap(spelt.text)))
	})
	return spelt.text, spelt.err
}

func (s *speller) find(event pubsub.Message) (*spellings, *spelling) {
	s.mu.Lock()
	defer s.mu.Unlock()
	recent, key := s.recent.Value(), reflect.ValueOf(event.Events()).Pointer()
	if recent == nil || recent.byEvent[key] == nil && recent.bytes.Load() > speltBytes {
		recent = &spellings{byEvent: map[uintptr]*spelling{}}
		s.recent = weak.Make(recent)
	}
	if recent.byEvent[key] == nil {
		recent.byEvent[key] = &spelling{event: event}
	}
	return recent, recent.byEvent[key]
}
