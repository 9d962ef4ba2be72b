//go:build ignore

package comet_test

import (
	"context"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/module/decided"
)

type committedTo struct {
	abci.BaseApplication
	height int64
}

func (a *committedTo) Info(context.Context, *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return &abci.ResponseInfo{LastBlockHeight: a.height}, nil
}

func (a *committedTo) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.height++
	return &abci.ResponseCommit{}, nil
}

func TestADecidedBlockWhoseTimeIsByAnotherRuleIsAppliedOnce(t *testing.T) {
	source := build(t)
	source.runTo(t, 2)
	state, err := comet.NewStateStore(source.databases["state"], comet.StateStoreOptions{}).Load()
	require.NoError(t, err)
	height := state.LastBlockHeight + 1
	block, err := state.MakeBlock(height, nil, source.BlockStore().LoadSeenCommit(height-1), nil, source.signer.PrivKey.PubKey().Address())
	require.NoError(t, err)
	block.Time = block.Time.Add(time.Millisecond)
	parts, err := block.MakePartSet(cmttypes.BlockPartSizeBytes)
	require.NoError(t, err)

	for _, app := range []*committedTo{{height: height - 1}, {height: height}} {
		disk := map[string]dbm.DB{"state": dbm.NewMemDB(), "blockstore": dbm.NewMemDB(), "evidence": dbm.NewMemDB()}
		states := comet.NewStateStore(disk["state"], comet.StateStoreOptions{})
		require.NoError(t, states.Bootstrap(state))
		require.NoError(t, states.SaveFinalizeBlockResponse(app.height, &abci.ResponseFinalizeBlock{AppHash: []byte{1}}))
		comet.NewBlockStore(disk["blockstore"]).SaveBlock(block, parts, &cmttypes.Commit{Height: height})
		for range 2 {
			_, err := decided.Apply(t.Context(), source.Config(), app, func(c *cmtconfig.DBContext) (dbm.DB, error) { return disk[c.ID], nil })
			require.NoError(t, err)
			after, err := states.Load()
			require.NoError(t, err)
			require.Equal(t, height, after.LastBlockHeight)
			require.Equal(t, height, app.height)
		}
	}
}
