package node

import (
	"context"
	"slices"
	"sync"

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
