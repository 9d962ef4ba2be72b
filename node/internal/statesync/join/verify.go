package join

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	protoio "github.com/cosmos/gogoproto/io"
)

// maxStores is far more than any application mounts.
const maxStores = 1000

// errFalse marks a snapshot that no honest peer would have offered.
var errFalse = errors.New("it is false")

// hashState returns the app hash of the stores in a snapshot, and writes nothing.
// Extensions may follow the stores. The app hash does not cover them.
func hashState(items protoio.Reader) ([]byte, error) {
	var stores []storetypes.StoreInfo
	var current tree
	for {
		var item snapshottypes.SnapshotItem
		if err := items.ReadMsg(&item); err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if node := item.GetIAVL(); node != nil {
			if len(stores) == 0 {
				return nil, errors.New("a node comes before any store")
			}
			if err := current.add(node); err != nil {
				return nil, fmt.Errorf("store %q: %w", stores[len(stores)-1].Name, err)
			}
			continue
		}

		next := item.GetStore()
		if len(stores) > 0 {
			last := &stores[len(stores)-1]
			var err error
			if last.CommitId.Hash, err = current.root(); err != nil {
				return nil, fmt.Errorf("store %q: %w", last.Name, err)
			}
			if next != nil && (next.Name <= last.Name || len(stores) == maxStores) {
				return nil, errors.New("the stores are out of order, or too many")
			}
		}
		if next == nil {
			return storetypes.CommitInfo{StoreInfos: stores}.Hash(), nil
		}
		if next.Name == "" || len(next.Name) > math.MaxUint8 {
			return nil, errors.New("a store has a malformed name")
		}
		stores, current = append(stores, storetypes.StoreInfo{Name: next.Name}), tree{}
	}
}

// tree hashes an IAVL tree whose nodes come children first.
type tree struct {
	// unjoined are the subtrees that have no parent yet, from left to right.
	unjoined []subtree
}

type subtree struct {
	hash     [sha256.Size]byte
	height   int32
	leaves   int64
	firstKey [sha256.Size]byte // its hash, so that huge keys cannot fill memory
}

func (t *tree) add(node *snapshottypes.SnapshotIAVLItem) error {
	key := sha256.Sum256(node.Key)
	count := len(t.unjoined)
	if node.Height == 0 {
		if count > math.MaxInt8 {
			return errors.New("it is deeper than any tree can be")
		}
		value := sha256.Sum256(node.Value)
		t.unjoined = append(t.unjoined, subtree{hashNode(0, 1, node.Version, node.Key, value[:]), 0, 1, key})
		return nil
	}
	if count < 2 {
		return errors.New("an inner node lacks children")
	}
	left, right := t.unjoined[count-2], t.unjoined[count-1]
	if node.Height != max(left.height, right.height)+1 || len(node.Value) > 0 {
		return errors.New("an inner node is malformed")
	}
	// No hash covers this key, and IAVL's importer believes it. A false one
	// leaves the app hash right, and hides keys from every later read.
	if key != right.firstKey {
		return errors.New("an inner node's key is not the first on its right")
	}
	leaves := left.leaves + right.leaves
	hash := hashNode(node.Height, leaves, node.Version, left.hash[:], right.hash[:])
	t.unjoined = append(t.unjoined[:count-2], subtree{hash, node.Height, leaves, left.firstKey})
	return nil
}

func (t *tree) root() ([]byte, error) {
	switch len(t.unjoined) {
	case 0:
		empty := sha256.Sum256(nil)
		return empty[:], nil
	case 1:
		return t.unjoined[0].hash[:], nil
	default:
		return nil, errors.New("it has several roots")
	}
}

// hashNode hashes a leaf's key and the hash of its value, or an inner node's children's hashes.
func hashNode(height int32, leaves, version int64, first, second []byte) [sha256.Size]byte {
	var buffer [128]byte
	input := binary.AppendVarint(buffer[:0], int64(height))
	input = binary.AppendVarint(input, leaves)
	input = binary.AppendVarint(input, version)
	input = append(binary.AppendUvarint(input, uint64(len(first))), first...)
	input = append(binary.AppendUvarint(input, uint64(len(second))), second...)
	return sha256.Sum256(input)
}
