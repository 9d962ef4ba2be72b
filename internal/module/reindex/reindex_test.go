package reindex

import (
	"fmt"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A home has executed blocks with one transaction each, and has indexed none.
type home struct {
	*testing.T
	databases map[string]dbm.DB
	blocks    *store.BlockStore
	index     Index
}

func txAt(height int64) types.Tx { return fmt.Append(nil, "payment ", height) }

func resultsAt(height int64) *abci.ResponseFinalizeBlock {
	return &abci.ResponseFinalizeBlock{AppHash: []byte{1}, TxResults: []*abci.ExecTxResult{{GasUsed: height}}}
}

func newHome(t *testing.T, executed int64, options sm.StoreOptions) home {
	h := home{T: t, databases: map[string]dbm.DB{"blockstore": dbm.NewMemDB(), "state": dbm.NewMemDB(), "tx_index": dbm.NewMemDB()}}
	h.blocks = store.NewBlockStore(h.databases["blockstore"])
	key := ed25519.GenPrivKey().PubKey()
	state, err := sm.MakeGenesisState(&types.GenesisDoc{ChainID: "c", Validators: []types.GenesisValidator{{PubKey: key, Power: 1}}})
	require.NoError(t, err)
	states := sm.NewStore(h.databases["state"], options)
	for height := int64(1); height <= executed; height++ {
		block := types.MakeBlock(height, types.Txs{txAt(height)}, &types.Commit{}, nil)
		block.ProposerAddress = key.Address()
		parts, err := block.MakePartSet(types.BlockPartSizeBytes)
		require.NoError(t, err)
		h.blocks.SaveBlock(block, parts, &types.Commit{Height: height})
		require.NoError(t, states.SaveFinalizeBlockResponse(height, resultsAt(height)))
	}
	state.LastBlockHeight, state.LastValidators = executed, state.Validators
	require.NoError(t, states.Save(state))
	h.index, err = Open(config.DefaultConfig(), h.open, "c")
	require.NoError(t, err)
	return h
}

func (h home) open(wanted *config.DBContext) (dbm.DB, error) { return h.databases[wanted.ID], nil }

// foundAfterAStart lists the blocks whose transaction is then found.
func (h home) foundAfterAStart() (heights []int64) {
	require.NoError(h, missed(config.DefaultConfig(), h.open))
	for height := int64(1); height <= h.blocks.Height(); height++ {
		found, err := h.index.txs.Get(txAt(height).Hash())
		require.NoError(h, err)
		if found != nil {
			require.Equal(h, []int64{height, height}, []int64{found.Height, found.Result.GasUsed})
			heights = append(heights, height)
		}
	}
	return heights
}

func TestAStartIndexesTheBlocksAfterTheLastWholeOne(t *testing.T) {
	h := newHome(t, 5, sm.StoreOptions{})
	require.NoError(t, h.index.Add(h.blocks.LoadBlock(2), resultsAt(2)))
	require.NoError(t, h.index.blocks.Index(types.EventDataNewBlockEvents{Height: 3}), "a kill came before its transactions")
	require.Equal(t, []int64{2, 3, 4, 5}, h.foundAfterAStart())
}

func TestANodeThatDiscardsResultsIndexesItsLastBlock(t *testing.T) {
	require.Equal(t, []int64{3}, newHome(t, 3, sm.StoreOptions{DiscardABCIResponses: true}).foundAfterAStart())
}

func TestAnIndexThatWasOffDoesNotHoldUpTheStart(t *testing.T) {
	require.Len(t, newHome(t, mostMissed+5, sm.StoreOptions{}).foundAfterAStart(), mostMissed)
}

func TestANewHomeHasNothingToIndex(t *testing.T) {
	require.NoError(t, Missed(config.DefaultConfig().SetRoot(t.TempDir())))
}
