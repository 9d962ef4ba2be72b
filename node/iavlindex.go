package node

import (
	"fmt"
	"io"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	"github.com/spf13/viper"

	"example.org/changeover/node/internal/disk"
)

// turnOffIndex overrides iavl-disable-fastnode. IAVL's index has no versions, and a commit writes to it while
// queries of the last height still read it, so they would get the next block's values.
func turnOffIndex(options servertypes.AppOptions) {
	if settings, ok := options.(*viper.Viper); ok { // as it is in each of the SDK's commands
		settings.Set(server.FlagDisableIAVLFastNode, true)
	}
}

// withoutIndex is for commands such as rollback. It disowns any index that a stock binary has left, which
// that binary would believe if it came back at the same height, though the block had come out otherwise.
func withoutIndex(newApp servertypes.AppCreator) servertypes.AppCreator {
	return func(logger log.Logger, db dbm.DB, trace io.Writer, options servertypes.AppOptions) servertypes.Application {
		turnOffIndex(options)
		if err := disk.DisownIndexes(db); err != nil {
			panic(fmt.Errorf("disown IAVL's index: %w", err)) // an AppCreator cannot return it
		}
		return newApp(logger, db, trace, options)
	}
}

// exportWithoutIndex keeps IAVL from noting an index of the height that is exported as that of the latest.
// To turn it off would not do, since an exporter seldom hands its options to BaseApp.
func exportWithoutIndex(export servertypes.AppExporter) servertypes.AppExporter {
	if export == nil {
		return nil
	}
	return func(logger log.Logger, db dbm.DB, trace io.Writer, height int64, forZeroHeight bool, unjailed []string,
		options servertypes.AppOptions, modules []string,
	) (servertypes.ExportedApp, error) {
		db, err := disk.NotingNoIndex(db)
		if err != nil {
			return servertypes.ExportedApp{}, err
		}
		return export(logger, db, trace, height, forZeroHeight, unjailed, options, modules)
	}
}
