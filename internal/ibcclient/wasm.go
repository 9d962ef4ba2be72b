package ibcclient

import (
	"context"
	"fmt"

	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	wasmClientState = "/ibc.lightclients.wasm.v1.ClientState"
	// wasmLatestHeight is the number of that field. The module that defines the type would bring a virtual machine with it.
	wasmLatestHeight = 3
)

// WasmHeight is the newest height that a wasm client has accepted. All else about one is in a form that only its code knows.
func (c *Chain) WasmHeight(ctx context.Context, id string) (int64, error) {
	state, err := clienttypes.NewQueryClient(c).ClientState(ctx, &clienttypes.QueryClientStateRequest{ClientId: id})
	if err != nil {
		return 0, fmt.Errorf("client %s: %w", id, err)
	}
	if state.ClientState.GetTypeUrl() != wasmClientState {
		return 0, fmt.Errorf("client %s is not a wasm client", id)
	}
	for fields := state.ClientState.Value; len(fields) > 0; {
		number, kind, tag := protowire.ConsumeTag(fields)
		_, _, whole := protowire.ConsumeField(fields)
		if whole < 0 {
			break
		}
		if number == wasmLatestHeight && kind == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(fields[tag:])
			var height clienttypes.Height
			err := height.Unmarshal(value)
			return int64(height.RevisionHeight), err
		}
		fields = fields[whole:]
	}
	return 0, fmt.Errorf("client %s gives no height", id)
}
