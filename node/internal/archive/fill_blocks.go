package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

const (
	maxParallel = 16 // requests that are open at once
	// A peer that lacks the blocks is most likely filling them in too.
	restWhenLacking = 2 * time.Second
	// trialTimeout is how long strangers have to show that they can serve one block.
	trialTimeout = 2 * time.Second
)

// anchor begins a new run of light blocks at a state that the archive did not see executed. It does
// not wait for the next block, which may carry evidence that only the archive can vouch for.
func (k *filler) anchor(ctx context.Context, stale Extent, state comet.State) (anchored bool, err error) {
	height := state.LastBlockHeight
	var fetched *lightBlock
	if k.comet.blocks.LoadBlockMeta(height) == nil {
		if fetched = k.fetchAlone(ctx, height, state.LastBlockID.Hash); fetched == nil {
			return false, nil
		}
	}
	return true, k.store.apply(func(c *change) {
		if c.extent != stale {
			return
		}
		if c.extent = (Extent{Lowest: height, Executed: height}); fetched != nil {
			c.putBlock(fetched)
			c.extent.Executed++
		}
	})
}

// fillBlocks extends the run of light blocks downwards, by one round of requests.
func (k *filler) fillBlocks(ctx context.Context, extent Extent, state comet.State) (advanced bool, err error) {
	lowest, err := k.Header(extent.Lowest)
	if err != nil {
		return false, err
	}
	window, err := k.window(ctx, state)
	if err != nil {
		return false, err
	}
	floor := max(state.InitialHeight, k.config.Since)
	if lowest.LastBlockID.IsZero() { // the chain's first block, whatever the node has been told
		floor = lowest.Height
	}
	if lowest.Height <= floor || window.excludes(lowest) {
		return k.finishBlocks(ctx, extent, floor)
	}

	if extent.BlocksComplete {
		if parent := k.fetchAlone(ctx, lowest.Height-1, lowest.LastBlockID.Hash); parent == nil || window.excludes(parent.header) {
			return false, nil
		}
	}
	blocks := k.localAncestors(lowest, floor, state)
	if len(blocks) == 0 {
		if blocks = k.fetchAncestors(ctx, lowest, floor); len(blocks) > 0 {
			k.peersHelped = time.Now()
		} else {
			blocks = k.ancestorsFromServers(ctx, lowest, floor)
		}
	}
	if len(blocks) == 0 {
		if k.isPastFetching(lowest.Height - 1) {
			return k.finishBlocks(ctx, extent, floor)
		}
		return false, nil
	}
	k.expiredSince = time.Time{}
	emissions, err := k.comet.emissions(lowest.Height-int64(len(blocks)), lowest.Height)
	if err != nil {
		return false, err
	}
	return true, k.advance(extent, func(c *change) {
		for _, block := range blocks {
			c.putBlock(block)
		}
		for _, emission := range emissions {
			c.putEmission(emission)
		}
		c.extent.Lowest -= int64(len(blocks))
		c.extent.PrioritiesDerived = false
	})
}

// isPastFetching is for a block that nobody has just given. If it left the window before that was widened, no node has had to keep it.
// Nothing proves that, so it takes a peer's word, and then time for any other peer or server to give the block: far more, after a stranger's.
func (k *filler) isPastFetching(height int64) bool {
	sayers := k.peers.those(func(p *peer) bool { return p.expired.Load() >= height && (p.listed || p.proven.Load()) })
	if len(sayers) == 0 {
		k.expiredSince = time.Time{}
		return false
	}
	if k.expiredSince.IsZero() {
		k.expiredSince = time.Now()
	}
	patience := k.config.Patience
	if slices.ContainsFunc(sayers, func(p *peer) bool { return p.listed }) {
		patience = min(patience, 3*serversAfter)
	}
	return time.Since(k.expiredSince) >= patience
}

// localAncestors finds blocks that this node has already: from before it jumped ahead, or from
// before it kept an archive.
func (k *filler) localAncestors(child *cmt.Header, floor int64, state comet.State) []*lightBlock {
	var blocks []*lightBlock
	for len(blocks) < maxBlocks && child.Height > floor {
		block, err := k.store.lightBlock(child.Height - 1)
		if err != nil {
			block, err = k.comet.lightBlock(child.Height-1, state)
		}
		if err != nil || block.verifyParent(child) != nil {
			break
		}
		blocks, child = append(blocks, block), block.header
	}
	return blocks
}

// A stretch is one peer's answer, whose blocks follow from its first but may not be the chain's.
type stretch struct {
	blocks []*lightBlock
	lie    error
}

// fetchAncestors asks for several stretches at once, and keeps those that join up below child.
func (k *filler) fetchAncestors(ctx context.Context, child *cmt.Header, floor int64) []*lightBlock {
	peers, rested := k.peers.reliable()
	if rested == 0 {
		k.tryStrangers(ctx, child)
		peers, rested = k.peers.reliable()
	}
	needed := int((child.Height - floor + maxBlocks - 1) / maxBlocks)
	peers = peers[:min(len(peers), max(rested, 1))]
	if rested > 0 {
		peers = asOftenAsAllowed(peers)
	}
	peers = peers[:min(len(peers), maxParallel, needed)]

	stretches := make([]stretch, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		top := child.Height - 1 - int64(i)*maxBlocks
		asking.Go(func() { stretches[i] = fetchStretch(ctx, peer, top, min(maxBlocks, top-floor+1)) })
	}
	asking.Wait()

	var blocks []*lightBlock
	for i, s := range stretches {
		joins := len(s.blocks) > 0 && s.blocks[0].header.Height == child.Height-1
		if joins {
			s.lie = s.blocks[0].verifyParent(child)
		}
		if s.lie != nil {
			k.dropLiar(peers[i], s.lie)
		} else if joins {
			blocks, child = append(blocks, s.blocks...), s.blocks[len(s.blocks)-1].header
		}
	}
	return blocks
}

// asOftenAsAllowed lists each peer once for each request that it may have open, all the first ones first.
func asOftenAsAllowed(peers []*peer) (turns []*peer) {
	for open := range maxOpen {
		for _, p := range peers {
			if open < cap(p.open) {
				turns = append(turns, p)
			}
		}
	}
	return turns
}

func fetchStretch(ctx context.Context, peer *peer, top, count int64) stretch {
	response, err := peer.ask(ctx, Request{Top: top, Count: count})
	if err != nil || len(response.Blocks) == 0 {
		if err == nil && response.NoMore && top > peer.expired.Load() {
			peer.expired.Store(top)
		}
		peer.rest(restWhenLacking)
		return stretch{}
	}
	if response.Blocks[0].Header.Height != top || int64(len(response.Blocks)) > count {
		return stretch{lie: errors.New("not the blocks that were asked for")}
	}
	if int64(len(response.Blocks)) < count && response.Size() < responseBytes {
		peer.rest(restWhenLacking) // A short stretch wastes every one below it.
	}
	blocks, err := response.lightBlocks()
	if err == nil {
		err = verifyAncestors(blocks[0].header, blocks[1:])
	}
	if err != nil {
		return stretch{lie: err}
	}
	return stretch{blocks: blocks}
}

// finishBlocks fetches the handoff headers that are older than the window. No run of headers leads
// to them, so the chain's state vouches for their hashes.
func (k *filler) finishBlocks(ctx context.Context, extent Extent, floor int64) (finished bool, err error) {
	if extent.BlocksComplete {
		return false, nil
	}
	handoffs, err := k.ledger.Handoffs(ctx)
	if err != nil {
		return false, err
	}
	for _, handoff := range handoffs {
		if handoff.Height < floor || handoff.Height >= extent.Lowest {
			continue
		}
		if _, err := k.store.lightBlock(handoff.Height); err == nil {
			continue
		}
		block := k.fetchAlone(ctx, handoff.Height, handoff.Hash)
		if block == nil {
			return false, nil
		}
		if err := k.store.apply(func(c *change) { c.putBlock(block) }); err != nil {
			return false, err
		}
	}
	return true, k.advance(extent, func(c *change) { c.extent.BlocksComplete = true })
}

func (k *filler) fetchAlone(ctx context.Context, height int64, trustedHash []byte) *lightBlock {
	verify := func(b *lightBlock) error { return b.verifyAlone(trustedHash) }
	reliable, _ := k.peers.reliable()
	if block := k.canvass(ctx, reliable, requestTimeout, height, verify); block != nil {
		return block
	}
	if block := k.canvass(ctx, k.peers.untried(), trialTimeout, height, verify); block != nil {
		return block
	}
	return k.aloneFromServers(ctx, height, trustedHash)
}

// tryStrangers finds out which of them can serve the parent of a block. One that has just failed is tried again only if there is nobody else.
func (k *filler) tryStrangers(ctx context.Context, child *cmt.Header) {
	untried := k.peers.untried()
	if reliable, _ := k.peers.reliable(); len(reliable) > 0 {
		untried = slices.DeleteFunc(untried, func(p *peer) bool { return p.restLeft(time.Now()) > 0 })
	}
	k.canvass(ctx, untried, trialTimeout, child.Height-1, func(b *lightBlock) error { return b.verifyParent(child) })
}

// canvass asks peers for one block all at once, so that any number who stay silent cost one wait. Those who serve it are proven.
func (k *filler) canvass(ctx context.Context, peers []*peer, limit time.Duration, height int64, verify func(*lightBlock) error) *lightBlock {
	const forRunnersUp = 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var found atomic.Pointer[lightBlock]
	var asking sync.WaitGroup
	for _, peer := range peers {
		asking.Go(func() {
			s := fetchStretch(ctx, peer, height, 1)
			if len(s.blocks) > 0 {
				s.lie = verify(s.blocks[0])
			}
			if s.lie != nil {
				k.dropLiar(peer, s.lie)
			} else if len(s.blocks) > 0 {
				peer.proven.Store(true)
				found.Store(s.blocks[0])
				time.AfterFunc(forRunnersUp, cancel)
			}
		})
	}
	asking.Wait()
	return found.Load()
}
