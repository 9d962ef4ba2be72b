// Package execute measures what a payment costs the application, with no network:
//
//	go test ./lab/bench/execute -bench . -benchtime 20x
package execute

import (
	"math/rand/v2"
	"syscall"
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
)

const perBlock = 1500

var people = population.New(1, 20_000, 0)

// BenchmarkPayments executes blocks of payments that the application has not seen before, as a
// node does that is catching up. Hashing the state is included, and saving it is not.
func BenchmarkPayments(b *testing.B) {
	b.Run("stock", func(b *testing.B) {
		app, err := larkspur.NewInMemory(larkspurtest.ChainID)
		require.NoError(b, err)
		measure(b, app)
	})
	b.Run("quick", func(b *testing.B) {
		app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetChainID(larkspurtest.ChainID))
		require.NoError(b, err)
		measure(b, app)
	})
}

func measure(b *testing.B, app *larkspur.App) {
	params := cmttypes.DefaultConsensusParams().ToProto()
	_, err := app.InitChain(&abci.RequestInitChain{
		ChainId: larkspurtest.ChainID, InitialHeight: 1, ConsensusParams: &params,
		AppStateBytes: larkspurtest.Genesis(b, people, ed25519.GenPrivKey().PubKey()).AppState,
	})
	require.NoError(b, err)

	var height int64
	execute := func(txs [][]byte) (serial, cpu time.Duration) {
		height++
		began, used := time.Now(), cpuTime()
		res, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: time.Unix(height, 0), Txs: txs})
		serial, cpu = time.Since(began), cpuTime()-used
		require.NoError(b, err)
		for _, result := range res.TxResults {
			require.Zero(b, result.Code, result.Log)
		}
		_, err = app.Commit()
		require.NoError(b, err)
		return serial, cpu
	}
	execute(nil)

	var serial, cpu time.Duration
	for _, txs := range payments(b, b.N) {
		s, c := execute(txs)
		serial, cpu = serial+s, cpu+c
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(serial.Microseconds())/float64(b.N*perBlock), "serial-µs/tx")
	b.ReportMetric(float64(cpu.Microseconds())/float64(b.N*perBlock), "cpu-µs/tx")
}

func payments(b *testing.B, blocks int) [][][]byte {
	skewed := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, people.Accounts-1)
	sequences := map[uint64]uint64{}
	all := make([][][]byte, blocks)
	for i := range blocks * perBlock {
		from := skewed.Uint64()
		all[i/perBlock] = append(all[i/perBlock], larkspurtest.Payment(b, people, from, skewed.Uint64(), sequences[from]))
		sequences[from]++
	}
	return all
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
