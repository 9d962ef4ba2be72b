package node

import (
	"context"

	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/node/internal/seam"
)

// Options say what a daemon was built with. The zero value is a standard node on stock IAVL.
type Options struct {
	// ChunkedStore says that the application passes [example.org/changeover/store.Option] to baseapp.
	// Without it the node runs on stock IAVL, whatever app.toml says.
	ChunkedStore bool
	// Replace is nil for a standard node, or [example.org/changeover/node/fast.Parts] for a fast one.
	Replace func(seam.Setup) (seam.Parts, error)

	// AddFlags adds the chain's own flags to start and to join. It is the last argument of the SDK's server.AddCommands.
	AddFlags func(*cobra.Command)
	// PostSetup starts the chain's own servers, once the node has state and runs. It is as in the SDK's server.StartCmdOptions.
	PostSetup func(*server.Context, client.Context, context.Context, *errgroup.Group) error
}
