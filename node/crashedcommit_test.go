package node_test

import (
	"context"
	"os"
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	localhost "github.com/cosmos/ibc-go/v10/modules/light-clients/09-localhost"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/standard/nodehooks"
)

// diesOnceCommitted crashes when the application has committed a block that has a transaction, before CometBFT saves its state.
type diesOnceCommitted struct {
	abci.Application
	doomed bool
}

func (a *diesOnceCommitted) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.doomed = slices.ContainsFunc(req.Txs, isPaid)
	return a.Application.FinalizeBlock(ctx, req)
}

func (a *diesOnceCommitted) Commit(ctx context.Context, req *abci.RequestCommit) (*abci.ResponseCommit, error) {
	res, err := a.Application.Commit(ctx, req)
	if a.doomed {
		os.Exit(1)
	}
	return res, err
}

func init() {
	daemons["dies-once-committed"] = nodehooks.Hooks{WrapApp: func(app abci.Application) abci.Application { return &diesOnceCommitted{Application: app} }}
}

// CometBFT does not have such a block executed again. The victim keeps no index, so that only its archive can answer.
func TestACrashJustAfterACommitCostsTheArchiveNoPacket(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, victim := nodes[0], nodes[1]
		victim.kind, victim.config.TxIndex.Indexer = "dies-once-committed", "null"
		start(nodes...)
		victim.awaitReady(3)

		const port = transfertypes.PortID
		from, hops, proof, at := people.Address(1).String(), []string{exported.LocalhostConnectionID}, localhost.SentinelProof, clienttypes.NewHeight(1, 1)
		tx := larkspurtest.Tx(t, people, 1, 0,
			channeltypes.NewMsgChannelOpenInit(port, transfertypes.V1, channeltypes.UNORDERED, hops, port, from),
			channeltypes.NewMsgChannelOpenTry(port, transfertypes.V1, channeltypes.UNORDERED, hops, port, "channel-0", transfertypes.V1, proof, at, from),
			channeltypes.NewMsgChannelOpenAck(port, "channel-0", "channel-1", transfertypes.V1, proof, at, from),
			transfertypes.NewMsgTransfer(port, "channel-0", sdk.NewInt64Coin(larkspur.Denom, 1), from, from, clienttypes.NewHeight(1, 1<<40), 0, ""))
		validator.submit(tx)
		sent := validator.awaitResult(tx)
		require.True(t, sent.TxResult.IsOK(), sent.TxResult.Log)
		require.Error(t, <-victim.exited)

		victim.kind, victim.cmd = "honest", nil
		start(victim)
		victim.awaitReady(sent.Height + 2)
		count, err := victim.countTxs("send_packet.packet_src_channel='channel-0' AND send_packet.packet_sequence='1'")
		require.NoError(t, err)
		require.Equal(t, 1, count)
	})
}

// CometBFT needs a second copy of that block's results, which only a node that discards them writes.
func TestACrashJustAfterACommitLosesNoResultWhetherOrNotTheyAreDiscarded(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	standard(validator)
	for account, discards := range [][2]bool{{false, false}, {false, true}, {true, true}, {true, false}} {
		tx := payment(t, uint64(account+1))
		validator.kind, validator.config.Storage.DiscardABCIResponses = "dies-once-committed", discards[0]
		start(validator)
		validator.awaitReady(3)
		validator.leave(tx)
		require.Error(t, <-validator.exited)

		validator.kind, validator.cmd, validator.config.Storage.DiscardABCIResponses = "honest", nil, discards[1]
		start(validator)
		validator.awaitReady(validator.awaitSaved(tx) + 2)
		count, err := validator.countTxs("message.module='records'")
		require.NoError(t, err)
		require.Equal(t, account+1, count)
		validator.stop()
	}
}
