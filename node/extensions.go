package node

import (
	"context"
	"os"
	"strings"

	dbm "github.com/cosmos/cosmos-db"

	"example.org/changeover/node/internal/statesync/join"
)

// extensionsVariable carries the names of the application's snapshot extensions across the node's own restarts.
const extensionsVariable = "CHANGEOVER_SNAPSHOT_EXTENSIONS"

// snapshotExtensions finds out what the application keeps outside the multistore, by building it on an empty database.
func (n *node) snapshotExtensions(ctx context.Context) ([]string, error) {
	if known := os.Getenv(extensionsVariable); known != "" {
		return strings.Split(known, "\n"), nil
	}
	app := n.newApp(n.serverCtx.Logger, dbm.NewMemDB(), nil, n.serverCtx.Viper)
	extensions := join.Extensions(app.SnapshotManager())
	if err := app.Close(); err != nil || len(extensions) == 0 {
		return nil, err
	}
	if err := os.Setenv(extensionsVariable, strings.Join(extensions, "\n")); err != nil {
		return nil, err
	}
	return nil, n.startAfresh(ctx)
}

// startAfresh comes after each use of an application that has extensions. It may hold their
// files for as long as the process lasts, as wasmvm does, and so cannot be built twice in one.
func (n *node) startAfresh(ctx context.Context) error {
	n.recovery.Restart("an application with snapshot extensions is built only once in a process")
	<-ctx.Done()
	return ctx.Err()
}
