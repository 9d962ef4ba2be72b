// Package transition is what our nodes add to package ready: their own tests of being fit to sign, and of being free to leave.
// Package lastblock holds the old set's last block.
package transition

import (
	"context"
	"sync/atomic"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/ready"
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
	// StandBy is told after each block whether the node is a bystander.
	StandBy(bool)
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
	Home    string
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
	// IsMinor reports whether the node is a small validator of a large set, whose turn to propose is not near.
	IsMinor func() bool
	// Watch is shown each block by the application.
	Watch *ready.Watch
	// ClaimReady, if set and while it returns true, stands in for the node's own judgement. Only rehearsals set it.
	ClaimReady func() bool
	Log        log.Logger
}

// Readiness is safe for concurrent use.
type Readiness struct {
	*ready.Sender
	cfg      Config
	armed    atomic.Value // of []types.Validator
	mayLeave atomic.Bool
}

// New starts nothing.
func New(cfg Config) *Readiness {
	r := &Readiness{cfg: cfg}
	r.Sender = ready.New(ready.Config{
		ChainID: cfg.ChainID, Address: cfg.Address, Prefix: sdk.GetConfig().GetBech32AccountAddrPrefix(), Key: cfg.Key,
		Grant: func(to crypto.PubKey, decided int64) (*types.HeartbeatKeyGrant, error) {
			return cfg.Guard.Grant(to, decided)
		},
		Node: ownNode{cfg.App, cfg.Executed, cfg}, Home: cfg.Home, Observe: r.observe, Watch: cfg.Watch, Log: cfg.Log,
	})
	return r
}

// MayLeave reports whether the chain needs nothing more of this validator.
func (r *Readiness) MayLeave() bool { return r.mayLeave.Load() }

// Armed is the planned set, while the gate is armed.
func (r *Readiness) Armed() []types.Validator {
	armed, _ := r.armed.Load().([]types.Validator)
	return armed
}

func (r *Readiness) observe(now ready.Tip, status types.QueryValidatorStatusResponse) {
	r.armed.Store(status.Armed)
	standsBy := tip.IsBystander(status, types.AddressOf(r.cfg.Address), r.cfg.IsMinor())
	r.cfg.Tip.StandBy(standsBy)
	r.cfg.Mempool.StandBy(standsBy) // even on a node that is behind: it may find itself at the tip with no further block, in a stall
	if now.Following {
		r.noteRelease(now.Height, status)
	}
}

func (r *Readiness) noteRelease(height int64, status types.QueryValidatorStatusResponse) {
	mayLeave := r.cfg.Mempool.Drained(status.MayLeave)
	if was := r.mayLeave.Swap(mayLeave); mayLeave && !was && !status.Barred {
		r.cfg.Log.Info("This validator may leave: the new set has committed a block, and what this node had accepted by then is saved", "height", height)
	}
}
