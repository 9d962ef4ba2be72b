package ibcclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	host "github.com/cosmos/ibc-go/v10/modules/core/24-host"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"golang.org/x/sync/errgroup"
)

const (
	parallelLookups = 8
	mostClients     = 200_000
)

// ClientsOf lists the clients on this chain that claim to follow chainID, oldest first. Anyone can make that claim. They are
// numbered, so it reads them one by one: ibc-go's query for them all goes through every header that any has stored.
func (c *Chain) ClientsOf(ctx context.Context, chainID string) ([]string, error) {
	count, err := c.clientCount(ctx)
	if err != nil {
		return nil, err
	}
	ids := make([]string, count)
	lookups, reading := errgroup.WithContext(ctx)
	lookups.SetLimit(parallelLookups)
	for number := 0; number < count && reading.Err() == nil; number++ {
		lookups.Go(func() error {
			for _, clientType := range []string{exported.Tendermint, wasmClientType} {
				id := clienttypes.FormatClientIdentifier(clientType, uint64(number))
				follows, err := c.followedBy(reading, id)
				if follows == chainID {
					ids[number] = id
				}
				if follows != "" || err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := cmp.Or(lookups.Wait(), ctx.Err()); err != nil {
		return nil, fmt.Errorf("not all of the %d clients on %s could be read: %w", count, c.id, err)
	}
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" }), nil
}

// clientCount includes clients of every type, since they share one numbering. Anyone can add more, so only the oldest are counted.
func (c *Chain) clientCount(ctx context.Context) (int, error) {
	return callAt(ctx, c, 0, func(ctx context.Context, e *endpoint, height int64) (int, error) {
		stored, err := e.readIBC(ctx, []byte(clienttypes.KeyNextClientSequence), height)
		if err != nil {
			return 0, err
		}
		if len(stored) != 8 {
			return 0, fmt.Errorf("the count of its clients, %.8x, is missing or malformed", stored)
		}
		return int(min(sdk.BigEndianToUint64(stored), mostClients)), nil
	})
}

// followedBy gives no chain if there is no such client, or its name is too long for any chain.
func (c *Chain) followedBy(ctx context.Context, clientID string) (chainID string, _ error) {
	return callAt(ctx, c, 0, func(ctx context.Context, e *endpoint, height int64) (string, error) {
		stored, err := e.readIBC(ctx, host.FullClientStateKey(clientID), height)
		var packed codectypes.Any
		var state ibctm.ClientState
		if err != nil || packed.Unmarshal(stored) != nil || unpack(&packed, &state) != nil || len(state.ChainId) > cmttypes.MaxChainIDLen {
			return "", err
		}
		return state.ChainId, nil
	})
}
