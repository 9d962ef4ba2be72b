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
	return fmt.Sprintf("the application has the snapshot extensions %q, which are never taken from an untrusted peer: add to persistent_peers "+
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

// require reads the rest of the snapshot, and fails if it lacks any of the extensions, or has another.
func (s *extensionSpotter) require(extensions []string) (err error) {
	if len(extensions) == 0 && len(s.seen) == 0 {
		return nil
	}
	for err == nil {
		if last := len(s.seen) - 1; last >= 0 && !slices.Contains(extensions, s.seen[last]) {
			return fmt.Errorf("%w: it has the extension %.64q, which this node's application lacks", errFalse, s.seen[last])
		}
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
