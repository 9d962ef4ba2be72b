package replay

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"
	"time"

	"cosmossdk.io/store/dbadapter"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/server"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/lab/audit"
)

var _ audit.Foreseer = (*App)(nil)

func TestItAnswersAsOneThreadDoesWhateverTheScoutGuesses(t *testing.T) {
	const blocks, spoilt = 12, 7
	people := population.New(1, 20, 100_000)
	genesis := larkspurtest.Genesis(t, people, ed25519.GenPrivKeyFromSecret(nil).PubKey())
	require.NoError(t, genesis.ValidateAndComplete())
	balance, err := (&banktypes.QueryAllBalancesRequest{Address: people.Address(0).String()}).Marshal()
	require.NoError(t, err)

	type answers struct {
		results *abci.ResponseFinalizeBlock
		balance []byte
	}
	run := func(t *testing.T, app abci.Application, block *abci.RequestFinalizeBlock) answers {
		results, err := app.FinalizeBlock(t.Context(), block)
		require.NoError(t, err)
		_, err = app.Commit(t.Context(), &abci.RequestCommit{})
		require.NoError(t, err)
		answer, err := app.Query(t.Context(), &abci.RequestQuery{Path: "/cosmos.bank.v1beta1.Query/AllBalances", Data: balance, Height: block.Height})
		require.NoError(t, err)
		require.NotEmpty(t, answer.Value, answer.Log)
		return answers{results, answer.Value}
	}

	plain, err := larkspur.NewInMemory(genesis.ChainID)
	require.NoError(t, err)
	reference := server.NewCometABCIWrapper(plain)
	require.NoError(t, audit.Found(t.Context(), reference, genesis))
	var requests []*abci.RequestFinalizeBlock
	var want []answers
	for i := range uint64(blocks) {
		hash := sha256.Sum256([]byte{byte(i)})
		block := &abci.RequestFinalizeBlock{Height: int64(i + 1), Hash: hash[:], Time: genesis.GenesisTime.Add(time.Duration(i) * time.Second)}
		for from := range min(i, 1) * 5 {
			block.Txs = append(block.Txs, larkspurtest.Payment(t, people, from, (from+i)%20, i-1), larkspurtest.Payment(t, people, from, 0, 99))
		}
		requests, want = append(requests, block), append(want, run(t, reference, block))
	}
	require.Zero(t, want[blocks-1].results.TxResults[0].Code)

	for name, c := range map[string]struct {
		misleads, wrongRoot bool
		foreseen            int
	}{
		"a true guess":                   {foreseen: blocks - 1},
		"a scout that misses a payment":  {misleads: true, foreseen: spoilt - 2},
		"a header with another app hash": {wrongRoot: true, foreseen: spoilt - 2},
	} {
		t.Run(name, func(t *testing.T) {
			app, err := New(genesis.ChainID, 3)
			require.NoError(t, err)
			app.mislead = func(block *abci.RequestFinalizeBlock) *abci.RequestFinalizeBlock {
				if c.misleads && block.Height == spoilt {
					block = new(*block)
					block.Txs = block.Txs[1:]
				}
				return block
			}
			require.NoError(t, audit.Found(t.Context(), app, genesis))
			require.Equal(t, want[0], run(t, app, requests[0]))
			stop, err := app.Foresee(func(yield func(*abci.RequestFinalizeBlock, []byte) bool) {
				for i, block := range requests[1:] {
					root := want[i].results.AppHash
					if c.wrongRoot && block.Height == spoilt {
						root = block.Hash
					}
					if !yield(block, root) {
						return
					}
				}
			})
			require.NoError(t, err)
			defer stop()
			for i, block := range requests[1:] {
				require.Equal(t, want[i+1], run(t, app, block), "block %d", block.Height)
			}
			require.Equal(t, c.foreseen, app.byWorkers)
		})
	}
}

func TestAFlatStoreReadsAsTheSDKsDoes(t *testing.T) {
	draws := rand.New(rand.NewPCG(1, 2))
	flat, stock := &flatStore{entries: newEntries()}, dbadapter.Store{DB: dbm.NewMemDB()}
	key := func() []byte { return []byte{byte(draws.IntN(20)), byte(draws.IntN(20))}[:1+draws.IntN(2)] }
	bound := func() []byte { return [][]byte{nil, key(), key()}[draws.IntN(3)] }
	list := func(i storetypes.Iterator) (all []entry) {
		defer i.Close()
		for ; i.Valid(); i.Next() {
			all = append(all, entry{i.Key(), i.Value()})
		}
		return all
	}
	for range 3000 {
		if k, value := key(), key()[1:]; draws.IntN(3) == 0 {
			flat.Delete(k)
			stock.Delete(k)
		} else {
			flat.Set(k, value)
			stock.Set(k, value)
		}
		k, start, end := key(), bound(), bound()
		require.Equal(t, stock.Get(k), flat.Get(k))
		require.Equal(t, stock.Has(k), flat.Has(k))
		require.Equal(t, list(stock.Iterator(start, end)), list(flat.Iterator(start, end)))
		require.Equal(t, list(stock.ReverseIterator(start, end)), list(flat.ReverseIterator(start, end)))
	}
}
