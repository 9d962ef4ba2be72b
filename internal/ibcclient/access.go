package ibcclient

import (
	"context"
	"errors"
	"fmt"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	clientv2 "github.com/cosmos/ibc-go/v10/modules/core/02-client/v2/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
)

// Access is who may update a client. Its zero value means anyone.
type Access struct {
	Relayers []string // the only signers allowed, if there are any
	Barred   bool     // nobody may: the host no longer allows clients of its type
}

// Access reads what ibc-go's own rules say of updates to one of this chain's clients.
func (c *Chain) Access(ctx context.Context, clientID string) (Access, error) {
	status, err := clienttypes.NewQueryClient(c).ClientStatus(ctx, &clienttypes.QueryClientStatusRequest{ClientId: clientID})
	if err != nil {
		return Access{}, fmt.Errorf("the status of client %s: %w", clientID, err)
	}
	// The list came with IBC v2, but binds a client under a connection too. An older host has no such query.
	config, err := clientv2.NewQueryClient(c).Config(ctx, &clientv2.QueryConfigRequest{ClientId: clientID})
	if err != nil && !errors.Is(err, sdkerrors.ErrUnknownRequest) {
		return Access{}, fmt.Errorf("the allowed relayers of client %s: %w", clientID, err)
	}
	return Access{Relayers: config.GetConfig().GetAllowedRelayers(), Barred: status.Status == exported.Unauthorized.String()}, nil
}
