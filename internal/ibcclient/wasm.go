package ibcclient

import (
	"context"
	"fmt"
	"strings"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// An 08-wasm client keeps its states, and takes its messages, as bytes that only its contract reads. ibc-rs's contract
// for Tendermint has the usual types there, each in an Any. The module that defines the wrappers would bring a virtual
// machine with it, so they are read and written here by their fields' numbers.
const (
	wasmClientType = "08-wasm"

	wasmClientState    = "/ibc.lightclients.wasm.v1.ClientState"
	wasmConsensusState = "/ibc.lightclients.wasm.v1.ConsensusState"
	// WasmClientMessage is the type of what an 08-wasm client takes. Its one field is data.
	WasmClientMessage = "/ibc.lightclients.wasm.v1.ClientMessage"

	wasmData         = 1 // in all three
	wasmLatestHeight = 3
)

// WasmHeight is the newest height that a wasm client has accepted, whatever its contract.
func (c *Chain) WasmHeight(ctx context.Context, id string) (int64, error) {
	state, err := clienttypes.NewQueryClient(c).ClientState(ctx, &clienttypes.QueryClientStateRequest{ClientId: id})
	if err != nil {
		return 0, fmt.Errorf("client %s: %w", id, err)
	}
	if state.ClientState.GetTypeUrl() != wasmClientState {
		return 0, fmt.Errorf("client %s is not a wasm client", id)
	}
	value, found := bytesField(state.ClientState.Value, wasmLatestHeight)
	if !found {
		return 0, fmt.Errorf("client %s gives no height", id)
	}
	var height clienttypes.Height
	err = height.Unmarshal(value)
	return int64(height.RevisionHeight), err
}

// IsWasm goes by a client's id, which begins with its type.
func IsWasm(clientID string) bool { return strings.HasPrefix(clientID, wasmClientType+"-") }

// unwrapWasm is the Any inside a wasm client's state. Anything else is returned as it is.
func unwrapWasm(packed *codectypes.Any) *codectypes.Any {
	if url := packed.GetTypeUrl(); url != wasmClientState && url != wasmConsensusState {
		return packed
	}
	inner := new(codectypes.Any)
	if data, found := bytesField(packed.Value, wasmData); !found || inner.Unmarshal(data) != nil {
		return packed
	}
	return inner
}

func wrapForWasm(message *codectypes.Any) (*codectypes.Any, error) {
	data, err := message.Marshal()
	value := protowire.AppendBytes(protowire.AppendTag(nil, wasmData, protowire.BytesType), data)
	return &codectypes.Any{TypeUrl: WasmClientMessage, Value: value}, err
}

func bytesField(fields []byte, wanted protowire.Number) (_ []byte, found bool) {
	for len(fields) > 0 {
		number, kind, tag := protowire.ConsumeTag(fields)
		_, _, whole := protowire.ConsumeField(fields)
		if whole < 0 {
			break
		}
		if number == wanted && kind == protowire.BytesType {
			value, _ := protowire.ConsumeBytes(fields[tag:])
			return value, true
		}
		fields = fields[whole:]
	}
	return nil, false
}
