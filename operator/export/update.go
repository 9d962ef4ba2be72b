package export

import (
	"encoding/json"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"

	"example.org/changeover/internal/ibcclient"
)

// An Update is a client message, in three forms.
type Update struct {
	TrustedHeight int64  `json:"trusted_height"`
	Height        int64  `json:"height"`
	Header        []byte `json:"header"` // an ibc.lightclients.tendermint.v1.Header, in protobuf
	// These are as `tx ibc client update` reads them, for a 07-tendermint client and for an 08-wasm one.
	Tendermint json.RawMessage `json:"tendermint"`
	Wasm       WasmMessage     `json:"wasm"`
}

// A WasmMessage has the header in an Any, as ibc-rs's contract wants it.
type WasmMessage struct {
	Type string `json:"@type"`
	Data []byte `json:"data"`
}

func updateFor(hop ibcclient.Hop) (Update, error) {
	if err := checkEverySignature(hop.To); err != nil {
		return Update{}, err
	}
	header, err := hop.Header()
	if err != nil {
		return Update{}, err
	}
	packed, err := codectypes.NewAnyWithValue(header)
	if err != nil {
		return Update{}, err
	}
	update := Update{TrustedHeight: hop.From.Height, Height: hop.To.Height, Header: packed.Value, Wasm: WasmMessage{Type: ibcclient.WasmClientMessage}}
	if update.Wasm.Data, err = packed.Marshal(); err != nil {
		return Update{}, err
	}
	registry := codectypes.NewInterfaceRegistry()
	ibctm.RegisterInterfaces(registry)
	update.Tendermint, err = codec.NewProtoCodec(registry).MarshalInterfaceJSON(header)
	return update, err
}
