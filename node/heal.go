package node

import (
	"context"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cosmos/cosmos-sdk/server"

	"changeover/internal/wait"
	"changeover/node/disk"
)

// checkData runs before any database is opened.
func (n *node) checkData() error {
	if err := n.data.Lock(); err != nil {
		return err
	}
	levelDB := n.comet.DBBackend == string(dbm.GoLevelDBBackend) &&
		string(server.GetAppDBBackend(n.serverCtx.Viper)) == string(dbm.GoLevelDBBackend)
	if !levelDB {
		n.log.Error("Only goleveldb is checked for damage, and this node uses another database")
	}
	findings, err := n.data.Repair(levelDB)
	for _, finding := range findings {
		n.log.Error("The node's data is damaged", "where", finding.Entry, "why", finding.Err, "remedy", finding.Remedy)
	}
	if err != nil {
		return err
	}
	return n.spareOldVersions()
}

// onDamage is called by whichever goroutine met damaged data. It never returns,
// so that nothing is signed or answered on the strength of a failed read.
func (n *node) onDamage(err error) {
	n.log.Error("The node's data is damaged", "why", err, "remedy", disk.Remedy(err))
	if disk.Remedy(err) == disk.RemedyRefetch {
		if err := n.data.Damaged(); err != nil {
			n.log.Error("Cannot mark the data as damaged", "err", err)
		}
	}
	n.restart("damaged data")
	select {}
}

// refetch starts the node again as one that has yet to join.
func (n *node) refetch(reason string) {
	if err := n.data.Condemn(); err != nil {
		n.log.Error("Cannot mark the data to be set aside", "err", err)
	}
	n.restart(reason)
}

// cometStores opens CometBFT's own stores. The node gets the same databases later.
func (n *node) cometStores() (sm.Store, *store.BlockStore, error) {
	stateDB, err := n.data.CometDB(&cmtconfig.DBContext{ID: "state", Config: n.comet})
	if err != nil {
		return nil, nil, err
	}
	blockDB, err := n.data.CometDB(&cmtconfig.DBContext{ID: "blockstore", Config: n.comet})
	if err != nil {
		return nil, nil, err
	}
	options := sm.StoreOptions{DiscardABCIResponses: n.comet.Storage.DiscardABCIResponses}
	return sm.NewStore(stateDB, options), store.NewBlockStore(blockDB), nil
}

// reconcileStores makes sure that CometBFT can start from what is on the disk.
func (n *node) reconcileStores(appHeight int64) error {
	states, blocks, err := n.cometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	found := heights{
		first: n.genesis.InitialHeight, app: appHeight, state: state.LastBlockHeight,
		base: blocks.Base(), blocks: blocks.Height(),
	}
	if !found.consistent() {
		n.onDamage(fmt.Errorf("the databases are from different moments: %+v", found))
	}
	if found.blocks > 0 {
		return nil
	}
	// CometBFT forgets this on its first start, and panics on the next if it has stored no block by then.
	return states.SetOfflineStateSyncHeight(found.state)
}

// heights is how far each of a node's databases has come.
type heights struct {
	first        int64 // the chain's first block
	app, state   int64
	base, blocks int64 // the block store's lowest and highest
}

// consistent reports whether a crash could have left these heights. A block is
// stored, then the application commits it, and then CometBFT saves its state.
func (h heights) consistent() bool {
	after := func(height int64) int64 { return max(height+1, h.first) }
	if h.blocks == 0 {
		return h.app == h.state
	}
	return (h.blocks == h.state || h.blocks == after(h.state)) && h.app <= h.blocks && after(h.app) >= h.base
}

// scrub looks for damage in data that nothing else reads.
func (f *follower) scrub(ctx context.Context) {
	for verified := f.imported; ; verified = false {
		if f.app.chunked != nil && !verified {
			_ = f.app.chunked.DB().Scrub(ctx) // it reports damage to onDamage
		}
		f.data.Scrub(ctx)
		f.app.scrubSnapshots(ctx)
		if !wait.Sleep(ctx, f.config.ScrubInterval) {
			return
		}
	}
}
