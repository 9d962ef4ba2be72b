package ibcclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/v2clients"
)

// IBC v2 has no connections and no channels. Two clients, each of which names the other as its counterparty, carry
// packets between them. Here such a pair is a [Channel] whose ends have the clients' ids, and no ports.

// IsV2 reports whether the end is a client that carries IBC v2 packets, and not a channel's.
func (e ChannelEnd) IsV2() bool { return e.Port == "" }

// Clients names the link's two clients as the ends of an IBC v2 channel.
func (l *Link) Clients() Channel {
	return Channel{ChannelEnd{ID: l.A.ClientID}, ChannelEnd{ID: l.B.ClientID}}
}

// Counterparty is the client on another chain that one of this chain's has named for IBC v2. It is
// empty if the client has named none, or the chain has no IBC v2.
func (c *Chain) Counterparty(ctx context.Context, clientID string) (string, error) {
	response, err := clientv2.NewQueryClient(c).CounterpartyInfo(ctx, &clientv2.QueryCounterpartyInfoRequest{ClientId: clientID})
	if IsNotFound(err) || errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return "", nil
	}
	return response.GetCounterpartyInfo().GetClientId(), err
}

// PairedWith is the client on other with which one of this chain's carries IBC v2 packets, or empty. There is
// no handshake, and a client's creator may name any counterparty, so it counts only if it is named in return.
func (c *Chain) PairedWith(ctx context.Context, clientID string, other *Chain) (string, error) {
	theirs, err := c.Counterparty(ctx, clientID)
	if err != nil || theirs == "" {
		return "", err
	}
	if ours, err := other.Counterparty(ctx, theirs); err != nil || ours != clientID {
		return "", err
	}
	return theirs, nil
}

// Counterparties lists, oldest first, the chain's clients of any type that have named a counterparty. A is this chain's.
func (c *Chain) Counterparties(ctx context.Context) (pairs []Channel, _ error) {
	ids, err := callAt(ctx, c, 0, func(ctx context.Context, e *endpoint, height int64) ([]string, error) {
		path, prefix := v2clients.Query()
		response, err := e.query(ctx, path, prefix, height, false)
		if err != nil {
			return nil, err
		}
		return v2clients.Parse(response.Value)
	})
	slices.SortFunc(ids, OldestFirst)
	for _, id := range ids {
		named, err := c.Counterparty(ctx, id)
		if err != nil {
			return nil, err
		}
		if named != "" {
			pairs = append(pairs, Channel{ChannelEnd{ID: id}, ChannelEnd{ID: named}})
		}
	}
	return pairs, err
}

// Pair creates a client on each side, and has each name the other. It does only what is missing, so it may be
// called again after a failure. The link's senders must be the clients' creators.
func (l *Link) Pair(ctx context.Context, options ClientOptions) error {
	if err := l.createClients(ctx, options); err != nil {
		return err
	}
	var both errgroup.Group
	both.Go(func() error { return l.A.register(ctx, l.B.ClientID) })
	both.Go(func() error { return l.B.register(ctx, l.A.ClientID) })
	return both.Wait()
}

func (e End) register(ctx context.Context, counterparty string) error {
	if named, err := e.Chain.Counterparty(ctx, e.ClientID); err != nil || named == counterparty {
		return err
	}
	prefix := [][]byte{[]byte(exported.StoreKey), {}} // a packet's key is appended to the last part
	if _, err := e.Sender.Submit(ctx, clientv2.NewMsgRegisterCounterparty(e.ClientID, prefix, counterparty, e.Sender.Address())); err != nil {
		return fmt.Errorf("naming the counterparty of %s on %s: %w", e.ClientID, e.Chain.ID(), err)
	}
	return nil
}

// AttachPair fills in the link's identifiers from a client on A that carries IBC v2 packets.
func (l *Link) AttachPair(ctx context.Context, clientOnA string) error {
	onB, err := l.A.Chain.PairedWith(ctx, clientOnA, l.B.Chain)
	if err != nil {
		return err
	}
	if onB == "" {
		return fmt.Errorf("%s on %s is paired with no client on %s", clientOnA, l.A.Chain.ID(), l.B.Chain.ID())
	}
	l.A.ClientID, l.B.ClientID = clientOnA, onB
	return nil
}
