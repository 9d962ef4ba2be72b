package txindex

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
)

const paymentsInABlock = 1000

func addressOf(account uint64) string {
	return fmt.Sprintf("cosmos1%.19x", sha256.Sum256(fmt.Append(nil, account)))
}

// payments have the size and the events of the SDK's, among two million accounts by Zipf 1.1.
func payments(height int64) (txs cmttypes.Txs, results *abci.ResponseFinalizeBlock) {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, height)))
	accounts := rand.NewZipf(rand.New(source), 1.1, 1, 2_000_000)
	results = &abci.ResponseFinalizeBlock{AppHash: []byte{1}}
	for i := range paymentsInABlock {
		from, to, signature := addressOf(accounts.Uint64()), addressOf(accounts.Uint64()), make([]byte, 64)
		_, _ = source.Read(signature)
		transfer := func(to, amount string) []abci.Event {
			return []abci.Event{
				event("coin_spent", "spender", from, "amount", amount), event("coin_received", "receiver", to, "amount", amount),
				event("transfer", "recipient", to, "sender", from, "amount", amount), event("message", "sender", from, "msg_index", 0),
			}
		}
		txs = append(txs, fmt.Appendf(nil, "/cosmos.bank.v1beta1.MsgSend %s %s /cosmos.crypto.secp256k1.PubKey %s %70s %s", from, to, sha256.Sum256([]byte(from)), "ulark", signature))
		results.TxResults = append(results.TxResults, &abci.ExecTxResult{GasWanted: 200_000, GasUsed: 80_000, Events: slices.Concat(
			transfer(addressOf(1<<40), "200ulark"), []abci.Event{
				event("tx", "fee", "200ulark", "fee_payer", from), event("tx", "acc_seq", fmt.Sprint(from, "/", int(height)*paymentsInABlock+i)),
				event("tx", "signature", base64.StdEncoding.EncodeToString(signature)), event("message", "action", "/cosmos.bank.v1beta1.MsgSend", "sender", from, "module", "bank"),
			}, transfer(to, fmt.Sprint(source.Uint64()%1000, "ulark")))})
	}
	return txs, results
}

func cpuMicros() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
}

// BenchmarkPayments indexes 200,000 with the log and with CometBFT's index, and then searches them. The CPU includes compaction so far.
func BenchmarkPayments(b *testing.B) {
	h := newHistory(0)
	h.execute = payments
	var blocks []Block
	for height := range int64(200) {
		blocks = append(blocks, Chain{h, resultsOf{history: h}, nil}.load(height+1))
	}
	for _, name := range []string{Name, KVName} {
		b.Run(name, func(b *testing.B) {
			config := cmtconfig.DefaultConfig().SetRoot(b.TempDir())
			data := datadir.InHome(config, func(err error) { panic(err) })
			require.NoError(b, data.Lock())
			defer data.Close()
			db, err := data.CometDB(&cmtconfig.DBContext{ID: name, Config: config})
			require.NoError(b, err)

			stock, _ := comet.NewKVIndexers(resultsDB{db})
			get, search, began := stock.Get, stock.Search, cpuMicros()
			add := func(block Block) error {
				var results abci.ResponseFinalizeBlock
				require.NoError(b, results.Unmarshal(block.Results)) // some 10 µs for each, which a node would not spend
				batch := comet.NewBatch(paymentsInABlock)
				for i, tx := range block.Txs {
					batch.Ops[i] = &abci.TxResult{Height: block.Height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}
				}
				return stock.AddBatch(batch)
			}
			if name == Name {
				x := h.open(b, db, 0)
				x.runBlocks, search = runBlocks, x.allTxs
				add = func(block Block) error { require.NoError(b, x.Add(block)); return settle(b, x) }
				get = func(hash []byte) (*abci.TxResult, error) { found, _, err := x.Tx(b.Context(), hash); return found, err }
			}
			for _, block := range blocks {
				require.NoError(b, add(block))
			}
			spent, count, size := cpuMicros()-began, float64(len(blocks)*paymentsInABlock), int64(0)
			_ = filepath.Walk(config.DBDir(), func(_ string, file fs.FileInfo, err error) error {
				if err == nil {
					size += file.Size()
				}
				return nil
			})

			b.Run("hash", func(b *testing.B) {
				for b.Loop() {
					found, _ := get(cmttypes.Tx(blocks[rand.IntN(len(blocks))].Txs[rand.IntN(paymentsInABlock)]).Hash())
					require.NotNil(b, found)
				}
				b.ReportMetric(spent/count, "µs/indexed")
				b.ReportMetric(float64(size)/count, "B/indexed")
			})
			b.Run("unknown hash", func(b *testing.B) {
				for b.Loop() {
					_, _ = get(txOf(rand.Int64(), 0).Hash())
				}
			})
			for _, sought := range [][2]string{
				{"height", "tx.height=50"},
				{"rare sender", "message.sender='" + addressOf(1000) + "'"},
				{"busy sender", "message.sender='" + addressOf(5) + "'"},
				{"action in a block", "message.action='/cosmos.bank.v1beta1.MsgSend' AND tx.height=50"},
			} {
				b.Run(sought[0], func(b *testing.B) {
					for b.Loop() {
						found, _ := search(b.Context(), query.MustCompile(sought[1]))
						require.NotEmpty(b, found)
						b.ReportMetric(float64(len(found)), "found")
					}
				})
			}
		})
	}
}
