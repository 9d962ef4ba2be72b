package archive

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"

	"example.org/changeover/node/internal/remote"
)

// Name is that of the archive's database.
const Name = "archive"

// Config holds an operator's choices. The zero value suits a chain that has always kept an archive.
type Config struct {
	// Since is the first height that the chain's nodes archived. Nothing older is asked for.
	Since int64
	// Patience is how long every peer must lack a packet's event before the archive counts as
	// complete without it. The default is five minutes.
	Patience time.Duration
	// TidyEvery is the time between two rounds of pruning. The default is a minute.
	TidyEvery time.Duration
	// BlockResults is asked for a block's whole results, before the archive offers its packet events alone.
	// The default is CometBFT's route.
	BlockResults func(env *rpccore.Environment, height *int64) (*coretypes.ResultBlockResults, error)
	// HandoffCopies is a folder that outlasts the node's data, for a copy of each handoff header. Without one, none is made.
	HandoffCopies string
	// Servers are asked for what the node's peers do not give.
	Servers remote.Servers
	// Listed reports whether the operator has named a peer. Any other, unless it is persistent, is a stranger.
	Listed func(p2p.ID) bool
	// InitialHeight is above 1 if the chain began from an export, which has the state of earlier packets and none of their events.
	InitialHeight int64
	// Vouched, if set, returns the last block whose events may be served.
	Vouched func() int64
	// Restart, if set, has the node start again, and so call [Archive.MendProposers].
	Restart func(reason string)
}

// Archive is one node's archive.
type Archive struct {
	config Config
	store  *store
	ledger AppState
	logger log.Logger

	comet   cometStores
	reactor *reactor

	setChanged atomic.Int64 // the last block recorded that names another set than its own, as a handoff block does
	waitsAt    atomic.Int32 // see ringRemoves
}

// Open opens the archive that db holds. The caller closes db, once the node has stopped.
func Open(db dbm.DB, ledger AppState, config Config, logger log.Logger) (*Archive, error) {
	store, err := openStore(db)
	if err != nil {
		return nil, fmt.Errorf("opening the archive: %w", err)
	}
	config.Patience = cmp.Or(config.Patience, 5*time.Minute)
	config.TidyEvery = cmp.Or(config.TidyEvery, time.Minute)
	if config.BlockResults == nil {
		config.BlockResults = func(env *rpccore.Environment, height *int64) (*coretypes.ResultBlockResults, error) {
			return env.BlockResults(nil, height)
		}
	}
	archive := &Archive{config: config, store: store, ledger: ledger, logger: logger}
	archive.reactor = newReactor(archive)
	return archive, nil
}

// Complete reports whether the chain could lose every other node and no link would miss anything.
func (a *Archive) Complete() bool {
	extent := a.Extent()
	return extent.BlocksComplete && extent.PacketsComplete
}

// Lack says why the archive is not complete, or nil if it is.
func (a *Archive) Lack() error {
	switch {
	case a.Complete():
		return nil
	case len(a.reactor.peers.those(func(*peer) bool { return true })) > 0:
	case len(a.config.Servers) == 0:
		return errNoSource
	default:
		return errors.New("its archive is being filled in from its rpc_servers, since none of its peers keeps one: see that they have the old blocks")
	}
	return errors.New("its archive is still being filled in")
}

var errNoSource = errors.New("its archive cannot be filled in, since none of its peers keeps one: connect it to a node that does")

// Extent says how much the archive holds.
func (a *Archive) Extent() Extent {
	return a.store.currentExtent()
}

// packetsAreWhole reports whether every packet that state commits to is held, or is in a gap.
func (e Extent) packetsAreWhole() bool {
	return e.BlocksComplete && e.PacketsComplete && !e.PacketsUnchecked
}

// holds reports whether height lies in the unbroken run of light blocks that ends at the tip.
func (e Extent) holds(height int64) bool {
	return e.Lowest <= height && height < e.Executed
}
