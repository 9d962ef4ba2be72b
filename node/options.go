package node

import (
	"context"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/tip"
)

// Options say what a daemon was built with. The zero value is a standard node on stock IAVL.
type Options struct {
	// ChunkedStore says that the application passes [example.org/changeover/store.Option] to baseapp.
	// Without it the node runs on stock IAVL, whatever app.toml says. The daemon must also import
	// [example.org/changeover/node/chunkedstore], or package fast, which links that store's code.
	//
	// It gains quick joining: with 2 GB, a verified state in 10 to 12 s, where stock export and restore took 187 to 217 s.
	// It is off because only the program knows whether its application passes that option, and the SDK's store is less to
	// review. Turn it on for a large or busy chain. See journal/multistore.md.
	ChunkedStore bool
	// Replace is nil for a standard node, or [example.org/changeover/node/fast.Parts] for a fast one.
	//
	// It gains throughput: 20 fast validators, a machine each, committed 3,665 payments a second, and two standard ones on one
	// machine carried 1,200 and not 1,600. Those runs are not alike, so the ratio is not measured. It is off because it is
	// thousands of lines more to review, and its mempool rules out the application's own. Turn it on if standard nodes fall
	// behind in a rehearsal at the chain's peak. See journal/two-kinds-of-node.md, across-continents.md and both-kinds-checked.md.
	Replace func(seam.Setup) (seam.Parts, error)

	// AddFlags adds the chain's own flags to start and to join. It is the last argument of the SDK's server.AddCommands.
	AddFlags func(*cobra.Command)
	// PostSetup starts the chain's own servers, once the node has state and runs. It is as in the SDK's server.StartCmdOptions.
	// Its client can subscribe, and [RunningIn] gives it the application.
	PostSetup func(*server.Context, client.Context, context.Context, *errgroup.Group) error
}

// ErrCatchingUp begins every refusal of a node that is not at the tip. Another node may answer.
var ErrCatchingUp = tip.ErrCatchingUp
