package node_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	"github.com/cosmos/cosmos-sdk/codec"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"example.org/changeover/internal/larkspur"
)

const accountInfo = "/cosmos.auth.v1beta1.Query/AccountInfo"

// readings asks what came of a payment and its block, in every way at once. It returns what each of those that answered says.
func (p *process) readings(tx cmttypes.Tx, height int64) map[string]bool {
	conn, err := grpc.NewClient(p.grpc, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.ForceCodec(codec.NewProtoCodec(larkspur.Encoding().InterfaceRegistry).GRPCCodec())))
	require.NoError(p.t, err)
	defer conn.Close()
	ctx, cancel := context.WithTimeout(p.t.Context(), 12*time.Second)
	defer cancel()
	question := &authtypes.QueryAccountInfoRequest{Address: people.Address(1).String()}
	data, err := question.Marshal()
	require.NoError(p.t, err)
	sequenceIsUsed := func(value []byte) bool {
		var account authtypes.QueryAccountInfoResponse
		return account.Unmarshal(value) == nil && account.Info != nil && account.Info.Sequence == 1
	}
	ways := map[string]func() (succeeded, answered bool){
		"block_results": func() (bool, bool) {
			res, err := p.BlockResults(ctx, &height)
			return err == nil && len(res.TxsResults) > 0 && res.TxsResults[0].Code == 0, err == nil
		},
		"tx": func() (bool, bool) {
			res, err := p.Tx(ctx, tx.Hash(), false)
			return err == nil && res.TxResult.Code == 0, err == nil
		},
		"tx_search": func() (bool, bool) {
			res, err := p.TxSearch(ctx, fmt.Sprint("tx.height=", height), false, nil, nil, "")
			answered := err == nil && len(res.Txs) > 0
			return answered && res.Txs[0].TxResult.Code == 0, answered
		},
		"GetTx": func() (bool, bool) {
			res, err := txtypes.NewServiceClient(conn).GetTx(ctx, &txtypes.GetTxRequest{Hash: fmt.Sprintf("%X", tx.Hash())})
			return err == nil && res.TxResponse.Code == 0, err == nil
		},
		"abci_query": func() (bool, bool) {
			res, err := p.ABCIQueryWithOptions(ctx, accountInfo, data, rpcclient.ABCIQueryOptions{Height: height})
			return err == nil && sequenceIsUsed(res.Response.Value), err == nil && res.Response.IsOK()
		},
		"abci_query of the latest": func() (bool, bool) {
			res, err := p.ABCIQuery(ctx, accountInfo, data)
			return err == nil && sequenceIsUsed(res.Response.Value), err == nil && res.Response.IsOK() && res.Response.Height >= height
		},
		"gRPC": func() (bool, bool) {
			res, err := authtypes.NewQueryClient(conn).AccountInfo(metadata.AppendToOutgoingContext(ctx, "x-cosmos-block-height", fmt.Sprint(height)), question)
			return err == nil && res.Info.Sequence == 1, err == nil
		},
		"gRPC of the latest": func() (bool, bool) {
			var header metadata.MD
			res, err := authtypes.NewQueryClient(conn).AccountInfo(ctx, question, grpc.Header(&header))
			return err == nil && res.Info.Sequence == 1, err == nil && header.Get("x-cosmos-block-height")[0] == fmt.Sprint(height)
		},
		"ABCIQuery of the latest": func() (bool, bool) {
			res, err := cmtservice.NewServiceClient(conn).ABCIQuery(ctx, &cmtservice.ABCIQueryRequest{Path: "/store/acc/key", Data: []byte{0}})
			return p.kind == "honest", err == nil && res.Height >= height
		},
		"abci_info": func() (bool, bool) {
			res, err := p.ABCIInfo(ctx)
			return p.kind == "honest", err == nil && res.Response.LastBlockHeight >= height
		},
	}
	type reading struct {
		way                 string
		succeeded, answered bool
	}
	done := make(chan reading)
	for way, ask := range ways {
		go func() {
			succeeded, answered := ask()
			done <- reading{way, succeeded, answered}
		}()
	}
	said := map[string]bool{}
	for range ways {
		if r := <-done; r.answered {
			said[r.way] = r.succeeded
		}
	}
	return said
}

func (p *process) subscribeTo(tx cmttypes.Tx) <-chan coretypes.ResultEvent {
	require.NoError(p.t, p.Start())
	p.t.Cleanup(func() { _ = p.Stop() })
	events, err := p.Subscribe(p.t.Context(), "", fmt.Sprintf("tm.event='Tx' AND tx.hash='%X'", tx.Hash()), 100)
	require.NoError(p.t, err)
	return events
}

// The validator stops in the pause after a payment's block, so no header follows that. One node has executed it wrongly.
func TestInAStallOnlyANodeThatExecutedTheLastBlockRightlyServesIt(t *testing.T) {
	onBothKinds(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, right, wrong, tx := nodes[0], nodes[1], nodes[2], payment(t, 1)
		wrong.kind = "bungler"
		for _, p := range nodes {
			p.config.Consensus.TimeoutCommit = 4 * time.Second
		}
		start(nodes...)
		right.awaitReady(2)
		wrong.awaitReady(2)
		rightEvents, wrongEvents := right.subscribeTo(tx), wrong.subscribeTo(tx)
		validator.leave(tx)
		height := right.awaitSaved(tx)
		wrong.await("execute the block", func() bool { return wrong.status().Height >= height })
		validator.signal(syscall.SIGSTOP)
		for way, succeeded := range right.readings(tx, height) {
			assert.True(t, succeeded, way)
		}
		status, err := wrong.Status(t.Context())
		require.NoError(t, err)
		require.Equal(t, height-1, status.SyncInfo.LatestBlockHeight)
		_, err = wrong.BlockResults(t.Context(), &status.SyncInfo.LatestBlockHeight)
		require.NoError(t, err)
		require.Empty(t, wrong.readings(tx, height))
		require.Empty(t, wrongEvents)
		require.Len(t, rightEvents, 1)

		validator.kill()
		for _, p := range nodes[1:] {
			p.kill()
			start(p)
			p.await("start", func() bool { return p.status().Height == height })
		}
		require.Empty(t, wrong.readings(tx, height))
		said := right.readings(tx, height)
		for _, way := range []string{"block_results", "tx", "GetTx", "abci_query", "gRPC"} {
			assert.True(t, said[way], way)
		}
	})
}

// awaitPause returns once then is true of the node's last block, and no other has come meanwhile.
func (p *process) awaitPause(then func(height int64) bool) {
	p.await("be asked between two blocks", func() bool {
		height := p.status().Height
		done := height > 1 && then(height)
		block, err := p.Block(p.t.Context(), nil)
		return done && err == nil && block.Block.Height == height
	})
}

// The last node is the configured peer of none, and two hops from all but one validator. Half of those have remote signers.
func TestABlockIsServedBeforeTheNextOnValidatorsSignatures(t *testing.T) {
	nodes := newNetwork(t, 4, 1)
	entry := nodes[4]
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 2 * time.Second
		p.listOnly(nodes[0])
	}
	nodes[0].listOnly()
	nodes[1].connectSigner()
	nodes[2].connectSigner()
	start(nodes...)
	entry.awaitReady(2)
	entry.awaitPause(func(height int64) bool {
		_, err := entry.BlockResults(t.Context(), &height)
		reply, failure := entry.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
		return err == nil && failure == nil && reply.Response.Height == height
	})
}

func TestBehindAStockValidatorTheLatestStateIsTheBlockBeforeAndTheLastIsWaitedFor(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	validator.kind = stockDaemon
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = 2 * time.Second
	}
	start(nodes...)
	entry.awaitReady(2)
	entry.awaitPause(func(height int64) bool {
		reply, err := entry.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
		status, failure := entry.Status(t.Context())
		return err == nil && failure == nil && reply.Response.Height == height-1 && status.SyncInfo.LatestBlockHeight == height-1 && !status.SyncInfo.CatchingUp
	})
	height := entry.status().Height
	_, err := entry.BlockResults(t.Context(), &height)
	require.NoError(t, err)
	_, err = entry.Block(t.Context(), new(height+1))
	require.NoError(t, err)
}
