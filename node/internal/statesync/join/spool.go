package join

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/cosmos/gogoproto/proto"
)

// spool is a directory that holds one snapshot's chunks until they are imported.
type spool string

func newSpool(dir string) (spool, error) {
	if err := os.RemoveAll(dir); err != nil {
		return "", err
	}
	return spool(dir), os.MkdirAll(dir, 0o700)
}

func (s spool) path(index uint32) string {
	return filepath.Join(string(s), strconv.FormatUint(uint64(index), 10))
}

func (s spool) paths(chunks uint32) (all []string) {
	for index := range chunks {
		all = append(all, s.path(index))
	}
	return all
}

func (s spool) write(index uint32, chunk []byte) error {
	return os.WriteFile(s.path(index), chunk, 0o600)
}
func (s spool) read(index uint32) ([]byte, error) { return os.ReadFile(s.path(index)) }

// verify checks that the chunks are the state that has this app hash, and that they have each of the extensions.
// A chunk may unpack to a thousand times its size, so it gives up as soon as mayGoOn fails.
func (s spool) verify(snapshot snapshottypes.Snapshot, trustedAppHash []byte, extensions []string, mayGoOn func() error) error {
	chunks, done := make(chan io.ReadCloser), make(chan struct{})
	go func() {
		defer close(chunks)
		for index := range snapshot.Chunks {
			chunk, err := s.read(index)
			if err != nil {
				return // the stream ends early, and so fails
			}
			select {
			case chunks <- io.NopCloser(bytes.NewReader(chunk)):
			case <-done:
				return
			}
		}
	}()
	defer close(done)

	stream, err := snapshots.NewStreamReader(chunks)
	if err != nil {
		return fmt.Errorf("%w: %w", errFalse, err)
	}
	watched := &watchedItems{Reader: stream, mayGoOn: mayGoOn}
	items := &extensionSpotter{Reader: watched}
	appHash, err := hashState(items)
	if err == nil && bytes.Equal(appHash, trustedAppHash) {
		err = items.require(extensions)
		return cmp.Or(watched.stopped, err)
	}
	if watched.stopped != nil {
		return watched.stopped
	} else if err != nil {
		return fmt.Errorf("%w: %w", errFalse, err)
	}
	return fmt.Errorf("%w: its app hash is %X, and the chain's is %X", errFalse, appHash, trustedAppHash)
}

// watchedItems asks now and then whether to go on.
type watchedItems struct {
	protoio.Reader
	mayGoOn func() error
	asked   time.Time
	stopped error
}

func (w *watchedItems) ReadMsg(message proto.Message) error {
	if time.Since(w.asked) > 100*time.Millisecond {
		if w.asked, w.stopped = time.Now(), w.mayGoOn(); w.stopped != nil {
			return w.stopped
		}
	}
	return w.Reader.ReadMsg(message)
}
