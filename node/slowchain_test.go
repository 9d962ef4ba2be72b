package node_test

import (
	"context"
	"os"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/nodehooks"
)

// laboured is a daemon that takes longer over one block than a block stays recent.
const laboured, labouredBlock, labour = "laboured", 30, 5 * time.Second

type labouredApp struct {
	abci.Application
	takes time.Duration
}

func (a labouredApp) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	if req.Height == labouredBlock {
		time.Sleep(a.takes)
	}
	return a.Application.FinalizeBlock(ctx, req)
}

func init() {
	daemons[laboured] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return labouredApp{app, labour} }}
	daemons["more laboured"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return labouredApp{app, labour + 4*time.Second} }}
}

// answersThroughout asks for the latest state from the commit of one block to that of a later one.
func (p *process) answersThroughout(first, last int64) {
	p.awaitReady(first)
	require.Less(p.t, p.status().Height, last, "the asking began too late")
	p.await("commit the later block", func() bool {
		require.NoError(p.t, p.askService("/cosmos.bank.v1beta1.Query/TotalSupply", &banktypes.QueryTotalSupplyRequest{}))
		return p.status().Height >= last
	})
}

func TestANodeThatIsSlowToCommitTheChainsLastBlockStillAnswers(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.kind = laboured
	start(validator)
	validator.answersThroughout(labouredBlock-10, labouredBlock)
}

func TestStatusWaitsForTheQuorumOnABlockThatWasSlowToCommit(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	first := nodes[0]
	first.kind, nodes[1].kind = laboured, "more laboured"
	start(nodes...)
	first.await("commit the slow block", func() bool { return first.status().Height >= labouredBlock })
	time.Sleep(2 * time.Second) // it then knows that no later block exists, and lacks only the other's signature
	status, err := first.Status(t.Context())
	require.NoError(t, err)
	require.False(t, status.SyncInfo.CatchingUp)
	require.GreaterOrEqual(t, status.SyncInfo.LatestBlockHeight, int64(labouredBlock))
}

// The chain makes every block, whatever the node's create_empty_blocks says.
func TestANodesOwnTimersDoNotCapTheChainsPace(t *testing.T) {
	const pause = 5 * time.Second
	nodes := newNetwork(t, 1, 1)
	validator, follower := nodes[0], nodes[1]
	validator.config.Consensus.TimeoutCommit, follower.config.Consensus.CreateEmptyBlocks = pause, false
	require.NoError(t, os.WriteFile(follower.path("config", "app.toml"), []byte(unprunedIAVL), 0o600)) // a standard node
	start(nodes...)
	follower.answersThroughout(6, 7)
}
