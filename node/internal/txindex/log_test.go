package txindex

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// history is a chain whose blocks are made up from their heights.
type history struct {
	comet.Blocks
	base, executed int64
	discarded      int64 // the last block that has no results
	execute        func(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock)
}

func newHistory(executed int64) *history {
	return &history{base: 1, executed: executed, execute: transfers}
}

func (h *history) Base() int64 { return h.base }

func (h *history) LoadBlock(height int64) *cmttypes.Block {
	if height < h.base {
		return nil
	}
	txs, _ := h.execute(height)
	return &cmttypes.Block{Data: cmttypes.Data{Txs: txs}}
}

type resultsOf struct {
	comet.StateStore
	history *history
}

func (s resultsOf) LoadFinalizeBlockResponse(height int64) (*abci.ResponseFinalizeBlock, error) {
	if height <= s.history.discarded {
		return nil, comet.ErrNoResults{Height: height}
	}
	_, results := s.history.execute(height)
	return results, nil
}

func txOf(height int64, i int) cmttypes.Tx { return fmt.Appendf(nil, "tx %d of %d", i, height) }

func event(kind string, pairs ...any) abci.Event {
	e := abci.Event{Type: kind}
	for pair := range slices.Chunk(pairs, 2) {
		e.Attributes = append(e.Attributes, abci.EventAttribute{Key: fmt.Sprint(pair[0]), Value: fmt.Sprint(pair[1]), Index: true})
	}
	return e
}

// transfers makes up to three transactions, of which two fill a page.
func transfers(height int64) (txs cmttypes.Txs, results *abci.ResponseFinalizeBlock) {
	results = &abci.ResponseFinalizeBlock{Events: []abci.Event{event("mint", "epoch", height/10)}}
	for i := range int(height % 4) {
		txs = append(txs, txOf(height, i))
		results.TxResults = append(results.TxResults, &abci.ExecTxResult{Log: strings.Repeat(".", pageBytes/2), Events: []abci.Event{
			event("transfer", "sender", fmt.Sprint("user", i), "recipient", fmt.Sprint("user", height%3)),
			event("send_packet", "channel", "a", "sequence", height), event("send_packet", "channel", "b", "sequence", height+1),
		}})
	}
	return txs, results
}

// open gives an index whose runs are of two blocks, so that a short chain has several tiers.
func (h *history) open(t testing.TB, db dbm.DB, keep int64) *Log {
	x, err := openLog(Config{Chain: Chain{h, resultsOf{history: h}, func() int64 { return h.executed }}, DB: db, Keep: keep, Transient: keep > 0})
	require.NoError(t, err)
	x.runBlocks = 2
	return x
}

// settle does all that Run would.
func settle(t testing.TB, x *Log) error {
	err := x.deleteRuns(t.Context(), x.listed().Loose)
	for more := true; more && err == nil; {
		if more, err = x.step(); err == nil {
			err = x.tidy(t.Context())
		}
	}
	return err
}

func (h *history) grow(t testing.TB, x *Log, to int64) *Log {
	for require.NoError(t, settle(t, x)); h.executed < to; require.NoError(t, settle(t, x)) {
		h.executed++
		require.NoError(t, x.Add(x.config.load(h.executed)))
	}
	return x
}

func (h *history) requireFrom(t *testing.T, x *Log, first int64) {
	t.Helper()
	count := 0
	for height := first; height <= h.executed; height++ {
		txs, results := h.execute(height)
		for i, tx := range txs {
			found, _, err := x.Tx(t.Context(), tx.Hash())
			require.NoError(t, err)
			require.Equal(t, &abci.TxResult{Height: height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}, found)
			count++
		}
	}
	for _, text := range []string{"send_packet.channel='b' AND tx.height>=", "tx.hash EXISTS AND tx.height>="} {
		found, err := x.allTxs(t.Context(), query.MustCompile(fmt.Sprint(text, first)))
		require.NoError(t, err)
		require.Equal(t, count, len(found), text)
	}
}

func keysIn(db dbm.DB) int {
	keys, _ := strconv.Atoi(db.Stats()["database.size"])
	return keys
}

func TestRunsStayFewAndLoseNothing(t *testing.T) {
	h, db := newHistory(100), dbm.NewMemDB()
	x := h.open(t, db, 0)
	_, _, err := x.Tx(t.Context(), txOf(3, 0).Hash())
	require.ErrorIs(t, err, ErrFilling)
	h.requireFrom(t, h.grow(t, x, 200), 1) // half are read from the disk, and half were seen as they were committed
	require.Less(t, len(x.listed().Runs), 10)
	h.base = 200
	h.requireFrom(t, h.grow(t, h.open(t, db, 0), 201), 1)
}

func TestTheIndexGoesWithTheBlocksAndSaysWhatItSearched(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	h.grow(t, h.open(t, db, 40), 200)
	before := keysIn(db)

	h.base, h.executed = 161, 203 // a crash left three blocks out
	for range 2 {
		x := h.grow(t, h.open(t, db, 40), 203)
		found, searched, err := x.Tx(t.Context(), txOf(3, 2).Hash())
		require.NoError(t, err)
		require.Nil(t, found)
		require.Equal(t, Span{First: 161, Last: 203}, searched)
		h.requireFrom(t, x, 161)
		require.Less(t, keysIn(db), before/3)
	}
}

func TestTheLatestBlocksAreFoundThoughTheyArePruned(t *testing.T) {
	h := newHistory(0)
	x := h.open(t, dbm.NewMemDB(), 1)
	for ; h.executed < 50; h.base = h.executed {
		h.grow(t, x, h.executed+1)
	}
	require.Greater(t, x.First(), int64(40))
	h.requireFrom(t, x, 50-2*sparedRuns)
}

func TestAnotherRetentionLosesNoBlock(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	h.grow(t, h.open(t, db, 0), 30)
	h.open(t, db, 1000)
	h.requireFrom(t, h.grow(t, h.open(t, db, 0), 31), 1)
}

// mortalDB takes so many more writes.
type mortalDB struct {
	dbm.DB
	writes int
}

var errKilled = errors.New("killed")

func (db *mortalDB) write(write func() error) error {
	if db.writes--; db.writes < 0 {
		return errKilled
	}
	return write()
}

func (db *mortalDB) Set(key, value []byte) error {
	return db.write(func() error { return db.DB.Set(key, value) })
}

func (db *mortalDB) SetSync(key, value []byte) error { return db.Set(key, value) }
func (db *mortalDB) NewBatch() dbm.Batch             { return mortalBatch{db.DB.NewBatch(), db} }

type mortalBatch struct {
	dbm.Batch
	db *mortalDB
}

func (b mortalBatch) Write() error     { return b.db.write(b.Batch.Write) }
func (b mortalBatch) WriteSync() error { return b.Write() }

func TestAKillAtAnyWriteLosesNothingThatWasIndexed(t *testing.T) {
	for writes, err := 1, errKilled; err != nil; writes++ {
		h, db := newHistory(0), dbm.NewMemDB()
		x := h.open(t, &mortalDB{db, writes}, 0)
		h.executed = 11
		err = settle(t, x)
		h.base = x.Last() + 1
		x = h.grow(t, h.open(t, db, 0), 13)
		h.requireFrom(t, x, 1)
		require.Empty(t, x.listed().Loose)
	}
}

// eagerDB lets something happen before a read.
type eagerDB struct {
	dbm.DB
	meanwhile func()
}

func (db *eagerDB) Get(key []byte) ([]byte, error) {
	if happen := db.meanwhile; happen != nil {
		db.meanwhile = nil
		happen()
	}
	return db.DB.Get(key)
}

func TestASearchMissesNothingWhenItsRunsAreMergedUnderIt(t *testing.T) {
	h, db := newHistory(0), &eagerDB{DB: dbm.NewMemDB()}
	x := h.grow(t, h.open(t, db, 0), 7)
	db.meanwhile = func() { h.grow(t, x, 40) }
	found, err := x.Txs(t.Context(), PlanOf(query.MustCompile("send_packet.channel='a'"), cmttypes.TxHeightKey), Paging{})
	require.NoError(t, err)
	require.Nil(t, db.meanwhile)
	require.Equal(t, 12, found.Total)
}

func TestABlockThatIsRolledBackLeavesNothingToBeFound(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	h.execute = func(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
		if height > 5 {
			return transfers(1000 + 4*height + 3)
		}
		return transfers(height)
	}
	h.grow(t, h.open(t, db, 0), 20)
	require.NoError(t, TruncateAbove(db, 5))

	h.execute, h.executed = transfers, 6
	x := h.open(t, db, 0)
	for _, last := range []int64{6, 30} {
		h.requireFrom(t, h.grow(t, x, last), 1)
		found, _, err := x.Tx(t.Context(), txOf(1000+4*8+3, 2).Hash())
		require.NoError(t, err)
		require.Nil(t, found)
		heights, err := x.allBlocks(t.Context(), query.MustCompile("mint.epoch>=100"))
		require.NoError(t, err)
		require.Empty(t, heights)
	}
}

func TestARepeatedTransactionKeepsThePlaceWhereItTookEffect(t *testing.T) {
	for _, code := range []uint32{0, 5} {
		h, tx := newHistory(0), cmttypes.Tx("again")
		h.execute = func(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
			result := &abci.ExecTxResult{Codespace: "sdk", Code: 32}
			if height == 3 {
				result.Code = code
			}
			return cmttypes.Txs{tx}, &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{result}}
		}
		found, _, err := h.grow(t, h.open(t, dbm.NewMemDB(), 0), 7).Tx(t.Context(), tx.Hash())
		require.NoError(t, err)
		require.EqualValues(t, 3, found.Height)
	}
}

func TestOnlyTheBlocksThatHaveResultsCanBeSearched(t *testing.T) {
	h := newHistory(30)
	h.discarded = 20
	x := h.grow(t, h.open(t, dbm.NewMemDB(), 0), 31)
	for _, text := range []string{"tx.height=3", "transfer.sender='user2'"} {
		_, err := x.allTxs(t.Context(), query.MustCompile(text))
		require.ErrorContains(t, err, "add tx.height>=21")
	}
	h.requireFrom(t, x, 21)
}

func TestAPageThatIsMissingFailsTheSearch(t *testing.T) {
	h, db := newHistory(30), dbm.NewMemDB()
	x := h.grow(t, h.open(t, db, 0), 30)
	require.NoError(t, db.Delete(pageKey(place{3, 2})))
	_, _, err := x.Tx(t.Context(), txOf(3, 2).Hash())
	require.ErrorContains(t, err, "lacks a page of block 3")
	for _, text := range []string{"tx.height=3", "transfer.sender='user2'"} {
		_, err = x.allTxs(t.Context(), query.MustCompile(text))
		require.ErrorContains(t, err, "lacks a page of block 3", text)
	}
	require.NoError(t, db.Delete(pageKey(place{3, 0})))
	_, err = x.allBlocks(t.Context(), query.MustCompile("block.height=3"))
	require.ErrorContains(t, err, "lacks a page of block 3")
}

func TestASearchThatFindsTooMuchFails(t *testing.T) {
	h := newHistory(30)
	x := h.grow(t, h.open(t, dbm.NewMemDB(), 0), 30)
	x.config.MostFound = 10
	_, err := x.allTxs(t.Context(), query.MustCompile("transfer.sender='user0'"))
	require.ErrorContains(t, err, "more than 10 results")
}

func TestEverySearchIsWholeWhileBlocksAreAddedMergedAndPruned(t *testing.T) {
	const last = 300
	db, err := dbm.NewGoLevelDB(Name, t.TempDir())
	require.NoError(t, err)
	defer db.Close()
	h := newHistory(0)
	x, source := h.open(t, db, 100), newHistory(last)
	h.base = last - 100
	ctx, stop := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	add := func(height int64) {
		assert.NoError(t, x.Add(Chain{source, resultsOf{history: source}, nil}.load(height)))
	}
	tasks.Go(func() { x.Run(ctx, func(err error) { t.Error(err) }) })
	tasks.Go(func() {
		for height := range int64(last) {
			add(height + 1)
		}
	})
	for indexed := int64(0); indexed < last && !t.Failed(); {
		indexed = x.Last()
		heights, err := x.allBlocks(t.Context(), query.MustCompile("mint.epoch EXISTS"))
		require.NoError(t, err)
		for height := x.First(); height <= indexed; height++ {
			require.True(t, slices.Contains(heights, height), height)
		}
	}

	stop()
	tasks.Wait()
	add(last + 1)
	require.EqualValues(t, last+1, x.Last(), "a block that comes as the node stops is indexed too")
}

// CometBFT's index did so too. A search for one packet or one sequence is answered from any block.
func TestBlocksFromBeforeASkipAreStillSearched(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	h.grow(t, h.open(t, db, 0), 11)
	h.base, h.executed = 50, 52
	for range 2 {
		x := h.grow(t, h.open(t, db, 0), 60)
		require.EqualValues(t, 50, x.First())
		h.requireFrom(t, x, 50)
		found, err := x.allTxs(t.Context(), query.MustCompile("send_packet.channel='a' AND send_packet.sequence=11"))
		require.NoError(t, err)
		require.Equal(t, 3, len(found))
	}
}

func TestAFastNodeKeepsWhatAStandardOneIndexed(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	h.grow(t, h.open(t, db, 0), 31)
	for _, last := range []int64{100, 200} {
		x := h.grow(t, h.open(t, db, 40), last-1)
		h.base = last - 40
		h.requireFrom(t, h.grow(t, x, last), h.base)
	}
	x := h.grow(t, h.open(t, db, 0), 201)
	for height, kept := range map[int64]bool{3: true, 31: true, 35: false} {
		found, _, err := x.Tx(t.Context(), txOf(height, 2).Hash())
		require.NoError(t, err)
		require.Equal(t, kept, found != nil, height)
	}
}
