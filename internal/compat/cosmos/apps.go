package cosmos

import (
	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/module/family"
)

// NewApp is the SDK's AppCreator, without the writer for traces that 0.53 passes.
type NewApp = func(log.Logger, dbm.DB, servertypes.AppOptions) servertypes.Application

// ExportApp is its AppExporter, likewise.
type ExportApp = func(logger log.Logger, db dbm.DB, height int64, forZeroHeight bool, unjailed []string,
	options servertypes.AppOptions, modules []string) (servertypes.ExportedApp, error)

// An Export exports a database.
type Export = func(dbm.DB) (servertypes.ExportedApp, error)

// Create builds an application.
var Create = family.Create
