package join

import (
	"bufio"
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/cometbft/cometbft/libs/log"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/statesync/swarmseam"
)

// tinyDisk is a file system with room for a few small files, which a user may mount in a namespace.
func tinyDisk(t *testing.T) string {
	dir := t.TempDir()
	keeper := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "sh", "-c", `mount -t tmpfs -o size=64k tiny "$0" && echo && exec cat`, dir)
	_, err := keeper.StdinPipe() // it lives no longer than the tests
	require.NoError(t, err)
	mounted, err := keeper.StdoutPipe()
	require.NoError(t, err)
	if err = keeper.Start(); err == nil {
		t.Cleanup(func() { _ = keeper.Wait() })
		_, err = bufio.NewReader(mounted).ReadByte()
	}
	if err != nil {
		t.Skip("this system does not let a user mount a tmpfs: ", err)
	}
	return filepath.Join("/proc", strconv.Itoa(keeper.Process.Pid), "root", dir)
}

// repeatLog tells of a download that begins after one that found no room.
type repeatLog struct {
	log.Logger
	foundNoRoom bool
	repeated    func()
}

func (l *repeatLog) Error(_ string, keyvals ...any) {
	for _, value := range keyvals {
		if err, ok := value.(error); ok && errors.Is(err, errNoRoom) {
			l.foundNoRoom = true
		}
	}
}

func (l *repeatLog) Info(message string, _ ...any) {
	if l.foundNoRoom && message == "Fetching a snapshot" {
		l.repeated()
	}
}

func TestAJoinEndsIfAListedPeersSnapshotIsTooLargeForTheDisk(t *testing.T) {
	disk := tinyDisk(t)
	if knownbug.Open(t, "B169", "it downloads the snapshot again") {
		return
	}
	ctx, stop := context.WithCancelCause(t.Context())
	defer stop(nil)
	chain := newSignedChain(t, []byte("true"))
	config, listed, _ := newJoiner(t)
	config.Dir = filepath.Join(disk, "chunks")
	config.Log = &repeatLog{Logger: log.NewNopLogger(), repeated: func() { stop(errors.New("it downloads the snapshot again")) }}
	server := serveBlocks(t, chain.at)
	j := &joiner{Config: config, light: chain.lightClient(3, server, server), snapshots: listed.to}
	large := longOffer(t, 8, 100)
	go func() {
		for more := true; more; more = wait.Sleep(ctx, askInterval) {
			j.snapshots.offers.add(listed.ID(), large, time.Now())
		}
	}()

	_, err := j.persist(ctx)
	require.NoError(t, context.Cause(ctx))
	require.ErrorIs(t, err, swarmseam.ErrNoSpace)
}
