// Package join gives a node that has no state one from its peers.
//
// It speaks CometBFT's state sync protocol, takes the SDK's snapshots, and has
// CometBFT's light client vouch for them. Only the order differs from stock:
// nothing is imported until the whole snapshot has been verified, so a false one
// costs its download and no more. And it runs before the node is built, so the
// node only ever starts from a state that is complete.
package join

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/p2p"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/statesync"
	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	retryInterval    = 300 * time.Millisecond
	complainInterval = 10 * time.Second
	vouchTimeout     = 30 * time.Second
)

// ErrNoSnapshot means that patience ran out.
var ErrNoSnapshot = errors.New("no peer offered a snapshot that could be used")

// Config says where to find a state, and what to do with it.
type Config struct {
	Comet   *cmtconfig.Config
	Genesis *cmttypes.GenesisDoc
	NodeKey *p2p.NodeKey
	Trust   light.TrustOptions
	// Dir is for chunks on their way in. It is deleted afterwards.
	Dir string
	// Patience is how long to go on starting new attempts. Zero means for ever.
	Patience time.Duration
	// KeepPeers dials the node's persistent peers until its context ends.
	KeepPeers func(context.Context, *p2p.Switch)
	// Import loads a verified snapshot into the application. If it fails, another is tried.
	Import   func(snapshot snapshottypes.Snapshot, chunk func(index uint32) ([]byte, error)) error
	Progress *Progress
	Log      log.Logger
}

// Progress counts the bytes of the snapshot being fetched. Total is an upper bound until the first chunk is in.
type Progress struct{ Bytes, Total atomic.Int64 }

// Result is CometBFT's half of the state that was imported.
type Result struct {
	State  sm.State
	Commit *cmttypes.Commit
}

// Run tries the peers' snapshots until one has been verified and imported.
func Run(ctx context.Context, config Config) (Result, error) {
	peers := newReactor(config.Comet.StateSync.MaxSnapshotChunks)
	disconnect, err := connect(ctx, config, peers)
	if err != nil {
		return Result{}, err
	}
	defer disconnect()
	defer os.RemoveAll(config.Dir)

	config.Log.Info("Looking for a snapshot", "trusted_height", config.Trust.Height)
	complained := time.Now()
	for began := time.Now(); config.Patience == 0 || time.Since(began) < config.Patience; {
		select {
		case <-ctx.Done():
			return Result{}, ctx.Err()
		case <-time.After(retryInterval):
		}
		offer, ok := peers.offers.best(time.Now())
		if !ok {
			if time.Since(complained) > complainInterval {
				complained = time.Now()
				config.Log.Info("No peer offers a snapshot yet", "peers", peers.Switch.Peers().Size())
			}
			continue
		}
		result, err := attempt(ctx, config, peers, offer)
		if err == nil {
			return result, nil
		}
		config.Log.Error("Cannot use a snapshot", "height", offer.Height, "err", err)
		peers.offers.failed(offer.id, errors.Is(err, errFalse))
	}
	return Result{}, ErrNoSnapshot
}

func attempt(ctx context.Context, config Config, peers *reactor, offer offer) (Result, error) {
	result, err := vouch(ctx, config, offer.Height)
	if err != nil {
		return Result{}, fmt.Errorf("the light client cannot vouch for its height: %w", err)
	}
	config.Log.Info("Fetching a snapshot", "height", offer.Height, "chunks", offer.Chunks)
	began := time.Now()
	chunks, err := newSpool(config.Dir)
	if err != nil {
		return Result{}, err
	}
	if err := newDownload(config, peers, offer, chunks).run(ctx); err != nil {
		return Result{}, err
	}
	fetched := time.Now()
	if err := chunks.verify(offer.Snapshot, result.State.AppHash); err != nil {
		return Result{}, err
	}
	verified := time.Now()
	if err := config.Import(offer.Snapshot, chunks.read); err != nil {
		return Result{}, fmt.Errorf("import: %w", err)
	}
	config.Log.Info("Imported a verified snapshot", "height", offer.Height, "bytes", config.Progress.Bytes.Load(),
		"fetch", fetched.Sub(began).String(), "verify", verified.Sub(fetched).String(), "import", time.Since(verified).String())
	return result, nil
}

// vouch returns what the chain's validators signed about a height. It needs the
// two blocks after it too, so on a stalled chain the newest snapshot may not do.
// The light client is new each time, since it drops for good any server that fails it once.
func vouch(ctx context.Context, config Config, height uint64) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	provider, err := statesync.NewLightClientStateProvider(ctx, config.Genesis.ChainID, sm.InitStateVersion,
		config.Genesis.InitialHeight, config.Comet.StateSync.RPCServers, config.Trust, log.NewNopLogger())
	if err != nil {
		return Result{}, err
	}
	state, err := provider.State(ctx, height)
	if err != nil {
		return Result{}, err
	}
	commit, err := provider.Commit(ctx, height)
	if err != nil {
		return Result{}, err
	}
	// The light client stops at a quorum of signatures. Consensus reads them all, and panics at a bad one.
	return Result{state, commit}, state.LastValidators.VerifyCommit(state.ChainID, state.LastBlockID, state.LastBlockHeight, commit)
}
