package ibcclient

import (
	"context"
	"errors"
	"fmt"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/query"
	connectiontypes "github.com/cosmos/ibc-go/v10/modules/core/03-connection/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	"golang.org/x/sync/errgroup"
)

var ibcPrefix = commitmenttypes.NewMerklePrefix([]byte(exported.StoreKey))

// Connection reads one end of a connection.
func (c *Chain) Connection(ctx context.Context, id string) (*connectiontypes.ConnectionEnd, error) {
	response, err := connectiontypes.NewQueryClient(c).Connection(ctx, &connectiontypes.QueryConnectionRequest{ConnectionId: id})
	if err != nil {
		return nil, err
	}
	if response.Connection == nil || len(response.Connection.Versions) == 0 {
		return nil, fmt.Errorf("%s: %s is malformed", c.id, id)
	}
	return response.Connection, nil
}

// Connections lists the connections that rest on a client.
func (c *Chain) Connections(ctx context.Context, clientID string) ([]string, error) {
	response, err := connectiontypes.NewQueryClient(c).ClientConnections(ctx, &connectiontypes.QueryClientConnectionsRequest{ClientId: clientID})
	if IsNotFound(err) {
		return nil, nil
	}
	return response.GetConnectionPaths(), err
}

// OpenConnections lists all the chain's open connections to other chains.
func (c *Chain) OpenConnections(ctx context.Context) ([]*connectiontypes.IdentifiedConnection, error) {
	all, err := AllPages(func(page *query.PageRequest) ([]*connectiontypes.IdentifiedConnection, *query.PageResponse, error) {
		response, err := connectiontypes.NewQueryClient(c).Connections(ctx, &connectiontypes.QueryConnectionsRequest{Pagination: page})
		return response.GetConnections(), response.GetPagination(), err
	})
	return slices.DeleteFunc(all, func(c *connectiontypes.IdentifiedConnection) bool {
		return c.State != connectiontypes.OPEN || c.ClientId == exported.LocalhostClientID
	}), err
}

// Connect opens a connection and fills in the link's identifiers. It creates only what they don't
// name yet, so it may be called again after a failure.
func (l *Link) Connect(ctx context.Context, options ClientOptions) error {
	if err := l.createClients(ctx, options); err != nil {
		return err
	}
	if l.A.ConnectionID == "" {
		receipt, err := l.A.Sender.Submit(ctx,
			connectiontypes.NewMsgConnectionOpenInit(l.A.ClientID, l.B.ClientID, ibcPrefix, nil, 0, l.A.Sender.Address()))
		if err != nil {
			return fmt.Errorf("starting a connection to %s: %w", l.B.Chain.ID(), err)
		}
		l.A.ConnectionID, err = receipt.Attribute(connectiontypes.EventTypeConnectionOpenInit, connectiontypes.AttributeKeyConnectionID)
		if err != nil {
			return err
		}
	}
	return untilDone(ctx, func() (bool, error) { return l.stepConnection(ctx) })
}

func (l *Link) createClients(ctx context.Context, options ClientOptions) error {
	var clients errgroup.Group
	for _, ends := range [][2]*End{{&l.A, &l.B}, {&l.B, &l.A}} {
		if end, other := ends[0], ends[1]; end.ClientID == "" {
			clients.Go(func() (err error) {
				end.ClientID, err = CreateClient(ctx, end.Sender, other.Chain, options)
				return err
			})
		}
	}
	return clients.Wait()
}

func (l *Link) stepConnection(ctx context.Context) (open bool, err error) {
	a, err := l.A.Chain.Connection(ctx, l.A.ConnectionID)
	if err != nil {
		return false, err
	}
	idOnB, b, err := l.answeringConnection(ctx, a)
	if err != nil {
		return false, err
	}
	next, proven := step{Direction: l.ToB(), key: host.ConnectionKey(l.A.ConnectionID)}, a
	switch {
	case b == nil:
		next.msg = func(p Proven, signer string) sdk.Msg {
			return connectiontypes.NewMsgConnectionOpenTry(l.B.ClientID, l.A.ConnectionID, l.A.ClientID,
				ibcPrefix, a.Versions, a.DelayPeriod, p.Proof, p.Height, signer)
		}
	case a.State == connectiontypes.INIT:
		next, proven = step{Direction: l.ToA(), key: host.ConnectionKey(idOnB)}, b
		next.msg = func(p Proven, signer string) sdk.Msg {
			return connectiontypes.NewMsgConnectionOpenAck(l.A.ConnectionID, idOnB, p.Proof, p.Height, b.Versions[0], signer)
		}
	case a.State != connectiontypes.OPEN:
		return false, errors.New("the handshake was started by the other side")
	case b.State == connectiontypes.TRYOPEN:
		next.msg = func(p Proven, signer string) sdk.Msg {
			return connectiontypes.NewMsgConnectionOpenConfirm(idOnB, p.Proof, p.Height, signer)
		}
	default:
		l.B.ConnectionID = idOnB
		return true, nil
	}
	if next.value, err = proven.Marshal(); err != nil {
		return false, err
	}
	return false, next.take(ctx)
}

// answeringConnection finds B's end of the connection a, or nil if B has none yet.
func (l *Link) answeringConnection(ctx context.Context, a *connectiontypes.ConnectionEnd) (string, *connectiontypes.ConnectionEnd, error) {
	if id := a.Counterparty.ConnectionId; id != "" {
		b, err := l.B.Chain.Connection(ctx, id)
		return id, b, err
	}
	ids, err := l.B.Chain.Connections(ctx, l.B.ClientID)
	if err != nil {
		return "", nil, err
	}
	for _, id := range ids {
		b, err := l.B.Chain.Connection(ctx, id)
		if err != nil || b.Counterparty.ConnectionId == l.A.ConnectionID {
			return id, b, err
		}
	}
	return "", nil, nil
}
