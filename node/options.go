package node

import (
	"net/http"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/rpc"
)

// Options let a program put its own parts into a node. The zero value is a
// standard node, and each hook is applied last, around the node's own parts.
type Options struct {
	// ChunkedStore says that the application passes store.Option to baseapp.
	// Without it the node runs on stock IAVL, whatever app.toml says.
	ChunkedStore bool
	// Replace returns what is to take the place of CometBFT's own parts. See package fast.
	Replace func(Setup) (Parts, error)

	// WrapSigner wraps the signer. The signing guard goes around the result.
	WrapSigner func(cmttypes.PrivValidator) cmttypes.PrivValidator
	// WrapApp wraps the application that CometBFT calls.
	WrapApp func(abci.Application) abci.Application
	// WrapSwarm wraps what serves state to peers.
	WrapSwarm func(http.Handler) http.Handler
	// Reactors is given the node before it starts, and returns reactors to add.
	// One that takes the name of an existing reactor replaces it.
	Reactors func(*cmtnode.Node) map[string]p2p.Reactor
	// Routes edits the RPC routes before they are served.
	Routes func(*rpc.Routes)
	// ClaimReady, while it returns true, stands in for the node's own judgement
	// that it is fit to send heartbeats.
	ClaimReady func() bool
}
