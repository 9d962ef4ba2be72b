package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A tally is the outcome of one pass over the commitments in state.
type tally struct {
	fetched, missing atomic.Int64
	servers          []*server   // to ask for what peers lack
	answered         atomic.Bool // by a peer that this node chose, or by all its servers, since a stranger's "no" proves nothing
}

// fillPackets fetches the event of every commitment in state that the archive has none for.
//
// Some may be had from nobody: state keeps an acknowledgement's commitment for ever, and a send may
// be older than the chain's archives. Those must not keep a node from ever being ready.
func (k *filler) fillPackets(ctx context.Context, extent Extent) (advanced bool, err error) {
	channels, err := k.ledger.Channels(ctx)
	if err != nil {
		return false, err
	}
	pass := tally{servers: k.serversToAsk()}
	var pages errgroup.Group
	pages.SetLimit(maxParallel)
	defer pages.Wait() //nolint:errcheck // only if listing has failed first
	for _, channel := range channels {
		for _, acknowledged := range []bool{false, true} {
			kind := PacketID{Acknowledged: acknowledged, Port: channel.Port, Channel: channel.ID}
			err := k.ledger.Commitments(ctx, kind, func(page map[PacketID][]byte) error {
				pages.Go(func() error { return k.fillPage(ctx, channel.Route, page, &pass) })
				return ctx.Err()
			})
			if err != nil {
				return false, err
			}
		}
	}
	if err := pages.Wait(); err != nil {
		return false, err
	}

	fetched, missing := pass.fetched.Load(), pass.missing.Load()
	// A pass that spares the servers must not undo their answer, if they are all that the node has.
	if len(pass.servers) > 0 {
		k.serversAnswered = pass.answered.Load()
		if fetched == 0 {
			k.serversRestUntil = time.Now().Add(max(serversRest, k.config.Patience/5))
		}
	}
	if fetched > 0 || !pass.answered.Load() && !k.serversAnswered || k.lackingSince.IsZero() {
		k.lackingSince = time.Now()
	}
	if missing > 0 && time.Since(k.lackingSince) < k.config.Patience {
		if child, err := k.Header(extent.trialHeight()); err == nil && fetched == 0 {
			k.tryStrangers(ctx, child)
		}
		return fetched > 0, nil
	}
	k.lackingSince = time.Time{}
	k.logger.Info("The archive is complete", "lowest", extent.Lowest, "packet_events_that_no_peer_has", missing)
	return true, k.advance(extent, func(c *change) { c.extent.PacketsComplete = true })
}

// trialHeight picks the block whose parent strangers are tried on. It is any of the run, since one who is
// a little behind would always lack the newest, and one who prunes a little sooner the oldest.
func (e Extent) trialHeight() int64 {
	return e.Executed - 1 - rand.Int64N(max(1, e.Executed-1-e.Lowest))
}

// fillPage asks one peer after another for what is missing among some commitments of one channel.
func (k *filler) fillPage(ctx context.Context, route Route, wanted map[PacketID][]byte, pass *tally) error {
	for id := range wanted {
		if held, err := k.store.holdsPacket(id); err != nil {
			return err
		} else if held {
			delete(wanted, id)
		}
	}
	peers, rested := k.peers.reliable()
	if i := slices.Index(peers[:rested], k.helpful.Load()); i > 0 { // when a whole set joins, most peers lack the same
		peers[0], peers[i] = peers[i], peers[0]
	}
	for len(wanted) > 0 && len(peers) > 0 {
		before := len(wanted)
		response, err := peers[0].ask(ctx, Request{Packets: inOrder(wanted)})
		if err == nil {
			pass.answered.CompareAndSwap(false, peers[0].listed || peers[0].IsOutbound())
			if err := k.acceptPackets(peers[0], response.Emissions, route, wanted); err != nil {
				return err
			}
		}
		if pass.fetched.Add(int64(before - len(wanted))); len(wanted) < before {
			k.helpful.Store(peers[0])
		}
		// A full response may have been cut short. Resting peers get one turn between them, so that
		// the silent ones do not cost a timeout for every page.
		if len(wanted) == before || response.Size() < responseBytes {
			if peers, rested = peers[1:], rested-1; rested < 0 {
				break
			}
		}
	}
	if before := len(wanted); before > 0 {
		answered, err := k.packetsFromServers(ctx, pass.servers, route, wanted)
		if err != nil {
			return err
		}
		pass.answered.CompareAndSwap(false, answered)
		pass.fetched.Add(int64(before - len(wanted)))
	}
	pass.missing.Add(int64(len(wanted)))
	return ctx.Err()
}

// inOrder keeps together the packets of one transaction. Shuffled, each would bring a whole
// transaction with it, and a response would be full after a few.
func inOrder(packets map[PacketID][]byte) []PacketID {
	return slices.SortedFunc(maps.Keys(packets), func(a, b PacketID) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// acceptPackets stores what a peer has proven, and takes it off wanted.
func (k *filler) acceptPackets(from *peer, untrusted []Emission, route Route, wanted map[PacketID][]byte) error {
	lie, err := k.storePackets(untrusted, route, wanted)
	if lie != nil {
		k.dropLiar(from, lie)
	}
	return err
}

// storePackets keeps what comes before the first lie.
func (k *filler) storePackets(untrusted []Emission, route Route, wanted map[PacketID][]byte) (lie, err error) {
	var wrapped, proven []Emission
	for _, emission := range untrusted {
		if len(emission.Packets) == 0 {
			continue
		}
		var provenTx *ProvenTx
		var findable bool
		if provenTx, findable, lie, err = k.verifyPlace(&emission); err != nil {
			return nil, err
		}
		if lie == nil {
			emission.Packets, lie = provenPackets(emission.Packets, provenTx, route, wanted)
		}
		if lie != nil {
			break
		}
		if !findable || len(emission.Packets) == 0 {
			continue
		}
		for _, packet := range emission.Packets {
			delete(wanted, packet.ID)
		}
		if provenTx == nil {
			wrapped = append(wrapped, emission)
		} else {
			proven = append(proven, emission)
		}
	}
	return lie, k.store.apply(func(c *change) {
		for _, emission := range append(wrapped, proven...) { // so a proven transaction has the last word at its place
			c.putEmission(emission)
		}
	})
}

// verifyPlace returns the emission's transaction if headers prove it, and whether a relayer would find packets there.
// One that is older than every header cannot be judged, and is cut down to its [wrapping].
func (k *filler) verifyPlace(emission *Emission) (provenTx *ProvenTx, findable bool, lie, err error) {
	extent, tx := k.Extent(), emission.Tx
	if emission.Height < 1 || emission.Height >= extent.Executed {
		return nil, false, fmt.Errorf("nothing is missing at height %d", emission.Height), nil
	}
	lowest, err := k.Header(extent.Lowest)
	if err != nil {
		return nil, false, nil, err
	}
	older := emission.Height < extent.Lowest
	switch holdsFirst := lowest.LastBlockID.IsZero(); {
	case tx == nil:
		if results, err := k.comet.states.LoadFinalizeBlockResponse(emission.Height); err == nil && !emitted(emission.Packets, results.Events) {
			return nil, false, nil, nil
		}
		if older { // block_search would need the header
			emission.Tx = wrapping(nil, unknownTx)
		}
		return nil, !older || !holdsFirst, nil, nil
	case older || tx.isWrapping():
		// An honest peer's headers may end a stretch above this node's, and it has then kept no proof.
		emission.Tx = wrapping(tx.Bytes, uint32(tx.Proof.Index))
		return nil, !holdsFirst && emission.Height < extent.Lowest+maxBlocks, nil, nil
	}
	header, err := k.Header(emission.Height)
	if err != nil {
		return nil, false, nil, err
	}
	child, err := k.Header(emission.Height + 1)
	if err != nil {
		return nil, false, nil, err
	}
	return tx, true, tx.verify(header, child), nil
}
