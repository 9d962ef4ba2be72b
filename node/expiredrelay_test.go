package node_test

import (
	"fmt"
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	localhost "github.com/cosmos/ibc-go/v10/modules/light-clients/09-localhost"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

// ibc-go looks at a packet's deadline when a relay transaction is new, and not when it is checked again. So no proposer would
// take this one, and the node would hold it for good, with every later one of its account, and refuse rivals' as redundant.
func TestAStandardNodeDropsARelayWhosePacketHasExpired(t *testing.T) {
	behindBothMempools(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, entry := nodes[0], nodes[1]
		entry.config.Mempool.Broadcast = false
		start(nodes...)
		const port, sender, relayer = transfertypes.PortID, 1, 2
		from, signer := people.Address(sender).String(), people.Address(relayer).String()
		save := func(sequence uint64, msgs ...sdk.Msg) bool {
			tx := larkspurtest.Tx(t, people, sender, sequence, msgs...)
			validator.submit(tx)
			return entry.awaitResult(tx).TxResult.IsOK()
		}
		hops, proof, at := []string{exported.LocalhostConnectionID}, localhost.SentinelProof, clienttypes.NewHeight(1, 1)
		require.True(t, save(0,
			channeltypes.NewMsgChannelOpenInit(port, transfertypes.V1, channeltypes.UNORDERED, hops, port, from),
			channeltypes.NewMsgChannelOpenTry(port, transfertypes.V1, channeltypes.UNORDERED, hops, port, "channel-0", transfertypes.V1, proof, at, from),
			channeltypes.NewMsgChannelOpenAck(port, "channel-0", "channel-1", transfertypes.V1, proof, at, from),
			channeltypes.NewMsgChannelOpenConfirm(port, "channel-1", proof, at, from)))

		data := transfertypes.NewFungibleTokenPacketData(larkspur.Denom, "1", from, signer, "").GetBytes()
		sequence, packets := uint64(0), uint64(0)
		entry.await("take a packet before its deadline", func() bool {
			sequence++ // each attempt has longer
			deadline := clienttypes.NewHeight(1, uint64(validator.status().Height)+20*sequence)
			if !save(sequence, transfertypes.NewMsgTransfer(port, "channel-0", sdk.NewInt64Coin(larkspur.Denom, 1), from, signer, deadline, 0, "")) {
				return false
			}
			packets++
			packet := channeltypes.NewPacket(data, packets, port, "channel-0", port, "channel-1", deadline, 0)
			err := entry.hasten(larkspurtest.Tx(t, people, relayer, 0, channeltypes.NewMsgRecvPacket(packet, proof, at, signer)))
			return strings.Contains(fmt.Sprint(err), "may still take effect")
		})
		entry.leave(larkspurtest.Payment(t, people, relayer, 0, 1))
		entry.await("drop both", func() bool {
			held, err := entry.NumUnconfirmedTxs(t.Context())
			return err == nil && held.Total == 0
		})
	})
}
