//go:build ignore

package follow

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	clientkeeper "github.com/cosmos/ibc-go/v10/modules/core/02-client/keeper"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/x/changeover/follow/types"
)

// Clients is the keeper of light clients, as the IBC keeper has it.
type Clients = clientkeeper.Keeper

func (k *Keeper) clientStatus(ctx sdk.Context, clientID string) exported.Status {
	client, found := k.clients.GetClientState(ctx, clientID)
	if !found {
		return exported.Unknown
	}
	return k.clients.GetClientStatus(ctx, client, clientID)
}

// verifyStored does what the keeper does from ibc-go v9 on.
func (k *Keeper) verifyStored(ctx sdk.Context, h header, key, value, proof []byte) error {
	id := h.provider.ClientId
	if status := k.clientStatus(ctx, id); status != exported.Active {
		return clienttypes.ErrClientNotActive.Wrapf("%s is %s", id, status)
	}
	client, _ := k.clients.GetClientState(ctx, id)
	path := commitmenttypes.NewMerklePath(types.ProviderStore, string(key))
	return client.VerifyMembership(ctx, k.clients.ClientStore(ctx, id), k.codec, h.height, 0, 0, proof, path, value)
}
