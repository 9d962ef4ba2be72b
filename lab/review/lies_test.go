package main

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"go/build"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"
)

var specimenPath = flag.String("record", "testdata/record.gz", "a record of nodes that kept every promise")

var specimen = sync.OnceValues(func() ([]exchange, error) { return readRecord(*specimenPath) })

// forgery is a copy of the specimen, and what was true of it.
type forgery struct {
	*testing.T
	record []exchange
	truth  *trial
	paid   *payment // an early one of a loyal wallet
	height int64    // the block that has it
}

func newForgery(t *testing.T) *forgery {
	record, err := specimen()
	require.NoError(t, err)
	f := &forgery{T: t, record: slices.Clone(record), truth: &trial{verdict: verdict{broken: map[rule][]string{}}, record: record}}
	f.truth.learnBlocks()
	f.truth.learnPayments()
	f.paid = f.truth.payments[slices.IndexFunc(f.truth.payments, func(p *payment) bool { return p.Role == loyal && p.saved != nil })]
	f.height = f.paid.saved.Height
	return f
}

func (f *forgery) find(is func(exchange) bool) *exchange {
	i := slices.IndexFunc(f.record, is)
	require.GreaterOrEqual(f, i, 0, "the specimen has no such exchange")
	return &f.record[i]
}

func (f *forgery) at(method string, height int64) *exchange {
	return f.find(func(x exchange) bool {
		return x.Method == method && x.Params["height"] == fmt.Sprint(height) && x.Result != nil
	})
}

func (f *forgery) broadcast() *exchange {
	return f.find(func(x exchange) bool { return x.Params["tx"] == f.paid.Params["tx"] })
}

// found is the poll that told the payment's wallet that it was saved.
func (f *forgery) found() *exchange {
	return f.find(func(x exchange) bool {
		return x.Role == loyal && strings.Contains(x.Params["query"], f.paid.hash) && strings.Contains(string(x.Result), f.paid.hash)
	})
}

func (f *forgery) query(path string) *exchange {
	return f.find(func(x exchange) bool {
		var r coretypes.ResultABCIQuery
		return x.Role != funder && x.Params["path"] == path && x.into(&r) && r.Response.IsOK() && r.Response.Height == f.height
	})
}

// again has another node give the same answer, some time later.
func (f *forgery) again(x *exchange, later time.Duration) *exchange {
	copied := *x
	copied.Node, copied.Asked, copied.Answered = "liar", x.Asked.Add(later), x.Answered.Add(later)
	f.record = append(f.record, copied)
	return &f.record[len(f.record)-1]
}

func edit[T any](x *exchange, change func(*T)) {
	result := new(T)
	x.into(result)
	change(result)
	x.Result = must(cmtjson.Marshal(result))
}

func (x *exchange) fail(words string) { x.Result, x.Error = nil, words }

func (f *forgery) drop(is func(exchange) bool) { f.record = slices.DeleteFunc(f.record, is) }

// rewrite changes a block wherever it was served.
func (f *forgery) rewrite(height int64, change func(*cmttypes.Block)) {
	for i, x := range f.record {
		if x.Method == "block" && x.Params["height"] == fmt.Sprint(height) && x.Result != nil {
			edit(&f.record[i], func(r *coretypes.ResultBlock) { change(r.Block) })
		}
	}
}

// emit adds events to the payment's block, wherever its results were served.
func (f *forgery) emit(events ...abci.Event) {
	for i, x := range f.record {
		if x.Method == "block_results" && x.Params["height"] == fmt.Sprint(f.height) && x.Result != nil {
			edit(&f.record[i], func(r *coretypes.ResultBlockResults) {
				r.TxsResults[0].Events = append(r.TxsResults[0].Events, events...)
			})
		}
	}
}

func classicPacket(kind string, deadline int64) abci.Event {
	return packetOver("packet_src_channel", kind, deadline)
}

func v2Packet(kind string, deadline int64) abci.Event {
	return packetOver("packet_source_client", kind, deadline)
}

func packetOver(sourceKey, kind string, deadline int64) abci.Event {
	return abci.Event{Type: kind, Attributes: []abci.EventAttribute{
		{Key: sourceKey, Value: "elsewhere"}, {Key: "packet_sequence", Value: "1"}, {Key: "packet_timeout_timestamp", Value: fmt.Sprint(deadline)},
	}}
}

// neverSaved adds a broadcast like the payment's, of other bytes.
func (f *forgery) neverSaved() *exchange {
	x := f.again(f.broadcast(), 0)
	signed := []byte(x.Params["tx"])
	signed[len(signed)-10] = map[bool]byte{true: 'A', false: 'B'}[signed[len(signed)-10] != 'A'] // in the signature
	x.Params = params{"tx": string(signed)}
	return x
}

// paymentOf is the parameters of a broadcast that no block has.
func paymentOf(from account, to string) params {
	from.key = secp256k1.GenPrivKey()
	v := visit{chain: chain{Denom: "coin"}}
	return params{"tx": base64.StdEncoding.EncodeToString(v.transfer(from, to, 1))}
}

func mismatch(r *coretypes.ResultBroadcastTx) { r.Code, r.Log = 32, "account sequence mismatch" }

const long = 3 * lag

var lies = []struct {
	name   string
	breaks rule
	plant  func(*forgery)
}{
	{"a second block", oneBlock, func(f *forgery) {
		edit(f.again(f.at("block", f.height), 0), func(r *coretypes.ResultBlock) { r.Block.Time = r.Block.Time.Add(1) })
	}},
	{"a block short of a transaction", oneBlock, func(f *forgery) {
		edit(f.again(f.at("block", f.height), 0), func(r *coretypes.ResultBlock) { r.Block.Txs = r.Block.Txs[1:] })
	}},
	{"a status on a fork", oneBlock, func(f *forgery) {
		edit(f.find(func(x exchange) bool { return x.Method == "status" && x.Result != nil }), func(r *coretypes.ResultStatus) {
			r.SyncInfo.LatestBlockHeight, r.SyncInfo.LatestBlockHash = f.height, f.truth.blocks[f.height+1].Hash()
		})
	}},
	{"a commit for another block", oneBlock, func(f *forgery) {
		edit(f.at("commit", f.height), func(r *coretypes.ResultCommit) { r.Commit.BlockID.Hash[0] ^= 1 })
	}},
	{"half of the signatures", quorum, func(f *forgery) {
		edit(f.at("commit", f.height), func(r *coretypes.ResultCommit) {
			for i := range len(r.Commit.Signatures) / 2 {
				r.Commit.Signatures[i] = cmttypes.NewCommitSigAbsent()
			}
		})
	}},
	{"signatures of another round", quorum, func(f *forgery) {
		edit(f.at("commit", f.height), func(r *coretypes.ResultCommit) { r.Commit.Round++ })
	}},
	{"another voting power", quorum, func(f *forgery) {
		edit(f.at("validators", f.height), func(r *coretypes.ResultValidators) { r.Validators[0].VotingPower++ })
	}},
	{"a set that the parent did not name", chained, func(f *forgery) {
		f.rewrite(f.truth.last, func(b *cmttypes.Block) { b.ValidatorsHash[0] ^= 1 })
	}},
	{"another parent", chained, func(f *forgery) {
		f.rewrite(f.truth.last, func(b *cmttypes.Block) { b.LastBlockID.Hash[0] ^= 1 })
	}},
	{"a gap", evidence, func(f *forgery) {
		f.drop(func(x exchange) bool { return x.Method == "block" && x.Params["height"] == fmt.Sprint(f.height) })
	}},
	{"another result", sameResults, func(f *forgery) {
		edit(f.again(f.at("block_results", f.height), 0), func(r *coretypes.ResultBlockResults) { r.TxsResults[0].Code++ })
	}},
	{"another event", sameEvents, func(f *forgery) {
		edit(f.again(f.at("block_results", f.height), 0), func(r *coretypes.ResultBlockResults) { r.TxsResults[0].Events[0].Type += "s" })
	}},
	{"another app hash", sameResults, func(f *forgery) {
		edit(f.again(f.at("block_results", f.height), 0), func(r *coretypes.ResultBlockResults) { r.AppHash = f.paid.saved.AppHash })
	}},
	{"a block short of an event of its own", sameEvents, func(f *forgery) {
		edit(f.again(f.at("block_results", f.height), 0), func(r *coretypes.ResultBlockResults) { r.FinalizeBlockEvents = r.FinalizeBlockEvents[1:] })
	}},
	{"a packet received twice", packetOnce, func(f *forgery) { f.emit(classicPacket("recv_packet", 0), classicPacket("recv_packet", 0)) }},
	{"a packet acknowledged and refunded", packetOnce, func(f *forgery) {
		f.emit(v2Packet("acknowledge_packet", 0), v2Packet("timeout_packet", 0))
	}},
	{"a packet received at its deadline", packetInTime, func(f *forgery) { f.emit(classicPacket("recv_packet", f.paid.saved.Time.UnixNano())) }},
	{"a packet of IBC v2 received at its deadline", packetInTime, func(f *forgery) { f.emit(v2Packet("recv_packet", f.paid.saved.Time.Unix())) }},
	{"saved in another block", savedIsTrue, func(f *forgery) {
		edit(f.found(), func(r *coretypes.ResultTxSearch) { r.Txs[0].Height++ })
	}},
	{"saved, and said to have failed", savedIsTrue, func(f *forgery) {
		edit(f.found(), func(r *coretypes.ResultTxSearch) { r.Txs[0].TxResult.Code = 5 })
	}},
	{"found with other bytes", savedIsTrue, func(f *forgery) {
		edit(f.found(), func(r *coretypes.ResultTxSearch) { r.Txs[0].Tx[0]++ })
	}},
	{"found with other gas", savedIsTrue, func(f *forgery) {
		edit(f.found(), func(r *coretypes.ResultTxSearch) { r.Txs[0].TxResult.GasUsed++ })
	}},
	{"found short of an event", savedIsTrue, func(f *forgery) {
		edit(f.found(), func(r *coretypes.ResultTxSearch) { r.Txs[0].TxResult.Events = r.Txs[0].TxResult.Events[1:] })
	}},
	{"paid twice", atMostOnce, func(f *forgery) {
		twice := f.paid.saved.Txs[slices.IndexFunc(f.paid.saved.Txs, func(tx cmttypes.Tx) bool { return hashOf(tx) == f.paid.hash })]
		f.rewrite(f.height+2, func(b *cmttypes.Block) {
			b.Txs[0] = twice
			b.DataHash = b.Txs.Hash()
		})
	}},
	{"refused with a code, and saved", refusalIsFinal, func(f *forgery) { edit(f.broadcast(), mismatch) }},
	{"turned away, and saved", refusalIsFinal, func(f *forgery) { f.broadcast().fail("catching up") }},
	{"a yes that was lost", yesIsSaved, func(f *forgery) { f.neverSaved() }},
	{"a good payment out of turn", goodIsAccepted, func(f *forgery) { edit(f.neverSaved(), mismatch) }},
	{"a good payment out of turn, for a roamer", goodIsAccepted, func(f *forgery) {
		x := f.neverSaved()
		x.Role = roamer
		edit(x, mismatch)
	}},
	{"a yes by gRPC that was lost", yesIsSaved, func(f *forgery) { f.neverSaved().Method = byGRPC }},
	{"a yes by async that was lost", yesIsSaved, func(f *forgery) { f.neverSaved().Method = byAsync }},
	{"a yes that was lost with no rival to void it", yesIsSaved, func(f *forgery) {
		x := f.neverSaved()
		x.Role, x.Params = rival, paymentOf(account{}, "payee")
	}},
	{"a yes that was lost long before its deadline", yesIsSaved, func(f *forgery) {
		x := f.neverSaved()
		x.Role, x.Params = expiring, paymentOf(account{timeout: uint64(f.truth.last + 1)}, "payee")
	}},
	{"a yes that was lost in spite of a top-up", yesIsSaved, func(f *forgery) {
		x := f.neverSaved()
		x.Role, x.Params = spender, paymentOf(account{address: f.paid.to, sequence: 1}, "payee")
	}},
	{"a code by REST for what had been saved", refusalIsFinal, func(f *forgery) {
		x := f.again(f.broadcast(), long)
		x.Method, x.Role = byREST, repeater
		edit(x, mismatch)
	}},
	{"a commit that calls a success a failure", savedIsTrue, func(f *forgery) {
		x := f.again(f.broadcast(), 0)
		x.Method, x.Result = byCommit, must(cmtjson.Marshal(coretypes.ResultBroadcastTxCommit{Height: f.height, TxResult: abci.ExecTxResult{Code: 5}}))
	}},
	{"a search of a range that comes back short", wholeSearch, func(f *forgery) {
		x := f.again(f.found(), 0)
		x.Params = params{"query": fmt.Sprintf("transfer.recipient='%s' AND tx.height<=%d", f.paid.to, f.height)}
		x.Result = json.RawMessage(`{"txs":[],"total_count":"0"}`)
	}},
	{"an empty search for what is saved", notFound, func(f *forgery) {
		f.again(f.found(), long).Result = json.RawMessage(`{"txs":[],"total_count":"0"}`)
	}},
	{"not found up to its own block", notFound, func(f *forgery) {
		f.again(f.found(), 0).fail(fmt.Sprint("not found up to height ", f.height))
	}},
	{"not found in a span that has it", notFound, func(f *forgery) {
		f.again(f.found(), 0).fail(fmt.Sprintf("not found in blocks %d to %d; earlier ones are pruned", f.height, f.height+1))
	}},
	{"never heard of", notFound, func(f *forgery) { f.again(f.found(), long).fail("tx not found") }},
	{"an error for a wallet that polls", pollHolds, func(f *forgery) { f.found().fail("catching up") }},
	{"a coin too many", trueState, func(f *forgery) {
		edit(f.query(balanceQuery), func(r *coretypes.ResultABCIQuery) {
			var answer banktypes.QueryBalanceResponse
			require.NoError(f, answer.Unmarshal(r.Response.Value))
			answer.Balance.Amount = answer.Balance.Amount.AddRaw(1)
			r.Response.Value = must(answer.Marshal())
		})
	}},
	{"a sequence too far", trueState, func(f *forgery) {
		edit(f.query(accountQuery), func(r *coretypes.ResultABCIQuery) {
			var answer authtypes.QueryAccountInfoResponse
			require.NoError(f, answer.Unmarshal(r.Response.Value))
			answer.Info.Sequence++
			r.Response.Value = must(answer.Marshal())
		})
	}},
	{"an old answer from a node alone", freshState, func(f *forgery) { f.again(f.query(balanceQuery), long) }},
	{"an old answer from two nodes together", freshState, func(f *forgery) {
		f.again(f.again(f.query(balanceQuery), long), 0).Node = "its neighbour"
	}},
	{"an old answer from a node that came back", catchesUp, func(f *forgery) {
		down := f.again(f.query(balanceQuery), long-time.Second)
		down.Result, down.Silence, down.Down = nil, "connection refused", true
		f.again(f.query(balanceQuery), long)
		f.again(f.query(balanceQuery), long).Node = "its neighbour"
	}},
	{"a wait of 61 s", waits, func(f *forgery) { f.broadcast().Asked = f.paid.saved.seen.Add(-longestWait - time.Second) }},
	{"a stall that never ends", waits, func(f *forgery) {
		f.again(&f.record[len(f.record)-1], longestWait+time.Second).Method = "health"
	}},
}

func TestATrueRecordPasses(t *testing.T) {
	verdict, err := judge(newForgery(t).record)
	require.NoError(t, err)
	require.Empty(t, verdict.broken)
}

func TestEachLieIsCaught(t *testing.T) {
	for _, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			t.Parallel()
			f := newForgery(t)
			lie.plant(f)
			verdict, err := judge(f.record)
			require.NoError(t, err)
			require.Contains(t, verdict.broken, lie.breaks, verdict)
		})
	}
}

func TestALongResultIsWrittenOnceAndReadBackEverywhere(t *testing.T) {
	path, result := filepath.Join(t.TempDir(), "record.gz"), must(json.Marshal(strings.Repeat("a", longResult)))
	var plain, packed bytes.Buffer
	r := newRecorder(&plain)
	given := []json.RawMessage{json.RawMessage("1"), result, json.RawMessage("1"), result}
	for _, result := range given {
		r.write(exchange{Result: result})
	}
	require.Less(t, plain.Len(), 2*longResult)
	text := gzip.NewWriter(&packed)
	must(plain.WriteTo(text))
	require.NoError(t, errors.Join(text.Close(), os.WriteFile(path, packed.Bytes(), 0o600)))
	record, err := readRecord(path)
	require.NoError(t, err)
	for i, result := range given {
		require.Equal(t, result, record[i].Result)
	}
}

func TestItImportsNothingOfTheProject(t *testing.T) {
	self, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	require.NotEmpty(t, self.Imports)
	for _, path := range self.Imports {
		require.NotContains(t, path, "changeover")
	}
}

// Each lie is told early in the record, when every client can see that the chain is nowhere near that height.
func TestALieIsCaughtWhateverHeightItNames(t *testing.T) {
	foundAt := func(height func(*forgery) int64) func(*forgery) {
		return func(f *forgery) {
			edit(f.found(), func(r *coretypes.ResultTxSearch) { r.Txs[0].Height = height(f) })
		}
	}
	for name, lie := range map[string]func(*forgery){
		"saved in the block before, as a control": foundAt(func(f *forgery) int64 { return f.height - 1 }),
		"saved in a block that does not exist":    foundAt(func(f *forgery) int64 { return f.truth.last + 1_000_000 }),
		"a balance from a height that does not exist": func(f *forgery) {
			edit(f.query(balanceQuery), func(r *coretypes.ResultABCIQuery) {
				r.Response.Height, r.Response.Value = f.truth.last+1_000_000, []byte("rubbish")
			})
		},
		"a false header with the true commit": func(f *forgery) {
			edit(f.at("commit", f.height), func(r *coretypes.ResultCommit) { r.AppHash = make([]byte, 32) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForgery(t)
			lie(f)
			verdict, err := judge(f.record)
			require.NoError(t, err)
			require.NotEmpty(t, verdict.broken, "the verdict is that every promise was kept")
		})
	}
}
