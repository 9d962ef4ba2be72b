package chunkedstore

import (
	"context"
	"errors"
	"time"

	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/node/internal/statesync/swarm"
	"example.org/changeover/node/internal/statesync/swarmseam"
	"example.org/changeover/node/internal/storeseam"
)

// These fit package swarm, which works on the store's trees, to the node's interfaces.
type (
	swarmServer struct{ *swarm.Server }
	swarmClient struct{ *swarm.Client }
	swarmFolder struct{ swarmseam.Folder }
)

func newServer(chain string, host swarmseam.Host, holdLimit time.Duration) swarmseam.Server {
	return swarmServer{swarm.NewServer(chain, host, holdLimit)}
}

// treesOf returns nil for nil.
func treesOf(store storeseam.Store) *tree.DB {
	if store == nil {
		return nil
	}
	return store.(*multistore.Store).DB()
}

func (s swarmServer) Offer(store storeseam.Store) { s.Server.Offer(treesOf(store)) }

func (swarmServer) InventoryHeight(latest int64) int64 { return swarm.InventoryHeight(latest) }

func (swarmServer) AwaitChangesets(ctx context.Context, chain string, listed func() []string, height, count int64) bool {
	return swarm.AwaitChangesets(ctx, chain, listed, height, count)
}

func (s swarmServer) NewClient(search swarmseam.Search, folder swarmseam.Folder) (swarmseam.Client, error) {
	client, err := swarm.NewClient(swarm.Config{Search: search, Store: swarmFolder{folder}, Server: s.Server})
	if err != nil {
		return nil, err
	}
	return swarmClient{client}, nil
}

func (c swarmClient) Sync(ctx context.Context) (int64, []byte, error) {
	reached, err := c.Client.Sync(ctx)
	if err != nil {
		return 0, nil, err
	}
	return reached.Version, reached.AppHash(), nil
}

func (f swarmFolder) Open() (*tree.DB, error) {
	store, err := f.Folder.Open()
	return treesOf(store), err
}

func (f swarmFolder) Import() (*tree.Importer, error) {
	dir, settings, err := f.BeginImport()
	if err != nil {
		return nil, err
	}
	importer, err := tree.OpenImporter(dir)
	if err != nil {
		return nil, err
	}
	if err := f.Salvaged(); err != nil {
		return nil, errors.Join(err, importer.Close())
	}
	importer.KeepPages(storeOptions(settings))
	return importer, nil
}
