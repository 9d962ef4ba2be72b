package join

import (
	"errors"
	"fmt"
	"io"
	"slices"

	snapshottypes "cosmossdk.io/store/snapshots/types"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/cosmos/gogoproto/proto"
)

func onlyFromListed(extensions []string) string {
	return fmt.Sprintf("the application has the snapshot extensions %q, which are never taken from a stranger: add to persistent_peers "+
		"a node that has snapshot-interval set in its app.toml, or, if this node is on the chunked store, one that is too", extensions)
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
