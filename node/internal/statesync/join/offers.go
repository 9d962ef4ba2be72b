package join

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"github.com/cometbft/cometbft/p2p"
	syncproto "github.com/cometbft/cometbft/proto/tendermint/statesync"
)

const (
	// A stock peer lists at most ten snapshots.
	maxOffersPerPeer = 10
	// offerLife is how long a snapshot that a peer no longer lists may still be chosen.
	offerLife = 5 * askInterval
	// lieStrikes puts a liar behind peers that have merely been unlucky.
	lieStrikes = 100
	// maxGrudges bounds the memory of failures, since peers' names cost nothing.
	maxGrudges = 10_000
)

type offerID [sha256.Size]byte

// offer is a snapshot as a peer describes it. Honest peers describe one height alike.
type offer struct {
	snapshottypes.Snapshot
	id offerID
}

func parseOffer(message *syncproto.SnapshotsResponse, maxChunks uint32) (offer, error) {
	o := offer{Snapshot: snapshottypes.Snapshot{Height: message.Height, Format: message.Format, Chunks: message.Chunks, Hash: message.Hash}}
	if err := o.Metadata.Unmarshal(message.Metadata); err != nil {
		return offer{}, err
	}
	switch {
	case o.Format != snapshottypes.CurrentFormat:
		return offer{}, fmt.Errorf("format %d", o.Format)
	case o.Height == 0 || o.Height > math.MaxInt64-2:
		return offer{}, fmt.Errorf("height %d", o.Height)
	case o.Chunks == 0 || o.Chunks > maxChunks || int(o.Chunks) != len(o.Metadata.ChunkHashes):
		return offer{}, errors.New("a wrong number of chunks")
	case len(o.Hash) != sha256.Size:
		return offer{}, errors.New("a malformed hash")
	}
	encoded, err := o.Marshal()
	o.id = sha256.Sum256(encoded)
	return o, err
}

// offers is who has which snapshot, and how far each is to be believed.
// Nobody is banned: a peer that failed us is only asked after those that have not.
//
// Identities are free, so a newcomer begins with a strike for each attempt that has failed so far. A peer that
// fails goes behind all of those, and the peers that the operator has listed get at least every other attempt.
type offers struct {
	listed func(p2p.ID) bool
	// listedOnly ignores what anyone else offers. They may still send the chunks, whose hashes are in the offer.
	listedOnly bool
	// inSwarm, if set, reports whether a state is on offer that way.
	inSwarm func() bool

	mu       sync.Mutex
	byPeer   map[p2p.ID][]listing
	strikes  map[p2p.ID]int
	failures map[offerID]int
	attempts int // that failed
	turns
}

type listing struct {
	offer
	peer p2p.ID
	seen time.Time
}

func (o *offers) add(peer p2p.ID, offer offer, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byPeer == nil {
		o.byPeer = map[p2p.ID][]listing{}
	}
	if _, known := o.strikes[peer]; !known {
		o.strikes = remember(o.strikes, peer, o.attempts)
	}
	listings := slices.DeleteFunc(o.byPeer[peer], func(l listing) bool { return l.id == offer.id })
	if len(listings) == maxOffersPerPeer {
		listings = slices.Delete(listings, 0, 1)
	}
	o.byPeer[peer] = append(listings, listing{offer, peer, now})
}

func (o *offers) withdraw(peer p2p.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.byPeer, peer)
}

// best returns the newest of the snapshots with the fewest failures, counting those of its best peer.
func (o *offers) best(now time.Time) (offer, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	best, found := o.bestOf(o.listed, now)
	if !o.listedOnly && (!found || o.attempts%2 == 1) {
		best, found = o.bestOf(func(p2p.ID) bool { return true }, now)
	}
	o.sponsor = best.peer
	return best.offer, found
}

func (o *offers) bestOf(counts func(p2p.ID) bool, now time.Time) (best listing, found bool) {
	fewest := math.MaxInt
	for peer, listings := range o.byPeer {
		if !counts(peer) {
			continue
		}
		for _, l := range listings {
			doubt := o.strikes[peer] + o.failures[l.id]
			if now.Sub(l.seen) <= offerLife && (doubt < fewest || doubt == fewest && l.Height > best.Height) {
				best, fewest, found = l, doubt, true
			}
		}
	}
	return best, found
}

// holders returns the peers that have offered a snapshot, the listed ones first.
func (o *offers) holders(id offerID) (peers []p2p.ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for peer, listings := range o.byPeer {
		switch {
		case !slices.ContainsFunc(listings, func(l listing) bool { return l.id == id }):
		case o.listed(peer):
			peers = slices.Insert(peers, 0, peer)
		default:
			peers = append(peers, peer)
		}
	}
	return peers
}

// failed counts against a snapshot and its holders, so that a liar gains nothing by inventing another.
func (o *offers) failed(id offerID, why error) {
	holders, strikes := o.holders(id), 1
	if errors.Is(why, errFalse) {
		strikes = lieStrikes
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if errors.Is(why, errTurnOver) {
		o.endTurn()
	} else {
		for _, peer := range holders {
			o.sendBack(peer, strikes)
		}
		o.failures = remember(o.failures, id, strikes)
	}
	o.attempts++
}

func (o *offers) strike(peer p2p.ID, strikes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sendBack(peer, strikes)
}

// sendBack puts a peer so many strikes behind a newcomer.
func (o *offers) sendBack(peer p2p.ID, strikes int) {
	o.strikes = remember(o.strikes, peer, max(0, o.attempts-o.strikes[peer])+strikes)
}

func remember[K comparable](counts map[K]int, key K, count int) map[K]int {
	if counts == nil || len(counts) >= maxGrudges {
		counts = map[K]int{}
	}
	counts[key] += count
	return counts
}
