package offline

import (
	"cmp"
	"errors"
	"fmt"

	"cosmossdk.io/store/rootmulti"
	cmtdb "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/catchup"
	"example.org/changeover/node/internal/cli"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/storeseam"
)

// A start replays the blocks that the state lacks, and replaces a state that is condemned or refuted. An export does neither, so it refuses.

func (r invocation) checkExport() error {
	height, named, err := r.checkState()
	if err != nil || named {
		return err
	}
	state, err := r.cometState()
	if err != nil {
		return err
	}
	var stored int64
	if err := r.readComet(datadir.Blocks, "blockstore", func(db cmtdb.DB) error {
		stored = comet.LoadBlockStoreState(db).Height
		return nil
	}); err != nil {
		return err
	}
	// A halt, an upgrade and a rollback all leave one block stored and not executed.
	if executed := max(state.LastBlockHeight, stored-1); height < executed {
		return fmt.Errorf("nothing was exported, since the state is at height %d, and the node had reached %d. "+
			"Start the node, which executes those blocks again, or name the height that you want with --height", height, executed)
	}
	return nil
}

// checkSnapshotExport passes an old state, since whoever restores a snapshot goes on with the blocks after it.
func (r invocation) checkSnapshotExport() error {
	_, _, err := r.checkState()
	return err
}

// checkState returns the height that is about to be exported, and whether the operator has named it.
func (r invocation) checkState() (height int64, named bool, err error) {
	if r.data.IsUnusable() {
		return 0, false, errors.New("nothing was exported, since the node has condemned its data, or has not finished fetching a state. " +
			"Use another node's data, or start this node first, also if you have restored a backup")
	}
	if from, err := r.data.SkippingFrom(); err != nil || from > 0 { // its store may hold changes that were never verified
		return 0, false, cmp.Or(err, errors.New("nothing was exported, since the node stopped while it was skipping ahead. Start it first"))
	}
	config := home.Settings{Store: home.StockStore}
	if r.chunked {
		if config, err = home.ReadSettings(server.GetServerContextFromCmd(r.Command).Viper); err != nil {
			return 0, false, err
		}
	}
	height, _ = r.Flags().GetInt64(server.FlagHeight)
	if config.Store == home.StockStore { // the other checks all that it reads
		if err := r.data.CheckState(r.backend, height); err != nil {
			return 0, false, err
		}
	}
	if named = height > 0; !named {
		if height, err = r.latestHeight(config); err != nil {
			return 0, false, err
		}
	}
	return height, named, r.checkNotRefuted(height)
}

func (r invocation) latestHeight(config home.Settings) (int64, error) {
	stock, err := dbm.NewDB("application", r.backend, r.data.Path())
	if err != nil {
		return 0, err
	}
	defer stock.Close()
	var chunked storeseam.Store
	dir := r.data.Path(datadir.Chunked)
	if _, err := appstore.Choose(stock, config, dir, func() (_ storeseam.Store, err error) {
		chunked, err = storeseam.Open(dir, config, nil)
		return chunked, err
	}); err != nil {
		return 0, err
	}
	if chunked == nil {
		return rootmulti.GetLatestVersion(stock), nil
	}
	defer chunked.Close()
	return chunked.LatestVersion(), nil
}

// checkNotRefuted passes any other height than the refuted one: the node agreed with the validators below it, and executed nothing above.
func (r invocation) checkNotRefuted(height int64) error {
	if !r.data.Has(datadir.Mismatch) {
		return nil
	}
	header, err := r.data.NotedMismatch()
	if err != nil {
		return fmt.Errorf("nothing was exported, since the node has found its state wrong, and %s does not say where: %w", datadir.Mismatch, err)
	}
	if height != header.Height-1 {
		return nil
	}
	state, err := r.cometState()
	if err != nil {
		return err
	}
	if state.LastBlockHeight == height && catchup.Refutes(header, state) == nil { // another state was put in its place
		return nil
	}
	return fmt.Errorf("nothing was exported, since the node's state is wrong at height %d: the validators have signed another outcome. "+
		"Use another node's data, or name a lower height with --height", height)
}

func (r invocation) cometState() (state comet.State, _ error) {
	err := r.readComet(datadir.Results, "state", func(db cmtdb.DB) (err error) {
		state, err = comet.NewStateStore(db, comet.StateStoreOptions{}).Load()
		return err
	})
	return state, err
}

// readComet passes over a database that is absent, as after a snapshot was restored into an empty home.
func (r invocation) readComet(entry, id string, read func(cmtdb.DB) error) error {
	if !r.data.Has(entry) {
		return nil
	}
	ctx := server.GetServerContextFromCmd(r.Command)
	if err := cli.Check(ctx, r.data, entry); err != nil {
		return err
	}
	db, err := cmtconfig.DefaultDBProvider(&cmtconfig.DBContext{ID: id, Config: ctx.Config})
	if err != nil {
		return err
	}
	defer db.Close()
	return read(db)
}
