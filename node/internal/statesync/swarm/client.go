package swarm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

// Store is the folder that a client fills. It may hold an old state, a damaged one, or an unfinished import.
type Store interface {
	// Open returns the state in the folder, until Import.
	Open() (*tree.DB, error)
	// Import gives that state up, and keeps those of its chunks that are sound.
	Import() (*tree.Importer, error)
	// CheckSpace returns ErrNoSpace unless the disk can take a state of this size in place of what is in the folder.
	CheckSpace(bytes int64) error
}

// Config is a search, and where the state goes.
type Config struct {
	swarmseam.Search
	Store Store
	// Server hands on what the client fetches.
	Server *Server
}

// Client brings a store to the tip of its chain.
type Client struct {
	config   Config
	peers    *peers
	progress *swarmseam.Progress
	stop     func()
	started  time.Time

	// At most one of db and importer is open. Neither is, if the folder has nothing that can be used as it is.
	db       *tree.DB
	importer *tree.Importer
	begun    int64 // the checkpoint last chosen
	followed int64 // the last for whose sake it left another

	waited time.Duration // between the changesets of long answers
}

// NewClient starts to watch peers. It takes up the state or the import that it finds in the store.
func NewClient(config Config) (*Client, error) {
	c := &Client{config: config, peers: newPeers(config.Chain, config.Self, config.Log), progress: config.Progress, started: time.Now()}
	switch db, err := config.Store.Open(); {
	case errors.Is(err, tree.ErrImporting):
		if err := c.beginImport(); err != nil {
			return nil, err
		}
		c.begun = c.importer.Manifest().Version
		c.peers.want(c.begun)
	case err != nil && !errors.Is(err, tree.ErrDamaged):
		return nil, err
	case err == nil && db.Latest().Version > 0:
		c.db = db
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		c.peers.watch(ctx, config.Peers, config.Listed)
	}()
	c.stop = func() { cancel(); <-stopped }
	return c, nil
}

// Close stops watching peers, and keeps an unfinished import for next time. A whole state stays open, and on offer.
func (c *Client) Close() error {
	c.stop()
	return c.Abandon()
}

// Abandon lets go of the state or the import in hand. The next attempt begins with a checkpoint.
func (c *Client) Abandon() error {
	importer := c.importer
	if c.db, c.importer = nil, nil; importer == nil {
		return nil
	}
	c.config.Server.Offer(nil)
	return importer.Close()
}

// Sync makes one attempt, and returns the state that it reached. A later attempt goes on from wherever this one failed.
func (c *Client) Sync(ctx context.Context) (tree.Manifest, error) {
	peers, received := c.peers.council(), c.progress.Read().Received
	if !slices.ContainsFunc(peers, peer.offers) {
		return tree.Manifest{}, swarmseam.ErrNothingOffered
	}
	reached, err := c.syncFrom(ctx, peers)
	if err != nil && c.progress.Read().Received == received && !slices.ContainsFunc(peers, isListedAndOffers) {
		err = fmt.Errorf("%w: %w", swarmseam.ErrEmptyOffer, err)
	}
	if err != nil || len(c.config.Extensions.Names) == 0 {
		return reached, err
	}
	if err := c.fetchExtensions(ctx); err != nil {
		return tree.Manifest{}, err
	}
	return c.db.Latest(), nil
}

func (c *Client) reportFetching(held tree.Progress, claimed int64, peers int) {
	total := max(cmp.Or(claimed, c.progress.Read().Total), held.Bytes+1)
	if held.Done {
		total = held.Bytes
	}
	c.progress.Report(held.Bytes, total, peers)
}

// Offered reports whether [Client.Sync] has a checkpoint to try.
func (c *Client) Offered() bool { return slices.ContainsFunc(c.peers.council(), peer.offers) }

func isListedAndOffers(p peer) bool { return p.listed && p.offers() }

func (c *Client) syncFrom(ctx context.Context, peers []peer) (tree.Manifest, error) {
	if c.config.ChangesetsOnly {
		if c.db == nil {
			return tree.Manifest{}, errWrongState
		}
		err := c.replay(ctx)
		return c.db.Latest(), err
	}
	above := int64(0)
	if c.db != nil {
		above = c.db.Latest().Version
	}
	newer := choose(peers, 0, above, c.config.Interval)
	logged := slices.ContainsFunc(peers, func(p peer) bool { return p.Oldest > 0 && p.Oldest <= above })
	if c.db != nil && (newer == 0 || logged && newer-above < maxReplay) {
		switch err := c.replay(ctx); {
		case errors.Is(err, errWrongState), errors.Is(err, tree.ErrDamaged):
			c.db, above = nil, 0
		case errors.Is(err, errLacking):
			above = c.db.Latest().Version
		default:
			return c.db.Latest(), err
		}
	}
	if err := c.fetchCheckpoint(ctx, above); err != nil {
		return tree.Manifest{}, err
	}
	err := c.replay(ctx)
	return c.db.Latest(), err
}

func (c *Client) fetchCheckpoint(ctx context.Context, above int64) error {
	manifest, err := c.chooseManifest(ctx, above)
	if err != nil {
		return err
	}
	// Only now is what the node had given up: there is a true state to be had, and room for it.
	if err := c.beginImport(); err != nil {
		return err
	}
	began, received := time.Now(), c.progress.Read().Received
	if err := c.importer.Target(manifest); err != nil {
		return err
	}
	c.config.Log.Info("Fetching a checkpoint", "height", manifest.Version)
	if err := c.download(ctx, manifest.Version); err != nil {
		return fmt.Errorf("checkpoint %d: %w", manifest.Version, err)
	}
	held := c.importer.Progress()
	c.reportFetching(held, 0, len(c.peers.usable()))

	importer := c.importer
	c.config.Server.Offer(nil)
	c.importer = nil
	if err := importer.Finish(); err != nil {
		_ = importer.Close()
		return err
	}
	if c.db, err = c.config.Store.Open(); err != nil {
		return err
	}
	c.db.Inherit(importer)
	c.config.Server.Offer(c.db)
	c.config.Log.Info("Fetched a verified checkpoint", "height", manifest.Version, "bytes", held.Bytes,
		"received", c.progress.Read().Received-received, "took", time.Since(began).String())
	return nil
}

func (c *Client) beginImport() (err error) {
	if c.importer != nil {
		return nil
	}
	c.config.Server.Offer(nil)
	c.db = nil
	if c.importer, err = c.config.Store.Import(); err == nil {
		c.config.Server.shelf.stock(c.importer, nil)
	}
	return err
}

// chooseManifest returns the verified manifest of the best checkpoint, if there is room for it.
func (c *Client) chooseManifest(ctx context.Context, above int64) (tree.Manifest, error) {
	tip, err := c.config.Tip(ctx)
	if err != nil {
		return tree.Manifest{}, fmt.Errorf("the light client: %w", err)
	}
	height := choose(upTo(c.peers.council(), tip.Height-headersAhead), c.begun, above, c.config.Interval)
	if height == 0 {
		return tree.Manifest{}, swarmseam.ErrNothingOffered
	}
	c.begun = height
	c.peers.want(height)
	c.peers.wantBlocks(0)
	appHash, err := c.appHash(ctx, height, tip)
	if err != nil {
		c.blameForUnprovable(ctx, height)
		return tree.Manifest{}, fmt.Errorf("the light client: %w", err)
	}
	manifest, err := c.fetchManifest(ctx, height, appHash)
	if err != nil {
		return tree.Manifest{}, err
	}
	return manifest, c.checkSpace(ctx, height)
}

// blameForUnprovable strikes those who offer a checkpoint whose app hash cannot be had, or it would be chosen for ever.
// If the light client has no tip either, the failure is its servers'.
func (c *Client) blameForUnprovable(ctx context.Context, checkpoint int64) {
	if _, err := c.config.Tip(ctx); err != nil {
		return
	}
	c.begun = 0
	for _, p := range c.peers.usable() {
		if p.whole(checkpoint) || p.Fetching == checkpoint {
			c.peers.strike(p.address)
		}
	}
}

// checkSpace goes by the peers' word for the size. It returns ErrNoSpace only if that is more than strangers, or one liar, could bring about.
func (c *Client) checkSpace(ctx context.Context, checkpoint int64) error {
	var peers, holders, sized []peer
	for began := time.Now(); ; {
		peers = c.peers.council()
		holders = leastStruck(slices.DeleteFunc(slices.Clone(peers), func(p peer) bool { return !p.whole(checkpoint) }))
		sized = slices.DeleteFunc(slices.Clone(holders), func(p peer) bool { return p.askedAbout != checkpoint || p.Bytes == 0 })
		if len(holders) == 0 || 2*len(sized) > len(holders) || time.Since(began) > statusLife {
			break
		}
		if !wait.Sleep(ctx, pollInterval/10) {
			return ctx.Err()
		}
	}
	size := claimedSize(sized, checkpoint)
	err := c.config.Store.CheckSpace(size)
	if err == nil {
		c.progress.Report(0, size, len(peers))
	}
	claimants := slices.DeleteFunc(sized, func(p peer) bool { return p.Bytes < size })
	alone := len(claimants) == 1 && (len(c.peers.usable()) > 1 || time.Since(c.started) < pollTimeout)
	if !errors.Is(err, swarmseam.ErrNoSpace) || !alone && slices.ContainsFunc(claimants, func(p peer) bool { return p.listed }) {
		return err
	}
	for _, p := range claimants {
		c.peers.strike(p.address)
	}
	return fmt.Errorf("on the word of one peer, or of untrusted peers, %s", err.Error())
}

func leastStruck(peers []peer) []peer {
	fewest := math.MaxInt
	for _, p := range peers {
		fewest = min(fewest, p.strikes)
	}
	return slices.DeleteFunc(peers, func(p peer) bool { return p.strikes > fewest })
}

// upTo leaves out the checkpoints that the light client cannot vouch for yet.
func upTo(peers []peer, height int64) []peer {
	for i, p := range peers {
		peers[i].Checkpoints = slices.DeleteFunc(slices.Clone(p.Checkpoints), func(h int64) bool { return h > height })
		if p.Fetching > height {
			peers[i].Fetching = 0
		}
	}
	return peers
}

// appHash prefers peers' headers, since the light client takes several requests for each step backwards.
func (c *Client) appHash(ctx context.Context, height int64, tip *cmttypes.Header) ([]byte, error) {
	if tip.Height-height < maxReplay {
		if hashes, err := c.hashesSince(ctx, height, tip); err == nil {
			return hashes.at(height), nil
		}
	}
	header, err := c.config.Header(ctx, height+1)
	if err != nil {
		return nil, err
	}
	return header.AppHash, nil
}

// fetchManifest asks one holder after another without waiting for the last to fail, so that any number who stall cost one turn.
func (c *Client) fetchManifest(ctx context.Context, height int64, appHash []byte) (tree.Manifest, error) {
	const stagger = 50 * time.Millisecond
	holders := slices.DeleteFunc(c.peers.usable(), func(p peer) bool { return !p.whole(height) && p.Fetching != height })
	slices.SortStableFunc(holders, byRecord)
	found := make(chan tree.Manifest, len(holders))
	race, won := context.WithCancel(ctx)
	defer won()
	var asking sync.WaitGroup
	for i, p := range holders {
		if i > 0 && !wait.Sleep(race, stagger) {
			break
		}
		asking.Go(func() {
			if manifest, given := c.askForManifest(race, p.address, height, appHash); given {
				found <- manifest
				won()
			} else if race.Err() == nil {
				c.peers.strike(p.address)
			}
		})
	}
	if asking.Wait(); len(found) == 0 {
		return tree.Manifest{}, fmt.Errorf("no peer gave the manifest of checkpoint %d", height)
	}
	return <-found, nil
}

func (c *Client) askForManifest(ctx context.Context, address string, height int64, appHash []byte) (found tree.Manifest, given bool) {
	ctx, cancel := context.WithTimeout(ctx, turnLimit)
	defer cancel()
	_ = c.peers.ask(ctx, address, PathManifest, height, nil, func(encoded []byte) error {
		manifest, err := tree.DecodeManifest(encoded)
		if err != nil || manifest.Version != height || !bytes.Equal(manifest.AppHash(), appHash) {
			return fmt.Errorf("manifest %d: %w", height, errLie)
		}
		found, given = manifest, true
		return errEnough
	})
	return found, given
}
