package join

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/cosmos/gogoproto/proto"
)

// A snapshot extension is state that an application keeps outside the multistore, such as CosmWasm's contracts.
// A node without it has the right app hash, and then computes wrong results. The swarm's chunks and changesets
// do not carry it, and nothing that validators sign shows whether a snapshot has all of it.

// Extensions returns the names of those that an application has registered. The SDK has no way to ask, so
// this reads the manager's own field. A version that lacks it panics here, which is better than to answer "none".
func Extensions(manager *snapshots.Manager) (names []string) {
	if manager == nil {
		return nil
	}
	for _, name := range reflect.ValueOf(manager).Elem().FieldByName("extensions").MapKeys() {
		names = append(names, name.String())
	}
	slices.Sort(names)
	return names
}

func leftOut(extensions []string) string {
	return fmt.Sprintf("the application has the snapshot extensions %q, which the swarm does not carry and a stranger could leave out: "+
		"add to persistent_peers a node that you trust, and that has snapshot-interval set in its app.toml", extensions)
}

// extensionSpotter notes the extensions in a snapshot as it is read.
type extensionSpotter struct {
	protoio.Reader
	seen []string
}

func (s *extensionSpotter) ReadMsg(message proto.Message) error {
	err := s.Reader.ReadMsg(message)
	if extension := message.(*snapshottypes.SnapshotItem).GetExtension(); err == nil && extension != nil && len(s.seen) < maxStores {
		s.seen = append(s.seen, extension.Name)
	}
	return err
}

// require reads the rest of the snapshot, and fails if it lacks any of the extensions.
func (s *extensionSpotter) require(extensions []string) (err error) {
	if len(extensions) == 0 {
		return nil
	}
	for err == nil {
		err = s.ReadMsg(&snapshottypes.SnapshotItem{})
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %w", errFalse, err)
	}
	for _, name := range extensions {
		if !slices.Contains(s.seen, name) {
			return fmt.Errorf("%w: it lacks the extension %q: its maker must run the same application as this node", errFalse, name)
		}
	}
	return nil
}
