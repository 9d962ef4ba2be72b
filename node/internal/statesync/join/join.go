// Package join gives a node that has no state one from its peers, and has CometBFT's light client vouch
// for it. It runs before the node is built, so the node only ever starts from a state that is complete.
//
// A node on the chunked store gets it from the swarm. Any other takes one of the SDK's snapshots by CometBFT's
// state sync protocol, and so does one whose peers have nothing else. Only the order differs from stock: nothing
// is imported until the whole snapshot has been verified, so a false one costs its download and no more.
package join

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/light"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/extension"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

const (
	// gatherPeers lets most peers answer before the first is believed.
	gatherPeers      = 400 * time.Millisecond
	retryInterval    = 300 * time.Millisecond
	complainInterval = 10 * time.Second
	// swarmPatience is how long the swarm must have nothing before a snapshot is taken instead.
	swarmPatience = 5 * time.Second
	// A node that holds a state goes back to it after both so long and so many attempts, of which a liar may cost a few.
	holderPatience = 3 * swarmPatience
	holderAttempts = 8
)

// ProofBlocks is how many blocks a joiner needs after a state.
const ProofBlocks = 2

// ErrNothingOffered means that patience ran out.
var ErrNothingOffered = errors.New("no peer offered a state that could be used")

// errTooNew is usual for the newest snapshot, and passes with the next blocks.
var errTooNew = errors.New("it has yet to get the blocks that prove that height")

// Config says where to find a state, and what to do with it.
type Config struct {
	Comet   *cmtconfig.Config
	Genesis *cmttypes.GenesisDoc
	NodeKey *p2p.NodeKey
	Trust   light.TrustOptions
	// Listed reports whether the operator has named a peer.
	Listed func(p2p.ID) bool
	// Patience is how long to go on starting new attempts while the swarm has nothing. Zero means for ever.
	Patience time.Duration
	// WaitsAlone keeps patience from running out while the node has no peer at all.
	WaitsAlone bool
	// Unfollowed, if set, does so while no peer follows the chain, and is called from time to time to say that.
	Unfollowed func()
	// ChangesetsOnly is for a node that could execute blocks instead. It keeps its store, and soon gives up.
	ChangesetsOnly bool
	// Lowest is the height of the earliest state that will do.
	Lowest int64
	// Holds returns the height of a state that the node can go back to, or 0. While there is one,
	// only a later snapshot will do, and the search soon ends if nothing comes.
	Holds func() int64
	// KeepPeers dials the node's persistent peers until its context ends.
	KeepPeers func(context.Context, *p2p.Switch)
	Swarm     *Swarm // nil for a node on stock IAVL
	// Extensions are the application's snapshot extensions. With any, only a listed peer's snapshot will do.
	Extensions []string
	// Dir is for a snapshot's chunks and extensions' payloads on their way in. It is deleted afterwards.
	Dir string
	// Import loads a verified snapshot into the application, from a file for each chunk. If it fails, another is tried.
	Import   func(ctx context.Context, snapshot snapshottypes.Snapshot, chunks []string) error
	Progress *swarmseam.Progress
	Log      log.Logger
}

// Swarm is a node's part in the swarm.
type Swarm struct {
	Store  swarmseam.Folder
	Server swarmseam.Server
	Port   int
	// Peers are the servers to use. Without any, those of CometBFT's peers are.
	Peers []string
	// Interval is as in swarmseam.Search.
	Interval int64
	// Restore is as in swarmseam.Extensions.
	Restore func(context.Context, extension.Inventory, extension.Folder) error
}

// Result is CometBFT's half of the state that was imported.
type Result struct {
	State  comet.State
	Commit *cmttypes.Commit
	// NearTip is set if the state is only a few blocks old.
	NearTip bool
}

type joiner struct {
	Config
	light     *lightClient
	snapshots *reactor
	swarm     swarmseam.Client // may be nil

	lacksInventory bool // was why the swarm last failed
}

// Run tries what the peers offer until a state has been verified and imported.
func Run(ctx context.Context, config Config) (_ Result, err error) {
	j := &joiner{
		Config:    config,
		light:     config.lightClient(),
		snapshots: newReactor(config),
	}
	announcer := swarmseam.NewAnnouncer(0)
	if config.Swarm != nil {
		announcer = swarmseam.NewAnnouncer(config.Swarm.Port)
	}
	disconnect, err := connect(ctx, config, j.snapshots, announcer)
	if err != nil {
		return Result{}, err
	}
	defer disconnect()
	defer os.RemoveAll(config.Dir)
	if config.Swarm != nil {
		if j.swarm, err = j.enterSwarm(announcer); err != nil {
			return Result{}, err
		}
		defer func() { err = errors.Join(err, j.swarm.Close()) }()
		j.snapshots.offers.inSwarm = j.swarm.Offered
	}
	config.Log.Info("Looking for state", "trusted_height", config.Trust.Height)
	if config.ChangesetsOnly {
		return j.tryChangesets(ctx)
	}
	return j.persist(ctx)
}

func (c Config) held() int64 {
	if c.Holds == nil {
		return 0
	}
	return c.Holds()
}

// checkChainIsPastLowest is for the swarm, which gives the latest state that can be proven. While the chain halts for an upgrade, that is from before it.
func (c Config) checkChainIsPastLowest(ctx context.Context, light *lightClient) error {
	if c.Lowest == 0 {
		return nil
	}
	tip, err := light.tip(ctx)
	if err == nil && tip.Height < c.Lowest+ProofBlocks {
		err = fmt.Errorf("this binary needs a state of height %d or later, and the chain has no %d blocks after that yet", c.Lowest, ProofBlocks)
	}
	return err
}

func (c Config) lightClient() *lightClient {
	return &lightClient{genesis: c.Genesis, servers: c.Comet.StateSync.RPCServers, trust: c.Trust}
}

func (c Config) swarmPeers(announcer *swarmseam.Announcer) (all, listed func() []string) {
	if len(c.Swarm.Peers) > 0 {
		named := func() []string { return slices.Clone(c.Swarm.Peers) }
		return named, named
	}
	return announcer.Addresses, func() []string { return announcer.AddressesOf(c.Listed) }
}

func (j *joiner) enterSwarm(announcer *swarmseam.Announcer) (swarmseam.Client, error) {
	peers, listed := j.swarmPeers(announcer)
	var listedAt func(p2p.ID, string) bool
	if len(j.Swarm.Peers) == 0 {
		listedAt = func(id p2p.ID, address string) bool {
			return j.Listed(id) && slices.Contains(announcer.AddressesOf(func(peer p2p.ID) bool { return peer == id }), address)
		}
	}
	return j.Swarm.Server.NewClient(swarmseam.Search{
		Chain: j.Genesis.ChainID, Self: string(j.NodeKey.ID()), Peers: peers, Listed: listed, Tip: j.light.tip, Header: j.light.header,
		UnverifiedHeaders: j.light.unverifiedHeaders, Progress: j.Progress, Log: j.Log,
		ChangesetsOnly: j.ChangesetsOnly, ListedAt: listedAt, Interval: j.Swarm.Interval,
		Extensions: swarmseam.Extensions{Names: j.Extensions, Folder: extension.Folder(filepath.Join(j.Dir, "extensions")), Restore: j.Swarm.Restore},
	}, j.Swarm.Store)
}

func (j *joiner) persist(ctx context.Context) (Result, error) {
	barrenSince, complained, lastFailure := time.Now(), time.Now(), ""
	began, attempts, mostHeld := time.Now(), 0, int64(0)
	for pause := gatherPeers - j.light.warmUp(ctx); wait.Sleep(ctx, pause); pause = retryInterval {
		before := j.Progress.Read()
		result, err := j.fromSwarm(ctx)
		if now := j.Progress.Read(); now.Received > before.Received && now.Held > mostHeld && now.Held < now.Total {
			began, attempts, mostHeld = time.Now(), 0, now.Held // A large checkpoint may take many attempts, and going back loses what has come.
		}
		if !errors.Is(err, swarmseam.ErrNothingOffered) && !errors.Is(err, swarmseam.ErrEmptyOffer) {
			barrenSince = time.Now()
		} else if j.swarm == nil || time.Since(barrenSince) > swarmPatience {
			if imported, failure := j.fromSnapshot(ctx); !errors.Is(failure, swarmseam.ErrNothingOffered) {
				result, err = imported, failure
			}
		}
		if j.WaitsAlone && j.snapshots.Switch.Peers().Size() == 0 || j.unfollowed() {
			barrenSince = time.Now()
		}
		switch attempts++; {
		case err == nil:
			return result, nil
		case attempts >= holderAttempts && time.Since(began) > holderPatience && j.held() > 0:
			return Result{}, err
		case errors.Is(err, swarmseam.ErrNoSpace) && j.Patience == 0 && j.Progress.Read().Received == 0:
			return Result{}, err // Nothing is lost by stopping, and somebody is likely to be watching.
		case j.Patience > 0 && time.Since(barrenSince) > j.Patience:
			return Result{}, ErrNothingOffered
		case errors.Is(err, errTooNew) && time.Since(complained) <= complainInterval:
		case errors.Is(err, swarmseam.ErrNothingOffered):
			if time.Since(complained) > complainInterval {
				complained = time.Now()
				j.complainOfNothing()
			}
		case ctx.Err() == nil && (err.Error() != lastFailure || time.Since(complained) > complainInterval):
			complained, lastFailure = time.Now(), err.Error()
			j.Log.Error("Cannot use what the peers offer, and will try again", "err", err)
		}
	}
	return Result{}, ctx.Err()
}

// tryChangesets makes two attempts. Those do not count that come before the peers have had time to connect.
func (j *joiner) tryChangesets(ctx context.Context) (Result, error) {
	began, failed := time.Now(), false
	for pause := gatherPeers - j.light.warmUp(ctx); wait.Sleep(ctx, pause); pause = retryInterval {
		result, err := j.fromSwarm(ctx)
		if err == nil || failed {
			return result, err
		}
		failed = !errors.Is(err, swarmseam.ErrNothingOffered) || time.Since(began) > swarmPatience
	}
	return Result{}, ctx.Err()
}

func (j *joiner) unfollowed() bool { return j.Unfollowed != nil && !j.snapshots.hasFollower() }

func (j *joiner) complainOfNothing() {
	if j.unfollowed() {
		j.Unfollowed()
	} else if peers := j.snapshots.Switch.Peers().Size(); len(j.Extensions) > 0 {
		j.Log.Error("No listed peer offers state yet", "peers", peers, "why", onlyFromListed(j.Extensions))
	} else {
		j.Log.Info("No peer offers state yet", "peers", peers, "from_height", j.Lowest)
	}
}

func (j *joiner) fromSwarm(ctx context.Context) (Result, error) {
	if j.swarm == nil {
		return Result{}, swarmseam.ErrNothingOffered
	}
	if err := j.checkChainIsPastLowest(ctx, j.light); err != nil {
		return Result{}, err
	}
	height, appHash, err := j.swarm.Sync(ctx)
	// The first time, it may follow a long download, and patience is to begin only now.
	again := j.lacksInventory
	if j.lacksInventory = errors.Is(err, swarmseam.ErrNoInventory); j.lacksInventory && again {
		return Result{}, swarmseam.ErrNothingOffered
	}
	if err != nil {
		return Result{}, err
	}
	arrived := time.Now()
	result, err := j.light.vouch(ctx, height)
	if err != nil {
		return Result{}, fmt.Errorf("the light client cannot verify height %d: %w", height, err)
	}
	if !bytes.Equal(result.State.AppHash, appHash) {
		return Result{}, errors.Join(fmt.Errorf("the node's state at height %d is not the chain's", height), j.swarm.Abandon())
	}
	result.NearTip = time.Since(arrived) < serverTimeout // or the chain has moved on while a server was waited for
	return result, nil
}

func (j *joiner) fromSnapshot(ctx context.Context) (Result, error) {
	offer, ok := j.snapshots.offers.best(time.Now())
	if !ok {
		return Result{}, swarmseam.ErrNothingOffered
	}
	result, err := j.takeSnapshot(ctx, offer)
	if err != nil {
		j.snapshots.offers.failed(offer.id, err)
		_ = os.RemoveAll(j.Dir) // or else the next attempt does
		return Result{}, fmt.Errorf("snapshot %d: %w", offer.Height, err)
	}
	return result, nil
}

func (j *joiner) takeSnapshot(ctx context.Context, offer offer) (Result, error) {
	result, err := j.light.vouch(ctx, int64(offer.Height))
	if err != nil {
		return Result{}, fmt.Errorf("the light client cannot verify its height: %w", err)
	}
	j.Log.Info("Fetching a snapshot", "height", offer.Height, "chunks", offer.Chunks)
	began := time.Now()
	chunks, err := newSpool(j.Dir)
	if err != nil {
		return Result{}, err
	}
	if err := newDownload(j.Config, j.snapshots, offer, chunks).run(ctx); err != nil {
		return Result{}, err
	}
	fetched := time.Now()
	fromListed := slices.ContainsFunc(j.snapshots.offers.holders(offer.id), j.snapshots.offers.listed)
	mayGoOn := func() error {
		if !fromListed && j.snapshots.offers.turnIsOver(offer.id, time.Since(began), 0, j.Comet.StateSync.ChunkRequestTimeout) {
			return errTurnOver
		}
		return ctx.Err()
	}
	if err := chunks.verify(offer.Snapshot, result.State.AppHash, j.Extensions, mayGoOn); err != nil {
		return Result{}, err
	}
	verified := time.Now()
	if j.swarm != nil {
		if err := j.swarm.Abandon(); err != nil {
			return Result{}, err
		}
	}
	if err := j.Import(ctx, offer.Snapshot, chunks.paths(offer.Chunks)); err != nil {
		return Result{}, fmt.Errorf("import: %w", err)
	}
	j.Log.Info("Imported a verified snapshot", "height", offer.Height, "bytes", j.Progress.Read().Held,
		"fetch", fetched.Sub(began).String(), "verify", verified.Sub(fetched).String(), "import", time.Since(verified).String())
	return result, nil
}
