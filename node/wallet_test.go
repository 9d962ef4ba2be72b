package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/node"
	"example.org/changeover/node/fast"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/txindex"
)

// giveUpSoon has a node hold back the answer to a broadcast for only three seconds.
func (p *process) giveUpSoon() {
	require.NoError(p.t, os.WriteFile(p.path("config", "app.toml"), []byte("[changeover.fast]\nshare-wait = '3s'\n"), 0o600))
}

func (p *process) search(ctx context.Context, tx cmttypes.Tx) (*coretypes.ResultTxSearch, error) {
	return p.TxSearch(ctx, fmt.Sprintf("tx.hash='%X'", tx.Hash()), false, nil, nil, "")
}

// asking makes a call in the background.
func asking[T any](t *testing.T, call func() (T, error)) (answered func() bool, answer func() T) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		done <- err
	}()
	return func() bool { return len(done) > 0 }, func() T {
		require.NoError(t, <-done)
		return result
	}
}

func TestAWalletOnANodeThatIsCutOffWaitsAndIsToldNothingFalse(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, entry, tx := nodes[0], nodes[1], payment(t, 1)
	start(nodes...)
	entry.awaitReady(3)
	nodes[2].awaitReady(3)
	validator.signal(syscall.SIGSTOP)

	sent, verdict := asking(t, func() (*coretypes.ResultBroadcastTx, error) { return entry.BroadcastTxSync(t.Context(), tx) })
	// For all that this node can tell, the account's first payment has had a yes from the others.
	second := larkspurtest.Tx(t, people, 2, 1, banktypes.NewMsgSend(people.Address(2), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1))))
	ahead, answer := asking(t, func() (string, error) {
		_, err := entry.BroadcastTxSync(t.Context(), second)
		return fmt.Sprint(err), nil
	})
	time.Sleep(2 * time.Second) // until the next block is late
	searched, found := asking(t, func() (*coretypes.ResultTxSearch, error) { return entry.search(t.Context(), tx) })
	entry.await("answer a payment that is ahead of its turn", ahead)
	require.Contains(t, answer(), "catching up")
	_, err := entry.BroadcastTxSync(t.Context(), larkspurtest.Tx(t, people, 3, 0, banktypes.NewMsgSend(people.Address(4), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))))
	require.ErrorContains(t, err, "catching up", "its state may be old")
	require.False(t, sent(), "it can say neither yes nor no")
	require.False(t, searched(), "nor that the payment is in no block")

	validator.signal(syscall.SIGCONT)
	require.Zero(t, verdict().Code)
	found()
	validator.awaitSaved(tx)
}

func TestANodeThatFallsBehindWhileAPaymentWaitsForItsTurnGivesNoCode(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	start(nodes...)
	entry.awaitReady(3)
	send := banktypes.NewMsgSend(people.Address(2), people.Address(0), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, 1)))
	first, second := larkspurtest.Tx(t, people, 2, 0, send), larkspurtest.Tx(t, people, 2, 1, send)
	_, code := asking(t, func() (uint32, error) {
		if verdict, _ := entry.BroadcastTxSync(t.Context(), second); verdict != nil { // an error is allowed
			return verdict.Code, nil
		}
		return 0, nil
	})
	time.Sleep(time.Second / 2)
	entry.signal(syscall.SIGSTOP)
	time.Sleep(5 * time.Second) // so that the first blocks that it then gets are old, and lack the payment
	validator.submit(first)
	validator.awaitSaved(first)
	entry.signal(syscall.SIGCONT)
	require.Zero(t, code())
}

func TestOldBlocksFromANeighbourDoNotEndTheHoldOnASearch(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, neighbour, entry := nodes[0], nodes[1], nodes[2]
	start(nodes...)
	entry.awaitReady(3)
	entry.signal(syscall.SIGSTOP)
	neighbour.awaitReady(validator.status().Height + 3)
	validator.signal(syscall.SIGSTOP) // for all that the other two can tell, it goes on without them
	time.Sleep(5 * time.Second)
	entry.signal(syscall.SIGCONT)

	searched, found := asking(t, func() (*coretypes.ResultTxSearch, error) { return entry.search(t.Context(), payment(t, 1)) })
	entry.await("draw level", func() bool { return entry.status().Height == neighbour.status().Height })
	require.Never(t, searched, 2*time.Second, 50*time.Millisecond)
	validator.signal(syscall.SIGCONT)
	require.Empty(t, found().Txs)
}

func TestASearchInAStallIsAnsweredWhenBlocksComeAgain(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	entry, saved, tx := nodes[2], payment(t, 1), payment(t, 2)
	start(nodes...)
	entry.awaitReady(3)
	entry.submit(saved)
	entry.awaitSaved(saved)
	nodes[0].kill()
	height, since := int64(0), time.Now()
	entry.await("see a stall", func() bool {
		if now := entry.status().Height; now != height {
			height, since = now, time.Now()
		}
		return time.Since(since) > 4*time.Second
	})
	entry.leave(tx)
	sent, verdict := asking(t, func() (*coretypes.ResultBroadcastTx, error) { return entry.BroadcastTxSync(t.Context(), tx) })
	searched, found := asking(t, func() (*coretypes.ResultTxSearch, error) { return entry.search(t.Context(), tx) })

	nodes[1].kill() // for all that the entry can tell, the validators have gone on without it
	entry.await("find that it is alone", func() bool { return entry.status().Stage == "catching_up" })
	result, err := entry.search(t.Context(), saved)
	require.NoError(t, err)
	require.Len(t, result.Txs, 1, "what is saved is final")
	require.False(t, searched())
	require.False(t, sent(), "half of the power held it, but no block has")

	start(nodes[:2]...)
	found()
	require.Zero(t, verdict().Code)
	entry.awaitSaved(tx)
}

func TestAPeerWithAHigherGasPriceFailsNoBroadcast(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	entry, dear := nodes[1], nodes[2]
	dear.gasPrice = "1ulark"
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 5 * time.Second
	}
	start(nodes...)
	entry.awaitReady(1)
	dear.awaitReady(1)
	nodes[0].signal(syscall.SIGSTOP) // so that the refusal comes before the block
	_, verdict := asking(t, func() (*coretypes.ResultBroadcastTx, error) { return entry.BroadcastTxSync(t.Context(), payment(t, 1)) })
	time.Sleep(time.Second / 2)
	nodes[0].signal(syscall.SIGCONT)
	require.Zero(t, verdict().Code)
}

// Hermes reads its sequence afresh if a simulation calls it wrong in any words but the SDK's for one that is too high.
func TestASequenceThatIsTooHighGetsNoCodeAndClientsStillLearnTheirOwn(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.awaitReady(3)
	conn, err := grpc.NewClient(validator.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(codec.NewProtoCodec(larkspur.Encoding().InterfaceRegistry).GRPCCodec())))
	require.NoError(t, err)
	defer conn.Close()
	service := txtypes.NewServiceClient(conn)
	send := func(tx []byte) (*txtypes.BroadcastTxResponse, error) {
		return service.BroadcastTx(t.Context(), &txtypes.BroadcastTxRequest{TxBytes: tx, Mode: txtypes.BroadcastMode_BROADCAST_MODE_SYNC})
	}
	// On a busy machine the node may take a late block for being cut off, and name no sequence.
	awaitWords := func(words string, call func() error) {
		validator.await("say "+words, func() bool { return strings.Contains(fmt.Sprint(call()), words) })
	}
	validator.await("say yes over gRPC", func() bool {
		res, err := send(payment(t, 1))
		return err == nil && res.TxResponse.Code == 0
	})
	stale, ahead := larkspurtest.Payment(t, people, 1, 7, 0), larkspurtest.Payment(t, people, 1, 7, 2)
	validator.await("give a code for a sequence that is used", func() bool {
		res, err := send(stale)
		return err == nil && res.TxResponse.Code == sdkerrors.ErrWrongSequence.ABCICode()
	})
	awaitWords("account sequence mismatch, expected 1, got 2", func() error {
		_, err := send(ahead)
		require.Error(t, err, "its predecessor may be at another node")
		return err
	})
	for words, tx := range map[string][]byte{"mismatch, expected 1, got 0": stale, "mismatch, expected 1, but got 2": ahead} {
		awaitWords(words, func() error {
			_, err := service.Simulate(t.Context(), &txtypes.SimulateRequest{TxBytes: tx})
			return err
		})
	}
	chain, err := ibcclient.Dial(larkspurtest.ChainID, validator.rpc)
	require.NoError(t, err)
	validator.await("tell a courier", func() bool { return errors.Is(chain.Broadcast(t.Context(), ahead), sdkerrors.ErrWrongSequence) })
}

func TestACourierSendsItsNextTransactionWithoutWaitingForABlock(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	entry := nodes[0]
	start(nodes...)
	entry.awaitReady(3)
	nodes[1].signal(syscall.SIGSTOP)
	chain, err := ibcclient.Dial(larkspurtest.ChainID, entry.rpc)
	require.NoError(t, err)
	txs := cmttypes.Txs{larkspurtest.Payment(t, people, 1, 0, 0), larkspurtest.Payment(t, people, 1, 0, 1)}
	for _, tx := range txs {
		entry.await("take it", func() bool { return chain.Broadcast(t.Context(), tx) == nil })
	}
	nodes[1].signal(syscall.SIGCONT)
	entry.awaitSaved(txs[1])
}

// slowIndex is that of a node whose blocks begin at first, and which has so busy a disk that it indexes a transaction's block a second late.
type slowIndex struct {
	txindex.Index
	first      int64
	firstFound sync.Map
}

func (x *slowIndex) Tx(ctx context.Context, hash []byte) (*abci.TxResult, txindex.Span, error) {
	found, searched, err := x.Index.Tx(ctx, hash)
	if searched.First = x.first; found != nil {
		if at, _ := x.firstFound.LoadOrStore(found.Height, time.Now()); time.Since(at.(time.Time)) < time.Second {
			found, searched.Last = nil, found.Height-1
		}
	}
	return found, searched, err
}

func (x *slowIndex) Last() int64 {
	last := x.Index.Last()
	for height, at := range x.firstFound.Range {
		if time.Since(at.(time.Time)) < time.Second {
			last = min(last, height.(int64)-1)
		}
	}
	return last
}

func init() {
	options["slow index"], options["slow whole index"] = withSlowIndex(2), withSlowIndex(1)
}

func withSlowIndex(first int64) node.Options {
	return node.Options{Replace: func(setup seam.Setup) (seam.Parts, error) {
		parts, err := fast.Parts(setup)
		open := parts.Index
		parts.Index = func(config txindex.Config) (txindex.Index, error) {
			index, err := open(config)
			return &slowIndex{Index: index, first: first}, err
		}
		return parts, err
	}}
}

func TestAPollDoesNotFailBetweenTheMempoolAndTheIndex(t *testing.T) {
	validator, tx := newNetwork(t, 1, 0)[0], payment(t, 1)
	validator.kind = "slow index"
	start(validator)
	validator.awaitReady(3)
	validator.leave(tx)
	validator.await("find the payment", func() bool {
		result, err := validator.search(t.Context(), tx)
		require.NoError(t, err)
		return len(result.Txs) == 1
	})
}

// A node with the whole chain knows where a transaction is not, but only as far as its index has come.
func TestASearchIsNotEmptyOnceTheNodeHasCommittedThePayment(t *testing.T) {
	validator, tx := newNetwork(t, 1, 0)[0], payment(t, 1)
	validator.kind = "slow whole index"
	start(validator)
	validator.awaitReady(3)
	validator.submit(tx) // which returns with the block
	result, err := validator.search(t.Context(), tx)
	require.NoError(t, err)
	require.Len(t, result.Txs, 1)
}

// With room for one connection, every search is in a crowd.
func TestASearchInACrowdIsNotEmptyOnceTheNodeHasCommittedThePayment(t *testing.T) {
	nodes, tx := newNetwork(t, 1, 1), payment(t, 1)
	validator, entry := nodes[0], nodes[1]
	entry.kind, entry.config.RPC.MaxOpenConnections = "slow whole index", 1
	start(nodes...)
	validator.submit(tx)
	entry.awaitReady(validator.awaitSaved(tx))
	entry.await("answer", func() bool {
		result, err := entry.search(t.Context(), tx)
		if err == nil {
			require.Len(t, result.Txs, 1)
		}
		return err == nil
	})
}

// There are more payments than the node has connections.
func TestAFastNodeTakesAWebsocketsPaymentsWithoutWaitingForEach(t *testing.T) {
	const payments = 20
	nodes := newNetwork(t, 1, 0)
	entry := nodes[0]
	entry.config.Consensus.TimeoutCommit = time.Second
	entry.config.RPC.MaxOpenConnections = payments / 2
	start(nodes...)
	entry.awaitReady(1)
	socket, response, err := websocket.DefaultDialer.Dial(strings.Replace(entry.config.RPC.ListenAddress, "tcp", "ws", 1)+"/websocket", nil)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	defer socket.Close()
	var txs cmttypes.Txs
	for i := range uint64(payments) {
		txs = append(txs, payment(t, i+1))
	}
	for i, tx := range txs {
		require.NoError(t, socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": i, "method": "broadcast_tx_sync", "params": []cmttypes.Tx{tx}}))
	}
	blocks := map[int64]bool{}
	for range txs {
		var answer struct{ Error any }
		require.NoError(t, socket.ReadJSON(&answer))
		require.Nil(t, answer.Error)
	}
	for _, tx := range txs {
		blocks[entry.awaitSaved(tx)] = true
	}
	require.Less(t, len(blocks), payments/2)
}

func TestAWebsocketThatHasUnsubscribedIsToldOfItsPaymentsBlock(t *testing.T) {
	entry := newNetwork(t, 1, 0)[0]
	start(entry)
	entry.submit(payment(t, 2))
	socket, response, err := websocket.DefaultDialer.Dial(strings.Replace(entry.config.RPC.ListenAddress, "tcp", "ws", 1)+"/websocket", nil)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	defer socket.Close()
	call := func(method string, param any) {
		require.NoError(t, socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": []any{param}}))
		var answer struct{ Error any }
		require.NoError(t, socket.ReadJSON(&answer))
		require.Nil(t, answer.Error, method)
	}
	call("subscribe", "tm.event = 'NewEvidence'")
	call("subscribe", "tm.event = 'ValidatorSetUpdates'")
	call("unsubscribe", "tm.event = 'NewEvidence'")
	call("broadcast_tx_commit", payment(t, 1))
}
