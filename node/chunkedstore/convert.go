package chunkedstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cosmos/cosmos-sdk/server"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/internal/volume"
	"example.org/changeover/node/internal/cli"
	"example.org/changeover/node/internal/configfile"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

// ConvertCommand returns the command convert-store.
func (driver) ConvertCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "convert-store",
		Short: "Move a stopped node's state from stock IAVL to the chunked store",
		Long: `Copies the latest height from stock IAVL into the chunked store, checks that its app hash is the
same, and then changes app.toml. Older heights are not copied. The stock data is only read,
so the command can be interrupted at any point, and run again.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, release := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
			defer release()
			serverCtx := server.GetServerContextFromCmd(cmd)
			settings, err := home.ReadSettings(serverCtx.Viper)
			if err != nil {
				return err
			}
			return convertStore(ctx, serverCtx, storeOptions(settings), cmd.OutOrStdout())
		},
	}
}

func convertStore(ctx context.Context, serverCtx *server.Context, options tree.Options, out io.Writer) (err error) {
	data := datadir.InHome(serverCtx.Config, func(error) {}) // the read that met the damage fails too
	if err := data.CheckLayout(); err != nil {
		return err
	}
	if !data.Has("application.db") {
		return fmt.Errorf("%s has no state in stock IAVL: name the --home of a node that has, and is stopped", data.Path())
	}
	defer data.Close()
	if err := cli.LockAndCheck(serverCtx, data, datadir.Application); err != nil {
		return err
	}
	db, err := data.AppDB(server.GetAppDBBackend(serverCtx.Viper))
	if err != nil {
		return err
	}
	stock, err := multistore.ReadStock(db)
	if err != nil {
		return fmt.Errorf("%s: %w: only a node that has run on stock IAVL has anything to convert", data.Path(), err)
	}
	chunked, err := openToConvert(data, stock, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, chunked.Close()) }()

	// They are the same if an earlier run ended just before it changed app.toml.
	if !bytes.Equal(chunked.LastCommitID().Hash, stock.Hash) {
		if err := checkSpaceToConvert(stock, data.Path()); err != nil {
			return err
		}
		if err := chunked.Convert(ctx, stock, reportLeaves(out, stock.Leaves())); err != nil {
			return err
		}
	}
	if err := configfile.Set(filepath.Join(serverCtx.Config.RootDir, "config", "app.toml"), map[string]any{"changeover.store": "chunked"}); err != nil {
		return err
	}
	fmt.Fprintf(out, "Height %d, app hash %X, is in %s, and app.toml says so.\nOnce the node has run on it, stop it and remove %s.\n",
		stock.Version, stock.Hash, data.Path(datadir.Chunked), data.Path("application.db"))
	return nil
}

// openToConvert sets aside the work of a run that ended before it changed app.toml, if the node has since gone further on stock IAVL.
func openToConvert(data *datadir.Data, stock *multistore.Stock, options tree.Options) (*multistore.Store, error) {
	chunked, err := multistore.Open(data.Path(datadir.Chunked), options)
	if err != nil || chunked.LatestVersion() == 0 || chunked.LatestVersion() >= stock.Version {
		return chunked, err
	}
	if err := chunked.Close(); err != nil {
		return nil, err
	}
	if err := data.SetStoreAside(); err != nil {
		return nil, err
	}
	return multistore.Open(data.Path(datadir.Chunked), options)
}

func checkSpaceToConvert(stock *multistore.Stock, dir string) error {
	need, err := stock.Bytes()
	if err != nil {
		return err
	}
	free, err := volume.Free(dir)
	if err != nil {
		return err
	}
	if free < need {
		return fmt.Errorf("the converted state may take %s, and %s has %s free: make room, or empty the node and join", humanize.Bytes(uint64(need)), dir, humanize.Bytes(uint64(free)))
	}
	return nil
}

func reportLeaves(out io.Writer, total int64) func() {
	var done int64
	last := time.Now()
	return func() {
		if done++; done%1024 == 0 && time.Since(last) > 5*time.Second {
			last = time.Now()
			fmt.Fprintf(out, "%s of %s entries\n", humanize.Comma(done), humanize.Comma(total))
		}
	}
}
