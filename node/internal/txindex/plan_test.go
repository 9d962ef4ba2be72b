package txindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// beside returns a search of both a log and CometBFT's own index of the same blocks. It requires one answer, and counts what that has.
func beside(t *testing.T, h *history) func(text string) int {
	x := h.grow(t, h.open(t, dbm.NewMemDB(), 0), 60)
	db, err := dbm.NewGoLevelDB("kv", t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	stock := &KV{blocks: h}
	stock.txs, stock.events = comet.NewKVIndexers(unsyncedDB{db})
	stock.txs.SetLogger(cmtlog.NewNopLogger())
	stock.events.SetLogger(cmtlog.NewNopLogger())
	for height := int64(1); height <= h.executed; height++ {
		_, err := stock.index(height, x.config.results(height))
		require.NoError(t, err)
	}
	return func(text string) int {
		q := query.MustCompile(strings.ReplaceAll(text, "HEIGHT", cmttypes.TxHeightKey))
		want, err := stock.txs.Search(t.Context(), q)
		require.NoError(t, err)
		txs, err := x.Txs(t.Context(), PlanOf(q, cmttypes.TxHeightKey), Paging{Size: math.MaxInt}) // some attributes are not indexed, so it is not whole
		require.NoError(t, err)
		got := txs.Page
		require.Equal(t, len(want), len(got), q.String())
		require.ElementsMatch(t, want, got, q.String())

		q = query.MustCompile(strings.ReplaceAll(text, "HEIGHT", cmttypes.BlockHeightKey))
		wantHeights, err := stock.events.Search(t.Context(), q)
		require.NoError(t, err)
		blocks, err := x.Blocks(t.Context(), PlanOf(q, cmttypes.BlockHeightKey), Paging{Size: math.MaxInt})
		require.NoError(t, err)
		heights := blocks.Page
		require.Equal(t, fmt.Sprint(wantHeights), fmt.Sprint(heights), q.String())
		return len(got) + len(heights)
	}
}

func TestSearchesFindWhatCometBFTsIndexFinds(t *testing.T) {
	search := beside(t, newHistory(30))
	for text, count := range map[string]int{
		"transfer.sender='user2'":                                15,
		"transfer.sender='user1' AND transfer.recipient='user0'": 10,
		"send_packet.channel='a' AND send_packet.sequence='35'":  3,
		"send_packet.channel='b' AND send_packet.sequence=33":    0,
		"send_packet.sequence>58":                                5,
		"transfer.sender='user0' AND HEIGHT>=28 AND HEIGHT<34":   4,
		"transfer.sender CONTAINS '2'":                           15,
		"HEIGHT=7":                                               4,
		"transfer.recipient='a'":                                 0,
		"transfer.sender='user0' AND send_packet.channel='a'":    0,
		"mint.epoch=3 AND HEIGHT<=32":                            3,
	} {
		require.Equal(t, count, search(text), text)
	}
}

// CometBFT also finds the value "a" of block 7 for 'a/7', since it puts the height after the value. No query here asks for that.
func FuzzAnySearchFindsWhatCometBFTsIndexFinds(f *testing.F) {
	f.Add(uint64(1))
	f.Add(uint64(2))
	kinds, keys := []string{"a", "b", "a.x", ""}, []string{"x", "y", "x.y", ""}
	numbers := []string{"0", "3", "7", "07", "7.5", "30", "59", "100000000000000000000001"}
	values := append([]string{"", "p", "p/q", "/p", "p/", "p/q/r/s/t", "p/q/r/s/u", "p/q/r/s", " 3 ", "-3", "-0.5", "-0", "-", "5stake", "1e1", "Inf"}, numbers...)
	bounds := append([]string{"DATE 2020-01-02"}, numbers...)
	f.Fuzz(func(t *testing.T, seed uint64) {
		var random *rand.Rand
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		events := func() (all []abci.Event) {
			for range random.IntN(4) {
				e := abci.Event{Type: pick(kinds...)}
				for range random.IntN(5) {
					e.Attributes = append(e.Attributes, abci.EventAttribute{Key: pick(keys...), Value: pick(values...), Index: random.IntN(5) > 0})
				}
				all = append(all, e)
			}
			return all
		}
		h := newHistory(0)
		h.execute = func(height int64) (txs cmttypes.Txs, results *abci.ResponseFinalizeBlock) {
			random = rand.New(rand.NewPCG(seed, uint64(height)))
			results = &abci.ResponseFinalizeBlock{Events: events(), AppHash: []byte{1}}
			for i := range random.IntN(4) {
				txs, results.TxResults = append(txs, txOf(height, i)), append(results.TxResults, &abci.ExecTxResult{Events: events()})
			}
			return txs, results
		}
		search, fruitful := beside(t, h), 0
		for range 1500 {
			var conditions []string
			for range 1 + random.IntN(3) {
				conditions = append(conditions, pick("a.x", "a.x", "a.y", "a.x.y", "b.x", "HEIGHT", "HEIGHT")+pick(
					"='"+pick(values...)+"'", "="+pick(bounds...), " EXISTS", " CONTAINS '"+pick("p", "/", " ", "3", "")+"'",
					pick("<", "<=")+pick(bounds...), pick(">", ">=")+pick(bounds...),
				))
			}
			fruitful += min(1, search(strings.Join(conditions, " AND ")))
		}
		require.Greater(t, fruitful, 300)
	})
}
