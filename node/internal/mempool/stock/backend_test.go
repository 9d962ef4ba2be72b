package stock

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/budget"
	"example.org/changeover/node/internal/mempool/turns"
	"example.org/changeover/node/internal/tip"
)

// countingApp refuses what is forged, or everything.
type countingApp struct {
	abci.BaseApplication
	takes   time.Duration
	busy    chan struct{} // stands for the application's lock, which a test's clock would not wait for
	checks  atomic.Int64
	refuses atomic.Bool
}

func (a *countingApp) CheckTx(_ context.Context, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	a.checks.Add(1)
	if string(req.Tx) == "one too many" {
		return sdkerrors.ResponseCheckTxWithEvents(sdkerrors.ErrMempoolIsFull, 0, 0, nil, false), nil
	}
	if a.occupy(a.takes); a.refuses.Load() || bytes.HasPrefix(req.Tx, []byte("forged")) {
		return &abci.ResponseCheckTx{Code: 1}, nil
	}
	return &abci.ResponseCheckTx{}, nil
}

func (a *countingApp) occupy(lasting time.Duration) {
	a.busy <- struct{}{}
	time.Sleep(lasting)
	<-a.busy
}

// node is a backend that lists no peer. A transaction's text is the account whose first sequence it claims.
type node struct {
	*Backend
	t       *testing.T
	counted countingApp
}

func newNode(t *testing.T, size int, settings ...func(*cmtconfig.MempoolConfig)) *node {
	b, config, chain := &node{t: t}, cmtconfig.TestMempoolConfig(), tip.New(0)
	config.Size, config.Broadcast, b.counted.busy = size, false, make(chan struct{}, 1)
	for _, set := range settings {
		set(config)
	}
	chain.Commit(tip.Block{Height: 1, Committed: time.Now()})
	var called abci.Application
	b.Backend, called = New(nil, &b.counted, Config{
		Budget:  budget.New(0),
		Mempool: config, Lock: turns.NewApp(), Tip: chain, Listed: func(p2p.ID) bool { return false },
		Claims: func(tx []byte) []mempool.Claim { return []mempool.Claim{{Account: string(tx)}} },
	})
	app := proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, called), proxy.NopMetrics())
	list := cmtmempool.NewCListMempool(config, app, 0)
	require.NoError(t, b.connect(list, comet.NewMempoolReactor(config, list), app))
	require.NoError(t, b.Reactor().Start())
	return b
}

func (b *node) offer(tx string) error {
	return b.Admit(b.t.Context(), mempool.Offer{Tx: cmttypes.Tx(tx)})
}

// request is a patient client's batch. It returns what was admitted.
func (b *node) request(txs ...string) (admitted []string) {
	since, all := time.Now(), make(cmttypes.Txs, len(txs))
	for i, tx := range txs {
		all[i] = cmttypes.Tx(tx)
	}
	for i, tx := range txs {
		if b.Admit(b.t.Context(), mempool.Offer{Tx: cmttypes.Tx(tx), Since: since, Patient: true, Rest: all[i+1:]}) == nil {
			admitted = append(admitted, tx)
		}
	}
	return admitted
}

// keepOn has so many clients do something again and again. stop returns once they have ended.
func (b *node) keepOn(clients int, do func()) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	for range clients {
		running.Go(func() {
			for !stopped.Load() {
				do()
			}
		})
	}
	return func() { stopped.Store(true); running.Wait() }
}

func (b *node) makeRoom(txs int) {
	for _, tx := range b.ReapMaxTxs(-1)[:txs] {
		require.NoError(b.t, b.RemoveTxByKey(tx.Key()))
	}
}

func numbered(name string, count int) (txs []string) {
	for i := range count {
		txs = append(txs, fmt.Sprint(name, i))
	}
	return txs
}

// A refusal would count towards a leftover's hour.
func TestTheApplicationsWantOfRoomIsNoRefusal(t *testing.T) {
	require.ErrorIs(t, newNode(t, 2).offer("one too many"), mempool.ErrFull)
}

func TestAFullMempoolKnowsWhatItHolds(t *testing.T) {
	b := newNode(t, 2)
	b.request("first", "second")
	require.NoError(t, b.offer("second"))
	require.ErrorIs(t, b.offer("third"), mempool.ErrFull)
	b.makeRoom(2)
	require.ErrorIs(t, b.offer("second"), mempool.ErrSeen)
}

func TestEachRefusalIsOfItsKind(t *testing.T) {
	original, err := (&txtypes.TxRaw{BodyBytes: []byte("payment"), Signatures: [][]byte{[]byte("signature")}}).Marshal()
	require.NoError(t, err)
	b := newNode(t, 2)
	require.ErrorIs(t, b.offer("\x0a\x00"+string(original)), copies.ErrPadded, "fast validators would never take it")
	require.ErrorIs(t, b.offer(strings.Repeat("x", b.limits.MaxTxBytes+1)), mempool.ErrTooLarge)
	require.ErrorAs(t, b.offer("forged"), &mempool.Refusal{})
	require.NoError(t, b.offer(string(original)))
}

func TestForgedPaymentsKeepNobodyFromAMempoolThatHasRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newNode(t, 100)
		b.counted.takes = time.Millisecond
		b.request(numbered("earlier", 100)...)
		stop := b.keepOn(20, func() {
			b.request(numbered("forged", 100)...)
			time.Sleep(time.Millisecond) // or the clock would stand while they are refused at once
		})
		time.Sleep(5 * time.Second)
		b.makeRoom(30)
		time.Sleep(5 * time.Second)
		accepted := b.request("payment")
		stop()
		require.NotEmpty(t, accepted)
	})
}

func TestJunkBehindSlowQueriesHoldsUpNoWallet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const simulation = 500 * time.Millisecond
		b := newNode(t, 1000)
		b.counted.takes = time.Millisecond
		stopQueries := b.keepOn(3, func() {
			defer b.config.Lock.Query("")()
			defer b.config.Lock.Querying()()
			b.counted.occupy(simulation)
		})
		stopJunk := b.keepOn(1, func() { b.request(numbered("forged", 100)...) })
		time.Sleep(5 * time.Second)
		began := time.Now()
		accepted := b.request("payment")
		waited := time.Since(began)
		stopQueries()
		stopJunk()
		require.NotEmpty(t, accepted)
		require.Less(t, waited, 3*simulation)
	})
}

func TestWhatNoBlockHasRoomForAnyMoreLeavesTheMempool(t *testing.T) {
	filling := func(validators, more int) string {
		const framing = 4
		return strings.Repeat(".", int(cmttypes.MaxDataBytesNoEvidence(200_000, validators))-framing+more)
	}
	for name, change := range map[string]struct {
		maxBytes   int64
		validators int
	}{"the set grows": {200_000, 20}, "blocks shrink": {200_000 - int64(len(filling(3, 0))-len(filling(20, 0))), 3}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b, txs := newNode(t, 10), []string{filling(20, 1), filling(20, 0), "payment"}
				require.Len(t, b.request(txs...), len(txs))
				var state comet.State
				state.Validators, _ = cmttypes.RandValidatorSet(change.validators, 1)
				state.ConsensusParams.Block.MaxBytes = change.maxBytes
				b.state = func() (comet.State, error) { return state, nil }
				go b.Run(t.Context())
				for height := range int64(4 * passedOver) {
					synctest.Wait()
					b.config.Tip.Commit(tip.Block{Height: 2 + height, Committed: time.Now()})
				}
				synctest.Wait()
				require.Equal(t, 2, b.Size())
				require.False(t, b.Holds(cmttypes.Tx(txs[0]).Key()))
			})
		})
	}
}

func TestARefusalIsNeverRemembered(t *testing.T) {
	b := newNode(t, 10, func(c *cmtconfig.MempoolConfig) { c.KeepInvalidTxsInCache = true })
	b.counted.refuses.Store(true)
	require.Error(t, b.offer("a"))
	b.counted.refuses.Store(false)
	require.NoError(t, b.offer("a"))
}

func TestWhatHasExpiredIsNeitherProposedNorKeptAndNorIsWhatFollowsIt(t *testing.T) {
	b := newNode(t, 10, func(c *cmtconfig.MempoolConfig) { c.Recheck = false })
	body, _ := (&txtypes.TxBody{TimeoutHeight: 1}).Marshal()
	expired, _ := (&txtypes.TxRaw{BodyBytes: body}).Marshal()
	claims := map[string]mempool.Claim{string(expired): {Account: "a"}, "next": {Account: "a", Sequence: 1}, "other": {Account: "b"}}
	b.app.claims = func(tx []byte) []mempool.Claim { return []mempool.Claim{claims[string(tx)]} }
	for _, tx := range []string{string(expired), "next", "other"} {
		require.NoError(t, b.offer(tx))
	}
	proposal, err := b.app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, Txs: b.ReapMaxTxs(-1).ToSliceOfBytes(), MaxTxBytes: 1000})
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("other")}, proposal.Txs)
	b.evictExpired()
	require.Equal(t, 1, b.Size())
	require.NoError(t, b.offer("next"), "the first has been replaced")
}

func ofMessages(memo string, urls ...string) string {
	body := txtypes.TxBody{Memo: memo}
	for _, url := range urls {
		body.Messages = append(body.Messages, &codectypes.Any{TypeUrl: url})
	}
	text, _ := body.Marshal()
	tx, _ := (&txtypes.TxRaw{BodyBytes: text}).Marshal()
	return string(tx)
}

func TestAVoteGetsThroughAFullMempool(t *testing.T) {
	const vote, send = "/cosmos.gov.v1.MsgVote", "/cosmos.bank.v1beta1.MsgSend"
	b := newNode(t, 1)
	require.NoError(t, b.offer("payment"))
	require.ErrorIs(t, b.offer(ofMessages(vote, send)), mempool.ErrFull, "a memo gains nothing")
	require.ErrorIs(t, b.offer(ofMessages("", vote, send)), mempool.ErrFull)
	require.NoError(t, b.offer(ofMessages("first", vote)))
	require.ErrorIs(t, b.offer(ofMessages("second", vote)), mempool.ErrFull)

	b.makeRoom(2)
	b.forget()
	require.NoError(t, b.offer("another payment"))
	require.NoError(t, b.offer(ofMessages("second", vote)))
}
