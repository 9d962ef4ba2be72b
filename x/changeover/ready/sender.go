// Package ready is a validator's part in a changeover. After each block a [Sender] asks the chain what that wants of the
// validator, and answers with a heartbeat if the node is fit to sign. When the node is stopped, it gives notice.
//
// A heartbeat holds the app hash that the node computed for a recent height, which it cannot know without the state.
// Every kind of node uses this package. [Stock] runs a sender for one that it knows only by CometBFT's RPC.
package ready

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"

	"example.org/changeover/x/changeover/types"
)

// Status is what the chain wants of a validator.
type Status = types.QueryValidatorStatusResponse

// ErrBehind is why a node that has not caught up sends no heartbeat.
var ErrBehind = errors.New("catching up")

var errAskedToLeave = errors.New("`leave` was run in its home: restart the node to take that back")

// A Tip is where a node is.
type Tip struct {
	// Height is that of the last block that the application has committed, at the time Committed.
	Height    int64
	Committed time.Time
	// Following is set if the node has caught up, and takes part in consensus.
	Following bool
	// Pace is the usual time between blocks. Overdue is set once the next is late, and Halted if the application has refused it.
	Pace            time.Duration
	Overdue, Halted bool
}

// A Node is what a sender needs of the node that has the validator's key.
type Node interface {
	Tip() Tip
	// Next returns a channel that is closed after the next commit.
	Next() <-chan struct{}
	Query(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)
	// AppHash returns what the node computed by executing a height, or nil if it did not.
	AppHash(height int64) []byte
	// Unfit says why a node that is following would still not sign, or returns nil.
	Unfit(Status) error
	// Rival says why another node may be the one that signs with the key, or returns nil. That one's notice would be false.
	Rival() error
	// Backlog reports whether more transactions wait than the next few blocks will take.
	Backlog() bool
	// Submit puts a transaction in the mempool.
	Submit(tx []byte) error
}

// A Logger takes a message, and then keys and values.
type Logger interface {
	Info(message string, keysAndValues ...any)
	Error(message string, keysAndValues ...any)
}

// Config is what a [Sender] reads and acts on.
type Config struct {
	ChainID string
	// Address is that of the consensus key, and Prefix that of the chain's accounts.
	Address crypto.Address
	Prefix  string
	// Key is the consensus key. If that is with a remote signer, Grant is set instead. It returns the signer's latest
	// leave for another key to sign heartbeats, or nil if there is none yet, and asks for a newer one at a height that is decided.
	Key   crypto.PrivKey
	Grant func(to crypto.PubKey, decided int64) (*types.HeartbeatKeyGrant, error)

	Node Node
	// Home, if set, is the node's folder, through which [Leave] reaches the sender.
	Home string
	// CarriesLastBlock is for a node whose set can commit the last block before the new set has it. If outgoing, it stays until it may leave.
	CarriesLastBlock bool
	// Observe, if set, is shown what the chain says after each block.
	Observe func(Tip, Status)
	Watch   *Watch
	Log     Logger
}

// A Sender is safe for concurrent use.
type Sender struct {
	cfg         Config
	key         crypto.PrivKey // signs the heartbeats
	request     leaveRequest
	noticeEnded chan struct{} // closed once a stop makes no more calls to the node
	leaving     atomic.Bool   // from then on a heartbeat would undo the notice
	arriving    atomic.Bool   // a heartbeat is on its way that will undo an earlier stop's notice, or may gain a seat
	overlapping atomic.Bool
	barred      atomic.Bool

	mu    sync.Mutex
	grant *types.HeartbeatKeyGrant // the latest, if the key is with a remote signer
}

// New starts nothing.
func New(cfg Config) *Sender {
	s := &Sender{cfg: cfg, key: cfg.Key, request: newLeaveRequest(cfg.Home), noticeEnded: make(chan struct{})}
	if s.key == nil {
		s.key = ed25519.GenPrivKey() // it lives as long as this process, so there is no secret to keep
	}
	return s
}

// Run acts after every block, until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	var lastFailure string
	for {
		committed := s.cfg.Node.Next()
		err := s.act(ctx, s.cfg.Node.Tip())
		if failure := fmt.Sprint(err); failure != lastFailure && ctx.Err() == nil {
			if lastFailure = failure; err != nil {
				s.cfg.Log.Error("Cannot answer the chain's call for a heartbeat", "err", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-committed:
		}
	}
}

func (s *Sender) act(ctx context.Context, now Tip) error {
	if now.Height == 0 {
		return nil
	}
	status, err := s.status(ctx)
	if err != nil {
		s.cfg.Watch.Fail(err)
		return err
	}
	if s.cfg.Observe != nil {
		s.cfg.Observe(now, status)
	}
	if was := s.overlapping.Swap(status.Overlapping); status.Overlapping && !was {
		s.cfg.Log.Info("Keep this validator running until the overlap ends: the chain runs without it, but linked chains may need its votes", "height", now.Height)
	}
	if was := s.barred.Swap(status.Barred); status.Barred && !was {
		s.cfg.Log.Error("The chain has removed this validator for good, because its key has signed twice: find the second node that has the key", "address", s.cfg.Address.String())
	}
	switch {
	case s.leaving.Load():
		return nil
	case s.request.stands() && now.Following && status.NoticeHeight != 0:
		return s.sendNotice(now.Height, status)
	case s.request.stands():
		if !status.Returning { // a plan wants it, and may be a later one than it left
			s.noteCount(now.Height, status, errAskedToLeave)
		}
		return nil
	}
	obstacle := ErrBehind
	if now.Following {
		obstacle = s.cfg.Node.Unfit(status)
	}
	if obstacle == nil {
		s.keepGrantForNotice(now.Height, status)
		err = s.answer(status)
		obstacle = err
	}
	s.noteCount(now.Height, status, obstacle)
	return err
}

// noteCount logs each change in whether the chain counts this validator, and why not.
func (s *Sender) noteCount(height int64, status Status, obstacle error) {
	before := s.cfg.Watch.Verdict()
	switch now := s.cfg.Watch.Note(height, status, obstacle); {
	case now == before || errors.Is(obstacle, ErrBehind):
	case now.Overdue:
		s.cfg.Log.Error("The chain does not count this validator as ready", "reason", now.Why)
	case status.Unplanned:
		s.cfg.Log.Info("The chain does not count this node as a new validator", "reason", now.Why, "address", s.cfg.Address.String())
	case status.Counted:
		s.cfg.Log.Info("The chain counts this validator as ready")
	}
}
