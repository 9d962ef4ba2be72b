package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/proposers"
)

// The archive has every header and set, so it is here that the node's order of proposers is held against the chain.
// Once that order is refuted, other nodes' are tried beside it. If it is refuted again and one of those is not,
// the node restarts with that one. Nothing is asked or changed while the node's own stands.

const (
	// rivalsBehind is how far back other nodes' priorities are asked for, since they may trail this one.
	rivalsBehind = 8
	// watchBatch bounds the blocks of one step, and so how long the rest of the filler's work waits.
	watchBatch = 1024
)

// orderWatch has orders that are all at one height.
type orderWatch struct {
	height int64
	own    *proposers.Order
	rivals []*proposers.Order
	ended  bool // the node is about to restart
}

func (k *filler) watchProposers(ctx context.Context, extent Extent, state comet.State) (err error) {
	w := &k.order
	if w.own == nil || w.height+1 < extent.Lowest {
		*w = orderWatch{height: state.LastBlockHeight}
		w.own, err = proposers.New(state.LastValidators)
		return err
	}
	for last := min(w.height+watchBatch, extent.Executed-1); w.height < last && !w.ended; {
		block, err := k.store.lightBlock(w.height + 1)
		if err != nil {
			return err
		}
		for _, order := range append([]*proposers.Order{w.own}, w.rivals...) {
			if err := order.Follow(block.signers.validators, block.header, block.commit.Round); err != nil {
				w.own = nil
				return err
			}
		}
		w.height++
		if w.rivals = slices.DeleteFunc(w.rivals, (*proposers.Order).Refuted); !w.own.Refuted() {
			continue
		}
		if err := k.store.apply(func(c *change) { c.set(refutedTable.key(), encodeHeight(w.height)) }); err != nil {
			return err
		}
		if len(w.rivals) > 0 {
			return k.adoptRival(block)
		}
		if w.height == last { // not for each block of a backlog
			w.own.Forgive()
			w.rivals = k.fetchRivals(ctx, max(extent.Lowest, w.height-rivalsBehind), w.height)
			k.logger.Error("The chain's headers refute this node's order of proposers: trying those of its peers and rpc_servers", "orders", len(w.rivals))
		}
	}
	return nil
}

// fetchRivals returns the orders that others had at one height, carried on to another. Those of listed peers are first.
func (k *filler) fetchRivals(ctx context.Context, from, to int64) (rivals []*proposers.Order) {
	ours, err := k.store.lightBlock(from)
	if err != nil {
		return nil
	}
	if child, err := k.Header(from + 1); err == nil {
		k.tryStrangers(ctx, child)
	}
	peers, _ := k.peers.reliable()
	peers, servers := peers[:min(len(peers), maxParallel)], k.serversToAsk()
	theirs := make([]*lightBlock, len(peers)+len(servers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() {
			if s := fetchStretch(ctx, peer, from, 1); len(s.blocks) > 0 {
				theirs[i] = s.blocks[0]
			}
		})
	}
	for i, s := range servers {
		asking.Go(func() { theirs[len(peers)+i], _ = s.lightBlock(ctx, ours.header.ChainID, from) })
	}
	asking.Wait()
	for _, block := range theirs {
		if block == nil || slices.Equal(block.priorities, ours.priorities) {
			continue
		}
		if order, err := k.store.carry(ours.signers.validatorSet(nil, block.priorities), from, to); err == nil {
			rivals = append(rivals, order)
		}
	}
	return rivals
}

// unlessRefuted withholds a set's priorities, if headers have shown those that the node had at that height to be false.
func (s *store) unlessRefuted(height int64, set *cmt.ValidatorSet) (*cmt.ValidatorSet, error) {
	upTo, err := s.get(refutedTable.key())
	if err != nil || decodeHeight(upTo) < height {
		return set, unlessNotHeld(err)
	}
	set = set.Copy()
	for _, v := range set.Validators {
		v.ProposerPriority = unknownPriority
	}
	return set, nil
}

// carry takes the priorities of one height on to another.
func (s *store) carry(set *cmt.ValidatorSet, from, to int64) (*proposers.Order, error) {
	order, err := proposers.New(set)
	for ; from < to && err == nil; from++ {
		if set, err = s.validatorSet(from + 1); err == nil {
			err = order.Advance(set.Validators)
		}
	}
	return order, err
}

// adoptRival leaves the best for [Archive.MendProposers], since CometBFT's state cannot be changed while it runs.
func (k *filler) adoptRival(block *lightBlock) error {
	best := slices.MinFunc(k.order.rivals, func(a, b *proposers.Order) int { return cmp.Compare(a.Blame(), b.Blame()) })
	mended := block.pack()
	mended.Priorities = prioritiesOf(best.Set())
	if err := k.store.apply(func(c *change) { c.write(mendTable.key(), mended) }); err != nil {
		return err
	}
	if k.order.ended = true; k.config.Restart != nil {
		k.config.Restart("its order of proposers is false, and another node's fits the headers")
	}
	return nil
}

// MendProposers puts into CometBFT's state the order that the node has chosen to restart with, if there is one. It is for before CometBFT is built.
func (a *Archive) MendProposers(states comet.StateStore) error {
	var mended Block
	if err := a.store.read(mendTable.key(), &mended); err != nil {
		return unlessNotHeld(err)
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	if err := a.store.mend(&state, &mended); err != nil { // The node has jumped or gone back. A false order will be found out again.
		a.logger.Error("Cannot correct the order of proposers", "err", err)
	} else if err := states.Bootstrap(state); err != nil {
		return err
	}
	return a.store.apply(func(c *change) {
		c.delete(mendTable.key())
		c.set(refutedTable.key(), encodeHeight(state.LastBlockHeight-1))
	})
}

func (s *store) mend(state *comet.State, from *Block) error {
	block, err := from.unpack(s.storedSet)
	if err != nil {
		return err
	}
	if block.header.Height > state.LastBlockHeight {
		return errors.New("the state is older than that order")
	}
	order, err := s.carry(block.validatorSet(), block.header.Height, state.LastBlockHeight)
	if err != nil {
		return err
	}
	state.LastValidators = order.Set()
	for _, set := range []**cmt.ValidatorSet{&state.Validators, &state.NextValidators} {
		if err := order.Advance((*set).Validators); err != nil {
			return err
		}
		*set = order.Set()
	}
	state.LastHeightValidatorsChanged = state.LastBlockHeight + 2 // or later heights would be replayed from the false priorities
	return nil
}
