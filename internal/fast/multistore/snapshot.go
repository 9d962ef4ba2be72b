package multistore

import (
	"errors"
	"fmt"
	"io"
	"math"

	protoio "github.com/cosmos/gogoproto/io"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/tree"
)

// Snapshot writes a version exactly as the stock multistore would, so that peers of either kind can serve its chunks.
// The SDK's extensions read that version next, so it is kept until PruneSnapshotHeight, or else the next snapshot.
func (s *Store) Snapshot(height uint64, to protoio.Writer) error {
	pin, err := s.db.Pin(int64(height))
	if err != nil {
		return err
	}
	s.holdForSnapshot(pin)
	for _, root := range pin.Manifest().Roots {
		opening := &snapshottypes.SnapshotItem_Store{Store: &snapshottypes.SnapshotStoreItem{Name: root.Name}}
		if err := to.WriteMsg(&snapshottypes.SnapshotItem{Item: opening}); err != nil {
			return err
		}
		err := pin.Tree(root.Name).Export(func(node tree.ExportNode) error {
			item := &snapshottypes.SnapshotIAVLItem{Key: node.Key, Value: node.Value, Version: node.Version, Height: int32(node.Height)}
			return to.WriteMsg(&snapshottypes.SnapshotItem{Item: &snapshottypes.SnapshotItem_IAVL{IAVL: item}})
		})
		if err != nil {
			return fmt.Errorf("store %s: %w", root.Name, err)
		}
	}
	return nil
}

// PruneSnapshotHeight is how the SDK says that a snapshot has ended, well or badly.
func (s *Store) PruneSnapshotHeight(height int64) {
	if pin := s.snapshotPin(height); pin != nil && s.snapshot.CompareAndSwap(pin, nil) {
		pin.Release()
	}
}

// holdForSnapshot lets go of whichever version was held before. pin may be nil.
func (s *Store) holdForSnapshot(pin *tree.Pin) {
	if former := s.snapshot.Swap(pin); former != nil {
		former.Release()
	}
}

func (s *Store) snapshotPin(version int64) *tree.Pin {
	if pin := s.snapshot.Load(); pin != nil && pin.Manifest().Version == version {
		return pin
	}
	return nil
}

// view prefers a snapshot's, since any other may expire as it is read.
func (s *Store) view(version int64) (*tree.View, error) {
	if pin := s.snapshotPin(version); pin != nil {
		return pin.View, nil
	}
	return s.db.View(version)
}

// Restore fills an empty store from a stock snapshot, and returns the item that follows the last tree.
// If it fails, nothing is kept.
func (s *Store) Restore(height uint64, _ uint32, from protoio.Reader) (snapshottypes.SnapshotItem, error) {
	if version := s.db.Latest().Version; version > 0 {
		return snapshottypes.SnapshotItem{}, fmt.Errorf("cannot restore a snapshot over version %d", version)
	}
	s.db.Discard()
	items := &snapshotReader{from: from}
	err := s.restoreTrees(int64(height), items)
	if err == nil {
		_, err = s.db.Commit()
	} else {
		s.db.Discard()
		err = errors.Join(err, s.db.SetInitialVersion(1))
	}
	return items.current, errors.Join(err, s.LoadLatestVersion())
}

func (s *Store) restoreTrees(version int64, items *snapshotReader) error {
	if err := errors.Join(s.db.SetInitialVersion(version), items.advance()); err != nil {
		return err
	}
	restored := map[string]bool{}
	for items.current.GetStore() != nil {
		name := items.current.GetStore().Name
		if key := s.keyOf(name); key == nil || s.mounts[key] != types.StoreTypeIAVL || restored[name] {
			return fmt.Errorf("the snapshot has a store %q that the application does not, or has it twice", name)
		}
		restored[name] = true
		if err := s.db.AddTree(name).Import(items.nextNode); err != nil {
			return fmt.Errorf("store %s: %w", name, err)
		}
	}
	for key, kind := range s.mounts {
		if kind == types.StoreTypeIAVL && !restored[key.Name()] {
			return fmt.Errorf("the snapshot lacks store %s", key.Name())
		}
	}
	return nil
}

// snapshotReader keeps the item at which a tree ended: it belongs to whatever comes next.
type snapshotReader struct {
	from    protoio.Reader
	current snapshottypes.SnapshotItem // empty at the end
}

func (r *snapshotReader) advance() error {
	r.current = snapshottypes.SnapshotItem{}
	if err := r.from.ReadMsg(&r.current); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (r *snapshotReader) nextNode() (tree.ExportNode, error) {
	if err := r.advance(); err != nil {
		return tree.ExportNode{}, err
	}
	node := r.current.GetIAVL()
	switch {
	case node == nil:
		return tree.ExportNode{}, io.EOF
	case node.Height < 0 || node.Height > math.MaxInt8:
		return tree.ExportNode{}, fmt.Errorf("%w: a node of height %d", tree.ErrForged, node.Height)
	case node.Height == 0 && node.Value == nil: // protobuf cannot tell it from an empty one
		node.Value = []byte{}
	}
	return tree.ExportNode{Key: node.Key, Value: node.Value, Version: node.Version, Height: int8(node.Height)}, nil
}
