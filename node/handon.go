package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/dial"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/statesync/join"
	"example.org/changeover/node/internal/tip"
)

// configured returns [mempool.Config.Configured].
func configured(h *home.Home) func(p2p.ID) bool {
	introducers := dial.IDs(h.Introducers)
	return func(id p2p.ID) bool { return h.Listed(id) || slices.Contains(introducers, string(id)) }
}

// startPatience is how long a step of the start has to heed a stop. The wait for a remote signer never does.
const startPatience = 2 * time.Second

// handingOn runs the node. If ctx ends before CometBFT runs, it hands on what is owed, whether or not run returns.
func (n *node) handingOn(ctx context.Context, run func() error) error {
	ended := make(chan error, 1)
	running, returned := context.WithCancel(context.Background())
	go func() {
		ended <- run()
		returned()
	}()
	select {
	case <-running.Done():
	case <-ctx.Done():
	}
	unstarted := func() bool { return ctx.Err() != nil && n.following.Load() == nil }
	if wait.Sleep(running, startPatience) && unstarted() && n.handOnWithoutState() == nil { // which fails if that step has the node's port
		return <-ended
	}
	err := <-ended
	if unstarted() {
		err = errors.Join(err, n.handOnWithoutState())
	}
	return err
}

// handOnWithoutState is for a node that is stopped before CometBFT runs, as while it fetches a state. An earlier process may have given code 0.
func (n *node) handOnWithoutState() error {
	connected := make(chan *p2p.Switch, 1)
	network := sync.OnceValue(func() *p2p.Switch { return <-connected })
	front, err := mempool.New(mempool.Config{
		Tip: tip.New(0), Dir: n.Data.Path(), Configured: configured(n.Home), Log: n.Log,
		Peers: func() []p2p.Peer { return comet.Peers(network()) },
	})
	if err != nil || !front.Owes() || !n.Comet.Mempool.Broadcast {
		return err
	}
	disconnect, err := join.Visit(join.Config{
		Comet: n.Comet, Genesis: n.Genesis, NodeKey: n.Key, Listed: n.Listed, Log: n.CometLog,
		KeepPeers: func(ctx context.Context, sw *p2p.Switch) {
			connected <- sw
			dial.Keep(ctx, sw, n.Comet.P2P.PersistentPeers+","+n.Introducers)
		},
	}, front.Receipts())
	if err != nil {
		return err
	}
	defer disconnect()
	front.HandOnUnstarted(func() { wait.Ring(n.StillParting) })
	return nil
}
