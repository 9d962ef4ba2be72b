package ibcclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	icacontroller "github.com/cosmos/ibc-go/v10/modules/apps/27-interchain-accounts/controller/types"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
)

// ErrChannelClosed means that a channel was closed before its handshake was over.
var ErrChannelClosed = errors.New("the channel is closed")

// ChannelEnd names a channel on one chain or, with no port, a client that carries IBC v2 packets.
type ChannelEnd struct {
	Port string `json:"port"`
	ID   string `json:"id"`
}

func (e ChannelEnd) String() string { return path.Join(e.Port, e.ID) }

// Channel names both ends of a channel of a [Link].
type Channel struct{ A, B ChannelEnd }

// ChannelOf names both ends of a channel that a chain has listed. A is that chain's.
func ChannelOf(c *channeltypes.IdentifiedChannel) Channel {
	return Channel{ChannelEnd{c.PortId, c.ChannelId}, ChannelEnd{c.Counterparty.PortId, c.Counterparty.ChannelId}}
}

// OldestFirst orders the ids of channels, connections or clients of one kind by their number.
func OldestFirst(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }

// Channel reads one end of a channel.
func (c *Chain) Channel(ctx context.Context, end ChannelEnd) (*channeltypes.Channel, error) {
	return readChannel(ctx, c, end)
}

func readChannel(ctx context.Context, state gogogrpc.ClientConn, end ChannelEnd) (*channeltypes.Channel, error) {
	response, err := channeltypes.NewQueryClient(state).Channel(ctx, &channeltypes.QueryChannelRequest{PortId: end.Port, ChannelId: end.ID})
	if err != nil {
		return nil, err
	}
	if response.Channel == nil {
		return nil, fmt.Errorf("channel %s: empty answer", end)
	}
	return response.Channel, nil
}

// Channels lists the channels, in any state, of a connection.
func (c *Chain) Channels(ctx context.Context, connectionID string) ([]*channeltypes.IdentifiedChannel, error) {
	return ReadChannels(ctx, c, connectionID)
}

// ReadChannels is [Chain.Channels] for any state, such as one from [Chain.At].
func ReadChannels(ctx context.Context, state gogogrpc.ClientConn, connectionID string) ([]*channeltypes.IdentifiedChannel, error) {
	return AllPages(func(page *query.PageRequest) ([]*channeltypes.IdentifiedChannel, *query.PageResponse, error) {
		response, err := channeltypes.NewQueryClient(state).ConnectionChannels(ctx,
			&channeltypes.QueryConnectionChannelsRequest{Connection: connectionID, Pagination: page})
		return response.GetChannels(), response.GetPagination(), err
	})
}

// OpenTransfer opens a new ICS-20 channel.
func (l *Link) OpenTransfer(ctx context.Context) (Channel, error) {
	return l.OpenChannel(ctx, l.A.Sender, channeltypes.NewMsgChannelOpenInit(transfertypes.PortID, transfertypes.V1,
		channeltypes.UNORDERED, []string{l.A.ConnectionID}, transfertypes.PortID, l.A.Sender.Address()))
}

// OpenInterchainAccount opens an ordered channel over which owner, on A, controls an account on B.
// It also reopens the channel after a timeout has closed it.
func (l *Link) OpenInterchainAccount(ctx context.Context, owner Submitter) (Channel, error) {
	return l.OpenChannel(ctx, owner,
		icacontroller.NewMsgRegisterInterchainAccount(l.A.ConnectionID, owner.Address(), "", channeltypes.ORDERED))
}

// OpenChannel has sender submit a message that starts a handshake on A, and finishes the handshake.
func (l *Link) OpenChannel(ctx context.Context, sender Submitter, start sdk.Msg) (Channel, error) {
	receipt, err := sender.Submit(ctx, start)
	if err != nil {
		return Channel{}, fmt.Errorf("starting a channel to %s: %w", l.B.Chain.ID(), err)
	}
	port, noPort := receipt.Attribute(channeltypes.EventTypeChannelOpenInit, channeltypes.AttributeKeyPortID)
	id, noID := receipt.Attribute(channeltypes.EventTypeChannelOpenInit, channeltypes.AttributeKeyChannelID)
	if err := errors.Join(noPort, noID); err != nil {
		return Channel{}, err
	}
	return l.FinishChannel(ctx, ChannelEnd{port, id})
}

// FinishChannel takes a handshake that was started on A, by anyone, from wherever it is to the end.
func (l *Link) FinishChannel(ctx context.Context, onA ChannelEnd) (channel Channel, err error) {
	err = untilDone(ctx, func() (open bool, err error) {
		channel, open, err = l.StepChannel(ctx, onA)
		return open, err
	})
	return channel, err
}

// StepChannel makes the next move (Try, Ack or Confirm) of a handshake that was started on A. It
// reports open, with both ends named, when no move was left.
func (l *Link) StepChannel(ctx context.Context, onA ChannelEnd) (channel Channel, open bool, err error) {
	channel.A = onA
	a, err := l.A.Chain.Channel(ctx, onA)
	if err != nil {
		return channel, false, err
	}
	onB, b, err := l.answeringChannel(ctx, onA, a)
	if err != nil {
		return channel, false, err
	}
	channel.B = onB

	next, proven := step{Direction: l.ToB(), key: host.ChannelKey(onA.Port, onA.ID)}, a
	switch {
	case a.State == channeltypes.CLOSED || (b != nil && b.State == channeltypes.CLOSED):
		return channel, false, fmt.Errorf("%w: %s", ErrChannelClosed, onA)
	case b == nil:
		next.msg = func(p Proven, signer string) sdk.Msg {
			return channeltypes.NewMsgChannelOpenTry(a.Counterparty.PortId, "", a.Ordering, []string{l.B.ConnectionID},
				onA.Port, onA.ID, a.Version, p.Proof, p.Height, signer)
		}
	case a.State == channeltypes.INIT:
		// B's application chose its own version at Try, and it is that one which A must be told.
		next, proven = step{Direction: l.ToA(), key: host.ChannelKey(onB.Port, onB.ID)}, b
		next.msg = func(p Proven, signer string) sdk.Msg {
			return channeltypes.NewMsgChannelOpenAck(onA.Port, onA.ID, onB.ID, b.Version, p.Proof, p.Height, signer)
		}
	case a.State != channeltypes.OPEN:
		return channel, false, errors.New("the handshake was started by the other side")
	case b.State == channeltypes.TRYOPEN:
		next.msg = func(p Proven, signer string) sdk.Msg {
			return channeltypes.NewMsgChannelOpenConfirm(onB.Port, onB.ID, p.Proof, p.Height, signer)
		}
	default:
		return channel, true, nil
	}
	if next.value, err = proven.Marshal(); err != nil {
		return channel, false, err
	}
	return channel, false, next.take(ctx)
}

// answeringChannel finds B's end of the channel a, or nil if B has none yet.
func (l *Link) answeringChannel(ctx context.Context, onA ChannelEnd, a *channeltypes.Channel) (ChannelEnd, *channeltypes.Channel, error) {
	onB := ChannelEnd{a.Counterparty.PortId, a.Counterparty.ChannelId}
	if onB.ID == "" {
		candidates, err := l.B.Chain.Channels(ctx, l.B.ConnectionID)
		if err != nil {
			return onB, nil, err
		}
		first := slices.IndexFunc(candidates, func(c *channeltypes.IdentifiedChannel) bool {
			return c.State == channeltypes.TRYOPEN && c.PortId == onB.Port && ChannelOf(c).B == onA
		})
		if first < 0 {
			return onB, nil, nil
		}
		onB.ID = candidates[first].ChannelId
	}
	b, err := l.B.Chain.Channel(ctx, onB)
	return onB, b, err
}
