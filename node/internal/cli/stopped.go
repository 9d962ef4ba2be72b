package cli

import (
	"errors"
	"fmt"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/node/internal/datadir"
)

// LockAndCheck comes before a command opens these entries of a stopped node's data. The lock holds until data is closed.
func LockAndCheck(ctx *server.Context, data *datadir.Data, entries ...string) error {
	if err := data.Lock(); err != nil {
		return fmt.Errorf("%w: stop it first", err)
	}
	return Refusal(Check(ctx, data, entries...))
}

// Check is for further entries, once the lock is held.
func Check(ctx *server.Context, data *datadir.Data, entries ...string) error {
	levelDB := ctx.Config.DBBackend == string(dbm.GoLevelDBBackend) && server.GetAppDBBackend(ctx.Viper) == dbm.GoLevelDBBackend
	return data.CheckBeforeOpening(levelDB, entries...)
}

// Refusal adds what to do, if a check has found damage.
func Refusal(err error) error {
	if !errors.As(err, new(datadir.Damage)) {
		return err
	}
	return fmt.Errorf("the node's data is damaged, so nothing was done: %w. Use another node's data or a backup, or let this node repair itself from its peers", err)
}
