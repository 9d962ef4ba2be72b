package txindex

import (
	"fmt"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func (h *history) Height() int64 {
	if h.base > h.executed {
		return 0
	}
	return h.executed
}

func (h *history) LoadBlockMeta(height int64) *cmttypes.BlockMeta {
	if height < h.base || height > h.executed {
		return nil
	}
	before := h.stateAt(height - 1)
	return &cmttypes.BlockMeta{Header: cmttypes.Header{LastBlockID: before.LastBlockID, AppHash: before.AppHash, LastResultsHash: before.LastResultsHash}}
}

func (h *history) stateAt(height int64) comet.State {
	_, results := h.execute(height)
	return comet.State{
		LastBlockHeight: height, LastBlockID: cmttypes.BlockID{Hash: []byte("block")},
		AppHash: results.AppHash, LastResultsHash: cmttypes.NewResults(results.TxResults).Hash(),
	}
}

func (s resultsOf) Load() (comet.State, error) { return s.history.stateAt(s.history.executed), nil }

func TestNothingStaysThatAnotherBinaryHasExecutedOtherwise(t *testing.T) {
	const last, first = 15, 7 // the log's last block, and the first that was executed again
	otherEvents := func(r *abci.ResponseFinalizeBlock) { r.TxResults[0].Events[0] = event("made", "up", "yes") }
	for name, c := range map[string]struct {
		wrong                     int64
		spoil                     func(*abci.ResponseFinalizeBlock)
		base, executed, discarded int64
		from                      int64 // which is searched afterwards
	}{
		"the last block":                    {last, nil, 1, last, 0, 1},
		"only the events of an earlier one": {first, nil, 1, 20, 0, 1},
		"fewer blocks than were undone":     {first, nil, 1, 9, 0, 1},
		"another state, with no results":    {last, func(r *abci.ResponseFinalizeBlock) { r.AppHash = []byte("other") }, 1, 20, 19, 20},
		"other gas, with no results":        {last, func(r *abci.ResponseFinalizeBlock) { r.TxResults[0].GasUsed++ }, 1, 20, 19, 20},
		"a block that is pruned":            {last, nil, 18, 20, 17, 18},
	} {
		t.Run(name, func(t *testing.T) {
			h, db, stateDB, mistaken := newHistory(0), dbm.NewMemDB(), dbm.NewMemDB(), true
			h.execute = func(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
				txs, results := transfers(height)
				if results.AppHash = fmt.Append(nil, height); mistaken && height == c.wrong {
					if otherEvents(results); c.spoil != nil {
						c.spoil(results)
					}
				}
				return txs, results
			}
			chain := h.grow(t, h.open(t, db, 0), last).config.Chain
			require.NoError(t, stateDB.Set(comet.ResultsKey(first-1), []byte(OwnMark)))

			mistaken, h.base, h.executed, h.discarded = false, c.base, c.executed, c.discarded
			require.NoError(t, TruncateAbove(db, h.executed))
			for writes, err := 0, errKilled; err != nil; writes++ {
				if err = Reconcile(&mortalDB{db, writes}, nil, chain, stateDB); err != nil {
					require.ErrorIs(t, err, errKilled)
				}
			}
			require.NoError(t, Reconcile(db, nil, chain, stateDB))
			x := h.grow(t, h.open(t, db, 0), 23)
			h.requireFrom(t, x, c.from)
			found, _, err := x.Tx(t.Context(), txOf(c.wrong, 0).Hash())
			require.NoError(t, err)
			require.True(t, found == nil || found.Result.Events[0].Type == "transfer")
			found, _, err = x.Tx(t.Context(), txOf(last-1, 0).Hash())
			require.NoError(t, err)
			require.NotNil(t, found, "what a header had confirmed may be the only copy")
		})
	}
}

func TestOnlyTheUnconfirmedBlockBeforeTheNodesOwnSkipGoes(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	chain := h.grow(t, h.open(t, db, 0), 11).config.Chain
	for h.base, h.executed = 50, 49; h.executed < 52; h.executed++ {
		require.NoError(t, Reconcile(db, nil, chain, dbm.NewMemDB()))
	}
	x := h.grow(t, h.open(t, db, 0), 53)
	for height, stays := range map[int64]bool{10: true, 11: false} {
		found, _, err := x.Tx(t.Context(), txOf(height, 0).Hash())
		require.NoError(t, err)
		require.Equal(t, stays, found != nil, height)
	}
}

func TestCometBFTReadsMarkedResultsAsItsOwn(t *testing.T) {
	_, want := transfers(3)
	want.AppHash = []byte("state")
	encoded, err := want.Marshal()
	require.NoError(t, err)
	db := dbm.NewMemDB()
	require.NoError(t, db.Set(comet.ResultsKey(3), append(encoded, OwnMark...)))
	got, err := comet.NewStateStore(db, comet.StateStoreOptions{}).LoadFinalizeBlockResponse(3)
	require.NoError(t, err)
	require.Equal(t, want, got)
}
