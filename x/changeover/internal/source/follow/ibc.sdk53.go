package follow

import (
	sdk "github.com/cosmos/cosmos-sdk/types"
	clientkeeper "github.com/cosmos/ibc-go/v10/modules/core/02-client/keeper"
	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"

	"example.org/changeover/x/changeover/follow/types"
)

// Clients is the keeper of light clients, as the IBC keeper has it.
type Clients = *clientkeeper.Keeper

func (k *Keeper) clientStatus(ctx sdk.Context, clientID string) exported.Status {
	return k.clients.GetClientStatus(ctx, clientID)
}

func (k *Keeper) verifyStored(ctx sdk.Context, h header, key, value, proof []byte) error {
	path := commitmenttypes.NewMerklePath([]byte(types.ProviderStore), key)
	return k.clients.VerifyMembership(ctx, h.provider.ClientId, h.height, 0, 0, proof, path, value)
}
