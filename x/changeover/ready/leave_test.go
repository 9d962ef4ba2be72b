package ready

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/bytes"
	"github.com/cometbft/cometbft/p2p"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// running is a node's RPC, on a chain that makes a block a second.
type running struct {
	Client
	config *cmtconfig.Config
	self   coretypes.ResultStatus
	began  time.Time

	mu     sync.Mutex
	status Status
}

func newRunning(t *testing.T) *running {
	r := &running{config: cmtconfig.DefaultConfig().SetRoot(t.TempDir()), began: time.Now()}
	for _, folder := range []string{"config", "data"} {
		require.NoError(t, os.Mkdir(filepath.Join(r.config.RootDir, folder), 0o700))
	}
	nodeKey, err := p2p.LoadOrGenNodeKey(r.config.NodeKeyFile())
	require.NoError(t, err)
	key := ed25519.GenPrivKey().PubKey()
	r.self.NodeInfo.DefaultNodeID, r.self.ValidatorInfo = nodeKey.ID(), coretypes.ValidatorInfo{Address: key.Address(), PubKey: key}
	return r
}

func (r *running) say(status Status) { r.mu.Lock(); defer r.mu.Unlock(); r.status = status }

func (r *running) Status(context.Context) (*coretypes.ResultStatus, error) { return &r.self, nil }

func (r *running) ABCIInfo(context.Context) (*coretypes.ResultABCIInfo, error) {
	return &coretypes.ResultABCIInfo{Response: abci.ResponseInfo{LastBlockHeight: 10 + int64(time.Since(r.began)/time.Second)}}, nil
}

func (r *running) ABCIQuery(context.Context, string, bytes.HexBytes) (*coretypes.ResultABCIQuery, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	value, err := r.status.Marshal()
	return &coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: value}}, err
}

// heard keeps a log's lines, each with its values.
type heard struct {
	mu    sync.Mutex
	lines string
}

func (h *heard) Info(message string, values ...any) { h.Error(message, values...) }

func (h *heard) Error(message string, values ...any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lines += fmt.Sprintln(message, values)
}

func (h *heard) String() string { h.mu.Lock(); defer h.mu.Unlock(); return h.lines }

func TestLeaveWaitsWhileTheRestHaveNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, log, ended := newRunning(t), &heard{}, make(chan error, 1)
		r.say(Status{Pending: true, GaveNotice: true, Needed: true})
		go func() { _, err := Leave(t.Context(), r.config, r, log); ended <- err }()
		time.Sleep(10 * time.Minute)
		require.Empty(t, ended)
		require.Contains(t, log.String(), "too many others have left or are down")
		r.say(Status{Pending: true, GaveNotice: true})
		require.NoError(t, <-ended)
	})
}

func TestLeaveRefusesAKeyThatTheChainDoesNotKnow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRunning(t)
		r.say(Status{Pending: true, Unknown: true})
		_, err := Leave(t.Context(), r.config, r, &heard{})
		require.ErrorContains(t, err, "knows no validator with this node's key")
	})
}

func TestAnotherUsersSenderCanReadARequestToLeave(t *testing.T) {
	r := newRunning(t)
	r.say(Status{MayLeave: true})
	defer syscall.Umask(syscall.Umask(0o077))
	_, err := Leave(t.Context(), r.config, r, &heard{})
	require.NoError(t, err)
	request, err := os.Stat(newLeaveRequest(r.config.RootDir).path)
	require.NoError(t, err)
	require.EqualValues(t, 0o644, request.Mode().Perm())
}

func TestAStopThatNoWaitMakesSafeSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{next: make(chan struct{}), status: Status{Pending: true, GaveNotice: true, Needed: true}, now: Tip{Height: 10, Following: true}}
		s, log := senderOf(n), &heard{}
		s.cfg.Log = log
		signalled, stop := context.WithCancel(t.Context())
		lasting, cancel := s.AfterNotice(signalled, func() {})
		defer cancel()
		go n.makeBlocks(lasting)
		stop()
		time.Sleep(time.Minute)
		require.Error(t, lasting.Err())
		require.Contains(t, log.String(), "the chain will stall without this validator")
	})
}

func TestANodeThatWasAskedToLeaveSaysThatThisIsWhyItIsNotCounted(t *testing.T) {
	r := newRunning(t)
	s := senderOf(&node{status: types.QueryValidatorStatusResponse{Pending: true, Awaited: true, HeartbeatHeight: 8}})
	s.request = newLeaveRequest(r.config.RootDir)
	require.NoError(t, s.request.make())
	require.NoError(t, s.act(t.Context(), Tip{Height: 10, Following: true}))
	require.Contains(t, s.cfg.Watch.Verdict().Why, "`leave` was run")
}

func TestAValidatorThatIsStruckOffLogsWhy(t *testing.T) {
	s, log := senderOf(&node{status: Status{MayLeave: true, Barred: true}}), &heard{}
	s.cfg.Log = log
	require.NoError(t, s.act(t.Context(), Tip{Height: 10, Following: true}))
	require.Contains(t, log.String(), "its key has signed twice")
}
