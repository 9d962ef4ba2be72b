package node_test

import (
	"context"
	"os"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/nodehooks"
)

// diesInItsFirstBlock crashes just before the application commits, or just after.
type diesInItsFirstBlock struct {
	abci.Application
	commits bool
}

func (a diesInItsFirstBlock) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if a.commits {
		_, _ = a.Application.Commit(ctx, req)
	}
	os.Exit(1)
	return nil, nil
}

func init() {
	for name, commits := range map[string]bool{"dies-before-its-first-commit": false, "dies-after-its-first-commit": true} {
		daemons[name] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return diesInItsFirstBlock{app, commits} }}
	}
}

// Nobody else has that block, and the validator will sign no other.
func TestACrashInTheFirstBlockOfARestartedChainLosesNothing(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		const first = 50
		p := nodes[0]
		genesis := must(genutiltypes.AppGenesisFromFile(p.config.GenesisFile()))
		genesis.InitialHeight = first
		require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
		for _, p.kind = range []string{"dies-before-its-first-commit", "dies-after-its-first-commit"} {
			start(p)
			p.cmd = nil
			require.EqualError(t, <-p.exited, "exit status 1")
		}
		p.kind = "honest"
		start(p)
		p.awaitReady(first + 2)
		require.NotEmpty(t, must(p.BlockResults(t.Context(), new(int64(first)))).FinalizeBlockEvents)
		require.Len(t, must(p.BlockSearch(t.Context(), "mint.amount EXISTS AND block.height >= 50 AND block.height <= 50", nil, nil, "")).Blocks, 1)
	})
}

// CometBFT's reset empties only db_dir, and at a chain's first height it replays the whole of any WAL that it finds.
func TestAResetLeavesNoVoteOfTheFormerChainWhereverTheWALIs(t *testing.T) {
	p := newNetwork(t, 1, 0)[0]
	p.config.DBPath, p.config.Consensus.WalPath = "disk", "votes/wal"
	start(p)
	p.awaitReady(3)
	p.stop()
	said, err := p.command("export", "--output-document", p.path("exported.json"))
	require.NoError(t, err, said)
	genesis := must(genutiltypes.AppGenesisFromFile(p.path("exported.json")))
	genesis.ChainID = "restarted-2"
	require.NoError(t, genesis.SaveAs(p.config.GenesisFile()))
	require.NoError(t, os.WriteFile(p.path("votes", "wal.notes"), nil, 0o600))
	said, err = p.command("comet", "unsafe-reset-all")
	require.NoError(t, err, said)
	require.FileExists(t, p.path("votes", "wal.notes"))
	start(p)
	p.awaitReady(genesis.InitialHeight + 2)
}
