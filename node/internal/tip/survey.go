package tip

import (
	"context"
	"slices"
	"sync"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"

	"example.org/changeover/node/internal/mux"
)

// A survey notes which of the node's servers have been asked for the commit of its next block.
type survey struct {
	mu sync.Mutex
	// asked is the height of the node's last block when each server was sent a question that it has since answered, or failed to.
	asked []int64
	// latest is the block that each then knew to be the chain's last, or zero.
	latest []int64
}

func newSurvey(servers int) *survey {
	return &survey{asked: slices.Repeat([]int64{-1}, servers), latest: make([]int64, servers)}
}

// note must come after the answer has been considered as proof.
func (s *survey) note(server int, height, latest int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked[server], s.latest[server] = height, latest
}

func (s *survey) confirmed(height int64) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.latest, height) {
		return height
	}
	return 0
}

// knownLatest is the block that a server knows to be the chain's last, or zero. One of our nodes says that it is catching up
// unless validators have just told it otherwise. An unmodified one says that it is not, however long it has been cut off.
func knownLatest(status *coretypes.ResultStatus, chainID string) int64 {
	if status.SyncInfo.CatchingUp || status.NodeInfo.Network != chainID || !status.NodeInfo.HasChannel(byte(mux.Urgent)) {
		return 0
	}
	return status.SyncInfo.LatestBlockHeight
}

// ifCurrent returns that block only if the server answers from its state as the latest. One that has halted
// also says that it is not catching up, for relayers, though no validator has told it anything.
func ifCurrent(ctx context.Context, server rpcclient.ABCIClient, latest int64) int64 {
	if latest == 0 {
		return 0
	}
	if answer, err := server.ABCIQuery(ctx, "/changeover.v1.Query/Status", nil); err != nil || answer.Response.IsErr() || answer.Response.Height != latest {
		return 0
	}
	return latest
}

func (s *survey) completeAt(height int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, asked := range s.asked {
		if asked < height {
			return false
		}
	}
	return true
}
