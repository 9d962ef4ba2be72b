// Package transition is a validator's part in a changeover. After each block it asks the chain what that wants of the
// validator, and answers with a heartbeat if the node is fit to sign. When the node is stopped, it gives notice.
//
// Package heartbeat carries those messages to a block, and package lastblock holds the old set's last one.
package transition

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/heartbeat"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

// Tip is where the chain is.
type Tip interface {
	Now() tip.Snapshot
	Next() <-chan struct{}
	StandBy(bool)
}

// App is the node's own application.
type App interface {
	Query(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)
}

// Executed knows what the node computed for recent heights.
type Executed interface {
	// AppHash is nil for a height that this process did not execute.
	AppHash(height int64) []byte
}

// Mempool takes heartbeats, and must have passed on what it accepted before the validator may leave.
type Mempool interface {
	SubmitHeartbeat(tx []byte) error
	Size() int
	// Follow is shown what the chain says after each block.
	Follow(types.QueryValidatorStatusResponse)
	// Drained reports whether all that it held when it was first released has gone.
	Drained(released bool) bool
}

// Guard stands before the consensus key.
type Guard interface {
	// Doubt says why it is withholding signatures, if it is.
	Doubt() error
	// Grant returns the latest leave that the key has given to another, or nil, and asks for a newer one.
	Grant(to crypto.PubKey, decided int64) (*types.HeartbeatKeyGrant, error)
}

// Archive is the headers and packets that a ready validator must be able to serve.
type Archive interface {
	Complete() bool
	Lack() error
}

// Config is what a [Readiness] reads and acts on.
type Config struct {
	ChainID string
	Address crypto.Address
	// Key is the consensus key, or nil if that is with a remote signer.
	Key crypto.PrivKey
	// BlockTimeTolerance is that of config.toml.
	BlockTimeTolerance time.Duration

	Tip      Tip
	Blocks   comet.Blocks
	App      App
	Executed Executed
	Mempool  Mempool
	Guard    Guard
	Archive  Archive // nil if it is turned off
	// Watch is shown each block by the application.
	Watch *heartbeat.Watch
	// ClaimReady, if set and while it returns true, stands in for the node's own judgement. Only rehearsals set it.
	ClaimReady func() bool
	Log        log.Logger
}

// Readiness is safe for concurrent use.
type Readiness struct {
	cfg       Config
	validator heartbeat.Validator
	armed     atomic.Value // of []types.Validator
	mayLeave  atomic.Bool
	leaving   atomic.Bool // from then on a heartbeat would undo the notice
	arriving  atomic.Bool // a heartbeat is on its way that will undo an earlier stop's notice, or may gain a seat

	mu    sync.Mutex
	grant *types.HeartbeatKeyGrant // the latest, if the key is with a remote signer
}

// New starts nothing.
func New(cfg Config) *Readiness {
	r := &Readiness{cfg: cfg}
	r.validator = heartbeat.Validator{
		ChainID: cfg.ChainID, Address: cfg.Address, Key: cfg.Key, Query: cfg.App.Query, AppHash: cfg.Executed.AppHash,
		Backlog: func() bool { return recentTraffic(cfg.Blocks).fallsShortOf(cfg.Mempool.Size()) },
		Submit: func(tx []byte) error {
			cfg.Watch.Sent(tx)
			return cfg.Mempool.SubmitHeartbeat(tx)
		},
	}
	if cfg.Key == nil {
		r.validator.Key = ed25519.GenPrivKey() // it lives as long as this process, so there is no secret to keep
		r.validator.Grant = r.renewGrant
	}
	return r
}

// MayLeave reports whether the chain needs nothing more of this validator.
func (r *Readiness) MayLeave() bool { return r.mayLeave.Load() }

// Armed is the planned set, while the gate is armed.
func (r *Readiness) Armed() []types.Validator {
	armed, _ := r.armed.Load().([]types.Validator)
	return armed
}

// Run acts after every block, until ctx ends.
func (r *Readiness) Run(ctx context.Context) {
	var lastFailure string
	for {
		committed := r.cfg.Tip.Next()
		err := r.act(ctx, r.cfg.Tip.Now())
		if failure := fmt.Sprint(err); failure != lastFailure {
			if lastFailure = failure; err != nil {
				r.cfg.Log.Error("Cannot answer the chain's call for a heartbeat", "err", err)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-committed:
		}
	}
}

func (r *Readiness) act(ctx context.Context, now tip.Snapshot) error {
	if now.Height == 0 {
		return nil
	}
	status, err := r.validator.Status(ctx)
	if err != nil {
		return err
	}
	r.armed.Store(status.Armed)
	r.cfg.Tip.StandBy(tip.IsBystander(status, types.AddressOf(r.cfg.Address)))
	r.cfg.Mempool.Follow(status) // even on a node that is behind: it may find itself at the tip with no further block, in a stall
	claims := r.cfg.ClaimReady != nil && r.cfg.ClaimReady()
	if now.Standing >= tip.Following || claims {
		r.noteRelease(now.Height, status)
	}
	if r.leaving.Load() {
		return nil
	}
	obstacle := r.unfit(now, status.Returning)
	if obstacle == nil || claims {
		r.keepGrantForNotice(now.Height, status)
		err = r.answer(status)
		obstacle = err
	}
	r.noteCount(now.Height, status, obstacle)
	return err
}

func (r *Readiness) answer(status types.QueryValidatorStatusResponse) error {
	r.arriving.Store(!status.Counted && status.HeartbeatHeight != 0)
	if r.leaving.Load() { // a stop that has just begun may not have seen that
		return nil
	}
	return r.validator.Answer(status)
}

// unfit says why the node cannot claim what a heartbeat does, or nil if it can.
func (r *Readiness) unfit(now tip.Snapshot, returning bool) error {
	switch {
	case now.Standing < tip.Following: // a heartbeat names its height, so the chain can tell an old one
		return tip.ErrCatchingUp
	case r.cfg.Archive != nil && !r.cfg.Archive.Complete():
		return r.cfg.Archive.Lack()
	}
	if err := r.cfg.Guard.Doubt(); err != nil {
		return fmt.Errorf("the signing guard is withholding signatures: %w", err)
	}
	return checkClock(now.View, r.cfg.BlockTimeTolerance, returning)
}

func (r *Readiness) noteRelease(height int64, status types.QueryValidatorStatusResponse) {
	mayLeave := r.cfg.Mempool.Drained(status.MayLeave)
	if was := r.mayLeave.Swap(mayLeave); mayLeave && !was {
		r.cfg.Log.Info("This validator may leave: the new set has committed a block, and what this node had accepted by then is saved", "height", height)
	}
}

// noteCount logs each change in whether the chain counts this validator, and why not.
func (r *Readiness) noteCount(height int64, status types.QueryValidatorStatusResponse, obstacle error) {
	before := r.cfg.Watch.Verdict()
	switch now := r.cfg.Watch.Note(height, status, obstacle); {
	case now == before || errors.Is(obstacle, tip.ErrCatchingUp):
	case now.Overdue:
		r.cfg.Log.Error("The chain does not count this validator as ready", "reason", now.Why)
	case status.Unplanned:
		r.cfg.Log.Info("The chain does not count this node as a new validator", "reason", now.Why, "address", r.cfg.Address)
	case status.Counted:
		r.cfg.Log.Info("The chain counts this validator as ready")
	}
}
