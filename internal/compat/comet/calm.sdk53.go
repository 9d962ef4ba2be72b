package comet

import (
	"errors"
	"reflect"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/service"
	cmtsync "github.com/cometbft/cometbft/libs/sync"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/internal/private"
	"example.org/changeover/internal/wait"
)

// Calm has a reactor that is not running yet copy the round's state when that changes, as later releases do.
// This one copies it every 100 µs, so that an idle process never sleeps.
func Calm(reactor *ConsensusReactor, state *Consensus) error {
	c := &calm{ConsensusReactor: reactor, state: state, changed: make(chan struct{}, 1)}
	var errs [3]error
	c.copied, errs[0] = private.Field[*RoundState](reactor, "rs")
	c.lock, errs[1] = private.Field[cmtsync.RWMutex](reactor, "mtx")
	queue := private.Value(reflect.ValueOf(state), "statsMsgQueue")
	if queue.Kind() != reflect.Chan {
		_, errs[2] = private.At[chan any](queue, "consensus's queue of useful messages")
	}
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	c.useful = reflect.NewAt(queue.Type(), queue.Addr().UnsafePointer()).Elem()
	reactor.BaseService = *service.NewBaseService(reactor.Logger, "Consensus", c)
	return Overhear(state, "calm", func(*RoundState) { wait.Ring(c.changed) }, func(*types.Vote) {})
}

type calm struct {
	*ConsensusReactor
	state   *Consensus
	changed chan struct{}
	copied  **RoundState
	lock    *cmtsync.RWMutex
	useful  reflect.Value // a channel of the votes and parts that consensus has added. It waits if that is full.
}

// OnStart leaves it to a second reactor to tell peers of each step and vote. That one never runs, so the goroutines that it starts end at once.
func (c *calm) OnStart() error {
	crier := consensus.NewReactor(c.state, true)
	crier.SetSwitch(c.Switch)
	if err := crier.OnStart(); err != nil {
		return err
	}
	go c.keepCopy()
	go c.creditPeers()
	if c.WaitSync() {
		return nil
	}
	defer wait.Ring(c.changed)
	return c.state.Start()
}

func (c *calm) keepCopy() {
	for {
		select {
		case <-c.Quit():
			return
		case <-c.changed:
		}
		now := c.state.GetRoundState()
		c.lock.Lock()
		*c.copied = now
		c.lock.Unlock()
	}
}

// creditPeers tells the address book of those that are often the first to bring something.
func (c *calm) creditPeers() {
	const often = 10_000
	cases := []reflect.SelectCase{{Dir: reflect.SelectRecv, Chan: c.useful}, {Dir: reflect.SelectRecv, Chan: reflect.ValueOf(c.Quit())}}
	for {
		_, message, open := reflect.Select(cases)
		if !open {
			return
		}
		wait.Ring(c.changed)
		peer := c.Switch.Peers().Get(p2p.ID(message.FieldByName("PeerID").String()))
		if peer == nil {
			continue
		}
		known := peer.Get(types.PeerStateKey).(*PeerState)
		count := known.RecordBlockPart
		if _, isVote := message.FieldByName("Msg").Interface().(*VoteMessage); isVote {
			count = known.RecordVote
		}
		if count()%often == 0 {
			c.Switch.MarkPeerAsGood(peer)
		}
	}
}
