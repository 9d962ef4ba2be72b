package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/history"
	"example.org/changeover/node/internal/statesync/extension"
)

const (
	complainInterval = 30 * time.Second
	// skipRetry is how long a node executes blocks after it has failed to skip.
	skipRetry = 5 * time.Minute
	// rejoinRetry is how long one that was left behind then waits for a peer with its next block.
	rejoinRetry = 20 * time.Second
)

// keepUp acts when CometBFT alone would take too long to reach the tip, or never would.
func (k *Keeper) keepUp(ctx context.Context) {
	if k.intent.Proven > 0 {
		k.Peers.Recall(k.intent.Proven)
	}
	var pace catchup.Pace
	var complained time.Time
	for wait.Sleep(ctx, 500*time.Millisecond) {
		view := k.Tip.Now().View
		var obstacle error
		switch pace.Advise(view, k.Genesis.InitialHeight) {
		case catchup.Refetch:
			if err := k.rejoin(ctx, view); err != nil {
				obstacle = fmt.Errorf("no peer has block %d, and %w", view.Height+1, err)
			}
		case catchup.Replay:
			obstacle = k.skipByChangesets(ctx, view)
		case catchup.BlockSync:
			if !k.blocksTheChain() && !k.Peers.Starved() {
				obstacle = k.restart(byBlockSync, view, "far behind, and only a node that is starting can fetch blocks in bulk")
			}
		case catchup.CarryOn:
			switch settled := time.Since(k.started) > complainInterval; {
			case view.SteadilyLate > 0:
				obstacle = fmt.Errorf("every block seems %s old when it comes: check this machine's clock, which should be synchronised, those of its rpc_servers, and the links to its peers", view.SteadilyLate.Round(time.Second))
			case view.Unheard && settled:
				obstacle = errors.New("this validator's votes reach no block, so blocks may be older than they seem: synchronise this machine's clock, and check the signer and the links to its peers")
			case view.Far && !view.Slow() && settled:
				obstacle = errors.New("a round trip to the validators takes seconds, so blocks may be older than they seem: check the links to this node's peers, and theirs")
			}
		}
		if obstacle != nil && time.Since(complained) > complainInterval {
			complained = time.Now()
			k.Log.Error("Cannot catch up", "why", obstacle)
		}
	}
}

func (k *Keeper) restart(by means, view catchup.View, reason string) error {
	err := intent{Chain: k.Genesis.ChainID, Means: by, Height: view.Height, Proven: view.Proven}.save(k.Home)
	if err == nil {
		k.Recovery.Restart(reason)
	}
	return err
}

// rejoin has the node look for a newer state, since no peer has the next block. It keeps its own until it has found one.
func (k *Keeper) rejoin(ctx context.Context, view catchup.View) error {
	if view.Executing {
		return nil // It has the next block, and meanwhile hears only peers that take no part in consensus.
	}
	if err := cmp.Or(checkSkip(k.Home, byAnyMeans, history.Held(k.Node.BlockStore()), view.Proven), k.Data.CheckMovable()); err != nil {
		return err
	}
	if k.arrival.asArchive { // though it has no block yet
		return waitForBlocks(errors.New(`pruning = "nothing" in app.toml asks it to keep every state`))
	}
	if k.arrival.skipFailed && time.Since(k.started) < rejoinRetry {
		return errors.New("none gave a newer state: the node will look again")
	}
	if err := k.anchorAhead(ctx); err != nil {
		return fmt.Errorf("the node cannot yet fetch a newer state: %w", err)
	}
	if k.Node.BlockStore().Height() > view.Height { // so it came after all
		return nil
	}
	k.Log.Error("The peers have pruned the next block: fetching the state again", "height", view.Height)
	return k.restart(byAnyMeans, view, "left behind")
}

// skipByChangesets has a node that is far behind apply changesets in place of blocks. That is only faster, so
// a node that keeps history goes on executing.
func (k *Keeper) skipByChangesets(ctx context.Context, view catchup.View) error {
	allowed := checkSkip(k.Home, byChangesets, history.Held(k.Node.BlockStore()), view.Proven) == nil
	if !allowed || k.App.Chunked == nil || len(k.announcer.Addresses()) == 0 || k.arrival.skipFailed && time.Since(k.started) < skipRetry {
		return nil
	}
	if len(extension.Of(k.App.Snapshots)) > 0 && len(k.announcer.AddressesOf(k.Listed)) == 0 {
		return errors.New("the node is far behind, and will go on executing blocks: with changesets it would need the " +
			"application's snapshot extensions too, and no peer in persistent_peers is on the chunked store")
	}
	if err := k.anchorAhead(ctx); err != nil {
		return fmt.Errorf("the node is far behind, and cannot yet fetch changesets: %w", err)
	}
	return k.restart(byChangesets, view, "far behind, and only a node that is starting can apply changesets")
}

// blocksTheChain is CometBFT's test for a node that it will not let fetch blocks in bulk. It rounds as CometBFT does, unlike threshold.Veto.
func (k *Keeper) blocksTheChain() bool {
	state, err := k.Env.StateStore.Load()
	if err != nil {
		return false
	}
	_, self := state.Validators.GetByAddress(k.Env.PubKey.Address())
	return self != nil && self.VotingPower >= state.Validators.TotalVotingPower()/3
}
