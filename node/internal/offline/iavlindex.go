package offline

import (
	"fmt"

	dbm "github.com/cosmos/cosmos-db"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/datadir"
)

// withoutIndex is for commands such as rollback, in which package wiring has IAVL's index off.
// It disowns any that a stock binary has left, which that binary would believe if it came back at the same height,
// though the block had come out otherwise.
func withoutIndex(newApp servertypes.AppCreator) servertypes.AppCreator {
	return cosmos.CreateOn(newApp, func(db dbm.DB, _ servertypes.AppOptions) dbm.DB {
		if err := datadir.DisownIndexes(db); err != nil {
			panic(fmt.Errorf("disown IAVL's index: %w", err)) // an AppCreator cannot return it
		}
		return db
	})
}

// exportWithoutIndex keeps IAVL from noting an index of the height that is exported as that of the latest.
// It is for an exporter that loads that height without package wiring.
func exportWithoutIndex(export servertypes.AppExporter) servertypes.AppExporter {
	return cosmos.AroundExport(export, func(db dbm.DB, _ servertypes.AppOptions, export cosmos.Export) (servertypes.ExportedApp, error) {
		db, err := datadir.NotingNoIndex(db)
		if err != nil {
			return servertypes.ExportedApp{}, err
		}
		return export(db)
	})
}
