package tip

import (
	"context"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/internal/wait"
)

const (
	// StallChannel carries word of who is waiting for the next block. It is the last of the 16 that CometBFT lets a node have.
	StallChannel = 0x76

	askEvery = 250 * time.Millisecond
	// AskAhead is how long before a block is overdue the asking begins, so that the answer is there by then.
	AskAhead = 2 * time.Second
)

// Stall finds out, when a block is late, whether it is late for the validators too. It sends nothing while blocks come.
type Stall struct {
	p2p.BaseReactor
	self   cmttypes.Address
	view   func() View
	states sm.Store
	born   time.Time

	mu      sync.Mutex
	waiting waiting
}

// NewStall returns the reactor of a node with a consensus address.
func NewStall(self cmttypes.Address, view func() View, states sm.Store) *Stall {
	s := &Stall{self: self, view: view, states: states, born: time.Now()}
	s.BaseReactor = *p2p.NewBaseReactor("Stall", s)
	return s
}

// GetChannels gives the few bytes a high priority: they matter most on a link that is full.
func (s *Stall) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{
		ID: StallChannel, Priority: 10, SendQueueCapacity: 4, RecvMessageCapacity: cmttypes.MaxVotesCount + 128, MessageType: &Word{},
	}}
}

// Run asks the peers whenever the next block is late, until ctx ends.
func (s *Stall) Run(ctx context.Context) {
	var loaded int64
	for wait.Sleep(ctx, askEvery) {
		v := s.view()
		if v.blockAge() < -AskAhead || v.BlockSyncing {
			continue
		}
		if loaded != v.Height {
			if state, err := s.states.Load(); err == nil && !state.IsEmpty() {
				loaded = state.LastBlockHeight
				s.mu.Lock()
				s.waiting.moveTo(loaded, state.NextValidators, s.self)
				s.mu.Unlock()
			}
		}
		s.mu.Lock()
		s.attend(v)
		s.waiting.count()
		s.mu.Unlock()
		for _, peer := range s.Switch.Peers().List() {
			peer.TrySend(p2p.Envelope{ChannelID: StallChannel, Message: &Word{Asked: int64(time.Since(s.born))}})
		}
	}
}

// attend leaves out a node that has moved on, or that was further on before it lost its disk.
func (s *Stall) attend(v View) {
	if v.Height == s.waiting.height && v.Height >= v.Reached {
		s.waiting.attend(v.Now)
	}
}

// Receive answers a question, or notes an answer.
func (s *Stall) Receive(e p2p.Envelope) {
	word := e.Message.(*Word)
	if len(word.Set) > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		if asked := s.born.Add(time.Duration(word.Asked)); asked.Before(time.Now()) {
			s.waiting.hear(word, asked)
		}
		return
	}
	v := s.view()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting.set != nil {
		s.attend(v)
		answer := s.waiting.tell(time.Now())
		answer.Asked = word.Asked
		e.Src.TrySend(p2p.Envelope{ChannelID: StallChannel, Message: answer})
	}
}

// Asking reports whether the next block is late enough to have been saved elsewhere, and too few validators have yet said otherwise.
// Unless they do, or the block comes, Explains turns false within AskAhead.
func (s *Stall) Asking(v View) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return v.blockAge() >= -AskAhead && !s.waiting.stalled(v.Now)
}

// Explains reports whether the node can be sure that it lacks none but the newest blocks: either
// its last is recent, or a third of the power was lately waiting with it.
func (s *Stall) Explains(v View) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !v.Slow() || s.waiting.stalled(v.Now)
}
