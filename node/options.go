package node

import "example.org/changeover/node/internal/seam"

// Options say what a daemon was built with. The zero value is a standard node on stock IAVL.
type Options struct {
	// ChunkedStore says that the application passes [example.org/changeover/store.Option] to baseapp.
	// Without it the node runs on stock IAVL, whatever app.toml says.
	ChunkedStore bool
	// Replace is nil for a standard node, or [example.org/changeover/node/fast.Parts] for a fast one.
	Replace func(seam.Setup) (seam.Parts, error)
}
