package multistore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/iavl"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	"cosmossdk.io/store/types"
	"cosmossdk.io/store/wrapper"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/fast/tree"
)

// Stock is the latest version in the database of a stock multistore. It is only ever read.
type Stock struct {
	types.CommitID
	trees []stockTree
}

type stockTree struct {
	name string
	*iavl.ImmutableTree
}

// ReadStock finds the latest version in db. It needs no application: the database names its stores.
func ReadStock(db dbm.DB) (*Stock, error) {
	version := rootmulti.GetLatestVersion(db)
	if version == 0 {
		return nil, errors.New("the database holds no version of stock IAVL")
	}
	info, err := cosmos.NewRootStore(db, log.NewNopLogger()).GetCommitInfo(version)
	if err != nil {
		return nil, err
	}
	stock := &Stock{CommitID: info.CommitID()}
	for _, store := range info.StoreInfos {
		own := wrapper.NewDBWrapper(dbm.NewPrefixDB(db, []byte("s/k:"+store.Name+"/")))
		committed, err := iavl.NewMutableTree(own, 0, true, iavl.NewNopLogger()).GetImmutable(version)
		if err != nil {
			return nil, fmt.Errorf("store %s: %w", store.Name, err)
		}
		stock.trees = append(stock.trees, stockTree{store.Name, committed})
	}
	return stock, nil
}

// Leaves counts the entries.
func (s *Stock) Leaves() (count int64) {
	for _, stock := range s.trees {
		count += stock.Size()
	}
	return count
}

// Bytes estimates from a sample what the version would take in a Store if nothing in it compressed.
func (s *Stock) Bytes() (total int64, err error) {
	const sampled, overheadPerLeaf = 1000, 16
	for _, stock := range s.trees {
		step := max(1, stock.Size()/sampled)
		for i := int64(0); i < stock.Size(); i += step {
			key, value, err := stock.GetByIndex(i)
			if err != nil {
				return 0, fmt.Errorf("store %s: %w", stock.name, err)
			}
			total += step * int64(len(key)+len(value)+overheadPerLeaf)
		}
	}
	return total, nil
}

// Convert fills an empty store with a stock version, and calls onLeaf for each entry. It commits once,
// and only if the app hash is the same: a failure or a crash leaves the store empty.
func (s *Store) Convert(ctx context.Context, from *Stock, onLeaf func()) error {
	if version := s.db.Latest().Version; version > 0 {
		return fmt.Errorf("the store already holds version %d", version)
	}
	defer s.db.Discard()
	if err := s.db.SetInitialVersion(from.Version); err != nil {
		return err
	}
	for _, stock := range from.trees {
		if err := stock.copyTo(ctx, s.db.AddTree(stock.name), onLeaf); err != nil {
			return fmt.Errorf("store %s: %w", stock.name, err)
		}
	}
	if hash := s.db.Working().AppHash(); !bytes.Equal(hash, from.Hash) {
		return fmt.Errorf("the stock data is damaged: its entries give app hash %X, and it recorded %X", hash, from.Hash)
	}
	_, err := s.db.Commit()
	return err
}

func (t stockTree) copyTo(ctx context.Context, to *tree.Tree, onLeaf func()) error {
	nodes, err := t.Export()
	if err != nil {
		return err
	}
	defer nodes.Close()
	return to.Import(func() (tree.ExportNode, error) {
		node, err := nodes.Next()
		if errors.Is(err, iavl.ErrorExportDone) {
			return tree.ExportNode{}, io.EOF
		} else if err != nil {
			return tree.ExportNode{}, err
		}
		if node.Height == 0 {
			onLeaf()
		}
		return tree.ExportNode{Key: node.Key, Value: node.Value, Version: node.Version, Height: node.Height}, ctx.Err()
	})
}
