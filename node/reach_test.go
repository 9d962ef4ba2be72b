package node_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const cometService = "/cosmos.base.tendermint.v1beta1.Service/"

// askService calls a method of the SDK's as an ABCI query.
func (p *process) askService(method string, request proto.Message) error {
	data, err := proto.Marshal(request)
	require.NoError(p.t, err)
	res, err := p.ABCIQuery(p.t.Context(), method, data)
	if err == nil && res.Response.IsErr() {
		return errors.New(res.Response.Log)
	}
	return err
}

// An unmodified validator vouches for a block only by the next, and this one is killed before it makes that.
func TestInAStallABlockThatIsNotVouchedForIsNeitherOmittedNorDenied(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry, early := nodes[0], nodes[1], payment(t, 1)
	validator.kind = stockDaemon
	for _, p := range nodes {
		p.config.Consensus.TimeoutCommit = time.Second / 2
	}
	start(nodes...)
	entry.awaitReady(2)
	validator.submit(early)
	entry.awaitSaved(early)
	validator.kill()
	entry.await("be alone", func() bool {
		network, err := entry.NetInfo(t.Context())
		return err == nil && network.NPeers == 0
	})
	var last int64
	entry.await("be unsure", func() bool {
		status, err := entry.Status(t.Context())
		last = entry.status().Height
		return err == nil && status.SyncInfo.CatchingUp && status.SyncInfo.LatestBlockHeight == last-1
	})

	const payments = "message.module='records'"
	for _, query := range []string{payments, payments + " AND tx.height>=2"} {
		_, err := entry.TxSearch(t.Context(), query, false, nil, nil, "")
		assert.ErrorContains(t, err, "catching up", query)
		_, err = txService(t, entry).GetTxsEvent(t.Context(), &txtypes.GetTxsEventRequest{Query: query})
		assert.Equal(t, codes.Unavailable, status.Code(err), "%s: %v", query, err)
	}

	var signed txtypes.TxRaw
	require.NoError(t, signed.Unmarshal(early))
	for _, query := range []string{fmt.Sprint(payments, " AND tx.height<", last), "tx.signature='" + base64.StdEncoding.EncodeToString(signed.Signatures[0]) + "'"} {
		found, err := txService(t, entry).GetTxsEvent(t.Context(), &txtypes.GetTxsEventRequest{Query: query})
		assert.NoError(t, err, "no later block can change this answer")
		assert.EqualValues(t, 1, found.GetTotal(), query)
	}

	for method, at := range map[string]func(int64) proto.Message{
		cometService + "GetBlockByHeight":            func(h int64) proto.Message { return &cmtservice.GetBlockByHeightRequest{Height: h} },
		cometService + "GetValidatorSetByHeight":     func(h int64) proto.Message { return &cmtservice.GetValidatorSetByHeightRequest{Height: h} },
		"/cosmos.tx.v1beta1.Service/GetBlockWithTxs": func(h int64) proto.Message { return &txtypes.GetBlockWithTxsRequest{Height: h} },
	} {
		err := entry.askService(method, at(last))
		assert.NoError(t, err, method)
		err = entry.askService(method, at(last+5))
		assert.ErrorContains(t, err, "catching up", method)
	}
}

// The validator that is left tells the node that no later block is decided. So the node is at the tip, and cannot serve it.
func TestANodeAtTheTipOfAStalledChainRefusesASearchThatWouldOmitTheLastBlock(t *testing.T) {
	nodes := newNetwork(t, 2, 1)
	unmodified, entry := nodes[1], nodes[2]
	unmodified.kind = stockDaemon
	start(nodes...)
	entry.awaitReady(3)
	unmodified.kill()
	sure := time.Now()
	entry.await("be unsure for longer than a validator's word takes to come", func() bool {
		before, err := entry.Status(t.Context())
		require.NoError(t, err)
		_, ofTxs := entry.TxSearch(t.Context(), "message.module='records'", false, nil, nil, "")
		_, ofBlocks := entry.BlockSearch(t.Context(), "block.height>=1", nil, nil, "")
		after, err := entry.Status(t.Context())
		require.NoError(t, err)
		if !before.SyncInfo.CatchingUp || !after.SyncInfo.CatchingUp || before.SyncInfo.LatestBlockHeight != after.SyncInfo.LatestBlockHeight {
			sure = time.Now()
			return false
		}
		require.ErrorContains(t, ofTxs, "catching up")
		require.ErrorContains(t, ofBlocks, "catching up")
		return time.Since(sure) > 5*time.Second
	})
}

func TestAChainThatBeganFromAnExportFailsASearchOfTheBlocksBefore(t *testing.T) {
	onBothKinds(t, 1, 0, func(t *testing.T, nodes []*process) {
		validator := nodes[0]
		start(validator)
		validator.submit(payment(t, 1))
		height := validator.awaitSaved(payment(t, 1))
		restartFromExport(validator)
		validator.submit(payment(t, 2))
		later := validator.awaitSaved(payment(t, 2))

		const payments, acks = "message.module='records'", "write_acknowledgement.packet_dst_channel='channel-0'"
		for query, refusal := range map[string]string{
			payments:                         "cannot search blocks below",
			fmt.Sprint("tx.height=", height): "cannot search blocks below",
			acks:                             "cannot search blocks below",
			acks + " AND write_acknowledgement.packet_sequence='1'":                          "lacks a packet event",
			"send_packet.packet_src_channel='channel-0' AND send_packet.packet_sequence='1'": "lacks a packet event",
		} {
			_, err := validator.countTxs(query)
			assert.ErrorContains(t, err, refusal, query)
		}
		count, err := validator.countTxs(fmt.Sprint(payments, " AND tx.height>=", later))
		require.NoError(t, err)
		require.Equal(t, 1, count)
	})
}

func TestANodeWithNoIndexDeniesNoSend(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	validator.config.TxIndex.Indexer = "null"
	start(validator)
	validator.awaitReady(3)
	const sends = "send_packet.packet_src_channel='channel-0'"
	_, err := validator.countTxs(sends + " AND tx.height>=1 AND tx.height<=2")
	require.ErrorContains(t, err, "indexing is disabled")
	_, err = validator.countTxs(sends + " AND send_packet.packet_sequence='1'")
	require.ErrorContains(t, err, "lacks a packet event")
	_, err = validator.countTxs("write_acknowledgement.packet_dst_channel='channel-0'")
	require.NoError(t, err)
}

// The chain keeps its id, and discards the blocks after the export's. No reset empties the shelf.
func TestBlocksThatAnExportDiscardedAreNotServedFromTheShelf(t *testing.T) {
	const exportedAt, discarded = 3, 60
	validator := newNetwork(t, 1, 0)[0]
	standard(validator)
	start(validator)
	validator.awaitReady(discarded + 2)
	validator.stop()
	shelf, exported := filepath.Join(t.TempDir(), "history"), validator.path("exported.json")
	said, err := validator.command("export", fmt.Sprint("--height=", exportedAt), "--output-document", exported)
	require.NoError(t, err, said)
	for _, db := range []string{"blockstore.db", "state.db"} {
		require.NoError(t, os.CopyFS(filepath.Join(shelf, "1000", db), os.DirFS(validator.path("data", db))))
	}
	said, err = validator.command("comet", "unsafe-reset-all")
	require.NoError(t, err, said)
	for _, file := range []string{"trust_anchor.json", "last_signatures.json", "signing_lock.json", "prevoted"} {
		require.NoError(t, os.RemoveAll(validator.path("config", file)))
	}
	require.NoError(t, errors.Join(os.Rename(exported, validator.config.GenesisFile()), os.Rename(shelf, validator.path("data", "history"))))
	validator.config.Consensus.TimeoutCommit = 2 * time.Second
	start(validator)
	validator.awaitReady(exportedAt + 1)

	_, err = validator.Block(t.Context(), new(int64(discarded)))
	assert.ErrorContains(t, err, "must be less than or equal to the current blockchain height")
	_, err = validator.BlockResults(t.Context(), new(int64(discarded)))
	assert.ErrorContains(t, err, "must be less than or equal to the current blockchain height")
	assert.NotEmpty(t, validator.logLines("blocks of a former chain"))
}

// Hermes builds no header from a node that is catching up, and a client can be upgraded only during the halt.
func TestANodeThatHasHaltedWithItsChainIsNotCatchingUpUntilItIsAlone(t *testing.T) {
	nodes := newNetwork(t, 1, 1)
	validator, entry := nodes[0], nodes[1]
	standard(nodes...)
	validator.kind, entry.kind = "halting", "halting"
	start(nodes...)
	entry.awaitReady(3)
	validator.submit(payment(t, 1))
	entry.awaitLog("halt per configuration")
	entry.await("refuse the latest state", func() bool {
		_, err := entry.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
		return err != nil
	})
	says := func(catchingUp bool) func() bool {
		return func() bool {
			status, err := entry.Status(t.Context())
			return err == nil && status.SyncInfo.CatchingUp == catchingUp
		}
	}
	require.Eventually(t, says(false), 30*time.Second, 50*time.Millisecond)
	validator.kill()
	entry.await("be unsure", says(true))
}
