package fastindex

import (
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// A start with another min-retain-blocks deletes the postings, which takes long. If it ends before the first block is indexed anew,
// and the setting is put back, the old record of what is indexed must not be believed.
func TestAnIndexThatWasEmptiedDoesNotPassForAFullOne(t *testing.T) {
	h, db := &history{base: 1}, dbm.NewMemDB()
	h.grow(t, open(t, db, h, 0), 30)
	open(t, db, h, 1000)

	x := open(t, db, h, 0)
	h.grow(t, x, 31)
	found, searched, err := x.Tx(t.Context(), txOf(3, 0).Hash())
	require.NoError(t, err)
	require.NotNil(t, found, "it is in block 3, and the index says that it has searched %+v", searched)
}

// withoutResults is a node that ran with discard_abci_responses up to some height. It holds those blocks, and its kv index had them.
type withoutResults struct {
	*history
	upTo int64
}

func (w withoutResults) Load(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
	if height <= w.upTo {
		return nil, nil
	}
	return w.history.Load(height)
}

func TestASearchDoesNotPassOverHeldBlocksInSilence(t *testing.T) {
	h := &history{base: 1, executed: 30}
	x, err := Open(dbm.NewMemDB(), withoutResults{h, 20}, 0)
	require.NoError(t, err)
	h.grow(t, x, 31)
	found, err := x.Txs(t.Context(), query.MustCompile("tx.height=3"))
	if err == nil {
		require.Len(t, found, 3, "block 3 is held, and has three transactions")
	}
}

func TestTheBlocksThatHaveResultsCanStillBeSearched(t *testing.T) {
	h := &history{base: 1, executed: 30}
	x, err := Open(dbm.NewMemDB(), withoutResults{h, 20}, 0)
	require.NoError(t, err)
	h.grow(t, x, 31)
	_, err = x.Txs(t.Context(), query.MustCompile("transfer.sender='user2'"))
	require.ErrorContains(t, err, "add tx.height>=21")
	found, err := x.Txs(t.Context(), query.MustCompile("transfer.sender='user2' AND tx.height>=21"))
	require.NoError(t, err)
	require.NotEmpty(t, found)
}

// A request that meets damage gets nothing from the stores, as if the block were pruned.
func TestABlockThatCannotBeReadFailsTheSearch(t *testing.T) {
	h, db := &history{base: 1, executed: 30}, dbm.NewMemDB()
	h.grow(t, open(t, db, h, 0), 30)
	x, err := Open(db, withoutResults{h, 3}, 0)
	require.NoError(t, err)
	_, _, err = x.Tx(t.Context(), txOf(3, 0).Hash())
	require.ErrorContains(t, err, "cannot read block 3")
	for _, text := range []string{"tx.height=3", "transfer.sender='user2'"} {
		_, err = x.Txs(t.Context(), query.MustCompile(text))
		require.ErrorContains(t, err, "cannot read block", text)
	}
	_, err = x.Blocks(t.Context(), query.MustCompile("block.height=3"))
	require.ErrorContains(t, err, "cannot read block 3")
}
