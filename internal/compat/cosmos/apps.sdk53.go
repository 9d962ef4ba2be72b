package cosmos

import (
	"io"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
)

// Creator gives a function the form that the SDK's commands take.
func Creator(newApp NewApp) servertypes.AppCreator {
	return func(logger log.Logger, db dbm.DB, _ io.Writer, options servertypes.AppOptions) servertypes.Application {
		return newApp(logger, db, options)
	}
}

// Exporter gives a function the form that the SDK's commands take.
func Exporter(export ExportApp) servertypes.AppExporter {
	return func(logger log.Logger, db dbm.DB, _ io.Writer, height int64, forZeroHeight bool, unjailed []string,
		options servertypes.AppOptions, modules []string,
	) (servertypes.ExportedApp, error) {
		return export(logger, db, height, forZeroHeight, unjailed, options, modules)
	}
}

// CreateOn has an application built on another database than it is given.
func CreateOn(newApp servertypes.AppCreator, swap func(dbm.DB, servertypes.AppOptions) dbm.DB) servertypes.AppCreator {
	return func(logger log.Logger, db dbm.DB, trace io.Writer, options servertypes.AppOptions) servertypes.Application {
		return newApp(logger, swap(db, options), trace, options)
	}
}

// AroundExport lets a function choose the database that is exported. It is nil if export is.
func AroundExport(export servertypes.AppExporter, around func(dbm.DB, servertypes.AppOptions, Export) (servertypes.ExportedApp, error)) servertypes.AppExporter {
	if export == nil {
		return nil
	}
	return func(logger log.Logger, db dbm.DB, trace io.Writer, height int64, forZeroHeight bool, unjailed []string,
		options servertypes.AppOptions, modules []string,
	) (servertypes.ExportedApp, error) {
		return around(db, options, func(db dbm.DB) (servertypes.ExportedApp, error) {
			return export(logger, db, trace, height, forZeroHeight, unjailed, options, modules)
		})
	}
}
