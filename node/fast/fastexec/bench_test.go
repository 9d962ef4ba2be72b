package fastexec_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/store"
)

// BenchmarkPayment executes and commits blocks of uneven payments, on the chunked store. Run it with -benchtime 20000x.
func BenchmarkPayment(b *testing.B) {
	b.Run("stock", func(b *testing.B) { benchmarkPayment(b, false) })
	b.Run("shortcuts", func(b *testing.B) { benchmarkPayment(b, true) })
}

func benchmarkPayment(b *testing.B, shortcuts bool) {
	const accounts, perBlock = 200_000, 2000
	people := population.New(3, accounts, 0)
	db, err := store.Open(b.TempDir(), dbm.NewMemDB())
	require.NoError(b, err)
	options := viper.New()
	options.Set("changeover.fast.execution", shortcuts)
	app, err := larkspur.Plain.New(log.NewNopLogger(), db, options, baseapp.SetChainID(larkspurtest.ChainID))
	require.NoError(b, err)
	defer app.Close()
	state, params := larkspurtest.Genesis(b, people, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(b, err)

	zipf, sequences := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, accounts-1), map[uint64]uint64{}
	txs := make([][]byte, b.N)
	for i := range txs {
		from := zipf.Uint64()
		txs[i] = larkspurtest.Payment(b, people, from, zipf.Uint64(), sequences[from])
		sequences[from]++
	}
	decide := func(txs [][]byte) {
		height := app.LastBlockHeight() + 1
		result, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: time.Unix(height, 0), Txs: txs})
		require.NoError(b, err)
		for _, tx := range result.TxResults {
			require.True(b, tx.IsOK())
		}
		_, err = app.Commit()
		require.NoError(b, err)
	}
	decide(nil)
	b.ReportAllocs()
	b.ResetTimer()
	for ; len(txs) > 0; txs = txs[min(len(txs), perBlock):] {
		decide(txs[:min(len(txs), perBlock)])
	}
}
