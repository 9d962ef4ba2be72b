package ibcclient

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
)

// PacketEvent is what a channel's event says about a packet.
type PacketEvent struct {
	Packet channeltypes.Packet
	Ack    []byte // in a write_acknowledgement event
}

// ParsePacketEvent reads a send_packet or write_acknowledgement event.
func ParsePacketEvent(event abci.Event) (PacketEvent, error) {
	values := Attributes(event)
	sequence, badSequence := strconv.ParseUint(values[channeltypes.AttributeKeySequence], 10, 64)
	timestamp, badTimestamp := strconv.ParseUint(values[channeltypes.AttributeKeyTimeoutTimestamp], 10, 64)
	height, badHeight := clienttypes.ParseHeight(values[channeltypes.AttributeKeyTimeoutHeight])
	data, badData := hex.DecodeString(values[channeltypes.AttributeKeyDataHex])
	ack, badAck := hex.DecodeString(values[channeltypes.AttributeKeyAckHex])
	packet := channeltypes.NewPacket(data, sequence,
		values[channeltypes.AttributeKeySrcPort], values[channeltypes.AttributeKeySrcChannel],
		values[channeltypes.AttributeKeyDstPort], values[channeltypes.AttributeKeyDstChannel], height, timestamp)
	if err := errors.Join(badSequence, badTimestamp, badHeight, badData, badAck, packet.ValidateBasic()); err != nil {
		return PacketEvent{}, fmt.Errorf("%s event: %w", event.Type, err)
	}
	return PacketEvent{Packet: packet, Ack: ack}, nil
}

// Commitment is the hash that a chain keeps of a packet that it has sent, until that is cleared.
type Commitment [sha256.Size]byte

// CommitmentOf gives a hash of any length the right one, so that a liar's takes no more memory.
func CommitmentOf(hash []byte) (c Commitment) {
	copy(c[:], hash)
	return c
}

// Commitments has those of a channel's end, by sequence.
func Commitments(ctx context.Context, state gogogrpc.ClientConn, end ChannelEnd) (map[uint64]Commitment, error) {
	found := map[uint64]Commitment{}
	_, err := AllSmallItems(func(page *query.PageRequest) (sequences []uint64, _ *query.PageResponse, _ error) {
		response, err := channeltypes.NewQueryClient(state).PacketCommitments(ctx,
			&channeltypes.QueryPacketCommitmentsRequest{PortId: end.Port, ChannelId: end.ID, Pagination: page})
		for _, commitment := range response.GetCommitments() {
			found[commitment.Sequence], sequences = CommitmentOf(commitment.Data), append(sequences, commitment.Sequence)
		}
		return sequences, response.GetPagination(), err
	})
	return found, err
}

// Committed lists, in ascending order, the packets sent from a channel's end that have yet to be cleared.
func Committed(ctx context.Context, state gogogrpc.ClientConn, end ChannelEnd) ([]uint64, error) {
	commitments, err := Commitments(ctx, state, end)
	return slices.Sorted(maps.Keys(commitments)), err
}

// Unreceived lists, in ascending order, those of the packets sent to a channel's end that it has not received.
func Unreceived(ctx context.Context, state gogogrpc.ClientConn, end ChannelEnd, sent []uint64) ([]uint64, error) {
	var missing []uint64
	for some := range slices.Chunk(sent, 10*pageSize) {
		response, err := channeltypes.NewQueryClient(state).UnreceivedPackets(ctx,
			&channeltypes.QueryUnreceivedPacketsRequest{PortId: end.Port, ChannelId: end.ID, PacketCommitmentSequences: some})
		if err != nil {
			return nil, err
		}
		missing = append(missing, response.Sequences...)
	}
	slices.Sort(missing)
	return missing, nil
}
