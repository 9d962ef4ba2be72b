package fastexec_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	records "example.org/changeover/internal/larkspur/x/records/types"
	"example.org/changeover/node/internal/mempool/typed"
	"example.org/changeover/store"
)

const benchAccounts, benchBlock = 200_000, 2000

// BenchmarkPayment admits, executes and commits blocks of uneven payments, on the chunked store, with none, a fiftieth or a fifth of
// other transactions among them. It reports each stage's µs of CPU for a transaction, and execution's by the clock. Run it with -benchtime 40000x.
func BenchmarkPayment(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // a node's heap is far larger than this one
	for _, shortcuts := range []bool{false, true} {
		for _, others := range []int{0, 2, 20} {
			b.Run(fmt.Sprintf("shortcuts=%t/others=%d%%", shortcuts, others), func(b *testing.B) { benchmarkPayment(b, shortcuts, others) })
		}
	}
}

// traffic's other transactions are, in equal parts, IBC transfers, pairs of payments, payments that fail, and amendments.
func traffic(b *testing.B, people population.Population, others int) (txs [][]byte, senders []uint64) {
	draws := rand.New(rand.NewPCG(1, 2))
	zipf, sequences, signers := rand.NewZipf(draws, 1.1, 1, benchAccounts-1), map[uint64]uint64{0: 2}, sync.WaitGroup{}
	txs, senders = make([][]byte, b.N), make([]uint64, b.N)
	for i := range txs {
		from := zipf.Uint64()
		pay := &records.MsgPay{Sender: people.Address(from).String(), Recipient: people.Address(zipf.Uint64()).String(), Amount: coins(1 + draws.Int64N(100))[0]}
		messages := []sdk.Msg{pay}
		if draws.IntN(100) < others {
			messages = pick(draws, []sdk.Msg{pay, pay}, []sdk.Msg{&records.MsgAmend{Sender: pay.Sender, Note: "paid"}},
				[]sdk.Msg{&records.MsgPay{Sender: pay.Sender, Recipient: pay.Recipient, Amount: coins(math.MaxInt64)[0]}},
				[]sdk.Msg{&transfertypes.MsgTransfer{
					SourcePort: transfertypes.PortID, SourceChannel: "channel-0", Token: pay.Amount, Sender: pay.Sender, Receiver: pay.Recipient, TimeoutTimestamp: math.MaxInt64,
				}})
		}
		sequence := sequences[from]
		senders[i], sequences[from] = from, sequence+1
		signers.Go(func() {
			txs[i] = larkspurtest.SignedTx(b, people.Key(from), population.AccountNumber(from), sequence, coins(10), messages...)
		})
		if i%1000 == 0 {
			signers.Wait()
		}
	}
	signers.Wait()
	return txs, senders
}

// stopwatch adds up what each stage has used.
type stopwatch struct {
	totals map[string]float64
	cpu    time.Duration
	allocs uint64
	clock  time.Time
}

func (s *stopwatch) lap(stage string) {
	elapsed, usage, memory := time.Since(s.clock), syscall.Rusage{}, runtime.MemStats{}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	runtime.ReadMemStats(&memory)
	cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	if stage != "" {
		s.totals[stage+"-µs"] += float64(cpu-s.cpu) / 1e3
	}
	if stage == "execute" {
		s.totals["execute-clock-µs"] += float64(elapsed) / 1e3
		s.totals["execute-allocs"] += float64(memory.Mallocs - s.allocs)
	}
	s.cpu, s.allocs, s.clock = cpu, memory.Mallocs, time.Now()
}

// EndBlock makes it a module, since FinalizeBlock goes on to write and hash the trees.
func (s *stopwatch) EndBlock(context.Context) error { s.lap("execute"); return nil }
func (*stopwatch) IsAppModule()                     {}
func (*stopwatch) IsOnePerModuleType()              {}

func benchmarkPayment(b *testing.B, shortcuts bool, others int) {
	people := population.New(rand.Uint64(), benchAccounts, 0) // whose signatures no earlier run has verified
	db, err := store.Open(b.TempDir(), dbm.NewMemDB())
	require.NoError(b, err)
	options := viper.New()
	options.Set("changeover.fast.execution", shortcuts)
	app, err := larkspur.Plain.New(log.NewNopLogger(), db, options, baseapp.SetChainID(larkspurtest.ChainID), baseapp.SetMinGasPrices("0.000001ulark"))
	require.NoError(b, err)
	defer app.Close()
	state, params := larkspurtest.Genesis(b, people, ed25519.GenPrivKey().PubKey()).AppState, cmttypes.DefaultConsensusParams().ToProto()
	_, err = app.InitChain(&abci.RequestInitChain{ChainId: larkspurtest.ChainID, AppStateBytes: state, InitialHeight: 1, ConsensusParams: &params})
	require.NoError(b, err)

	watch := &stopwatch{totals: map[string]float64{}}
	decide := func(txs ...[]byte) (failed int) {
		height := app.LastBlockHeight() + 1
		result, err := app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: height, Time: time.Unix(height, 0), Txs: txs})
		require.NoError(b, err)
		_, err = app.Commit()
		require.NoError(b, err)
		return len(slices.DeleteFunc(result.TxResults, (*abci.ExecTxResult).IsOK))
	}
	decide()
	require.Zero(b, decide(loopback(b, people), larkspurtest.Payment(b, people, 0, 1, 1)))
	app.Modules.Modules["stopwatch"], app.Modules.OrderEndBlockers = watch, slices.Concat([]string{"stopwatch"}, app.Modules.OrderEndBlockers)
	txs, senders := traffic(b, people, others)
	runtime.GC()
	b.ResetTimer()
	watch.lap("")
	failed := 0
	for block := range slices.Chunk(txs, benchBlock) {
		for i, encoded := range block {
			if tx, _ := typed.Parse(encoded); !tx.IsSigned(larkspurtest.ChainID, population.AccountNumber(senders[i])) {
				b.Fatal("a bad signature")
			}
		}
		watch.lap("verify")
		checker := typed.At(app.BaseApp, app.GetContextForCheckTx(nil))
		for _, encoded := range block {
			tx, _ := typed.Parse(encoded)
			checker.Admits(&tx, nil)
		}
		watch.lap("admit")
		failed, senders = failed+decide(block...), senders[len(block):]
		watch.lap("commit")
	}
	require.LessOrEqual(b, failed, 1+b.N*others/100/3)
	for name, total := range watch.totals {
		b.ReportMetric(total/float64(b.N), name)
	}
}
