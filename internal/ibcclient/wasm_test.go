package ibcclient

import (
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"
)

// These keep the encoding as lab/interop/wasmclient has seen a real client to take it, since that test is not in CI.

func TestATendermintStateIsReadFromInsideAWasmOne(t *testing.T) {
	inner := "\x0a\x2b/ibc.lightclients.tendermint.v1.ClientState" + "\x12\x09\x0a\x07alder-1"
	var state ibctm.ClientState
	require.NoError(t, unpack(&codectypes.Any{TypeUrl: wasmClientState, Value: []byte("\x0a\x38" + inner + "\x12\x01c")}, &state))
	require.Equal(t, "alder-1", state.ChainId)

	for _, ofAnotherContract := range []string{"", "\x0a\x02{}", "\x0a\x7f", "\x0a\x04\x0a\x02/x"} {
		require.Error(t, unpack(&codectypes.Any{TypeUrl: wasmClientState, Value: []byte(ofAnotherContract)}, &state))
	}
}

func TestAWasmClientsUpdateHasTheHeaderInAnAny(t *testing.T) {
	set, _ := cmttypes.RandValidatorSet(1, 1)
	header := &cmttypes.SignedHeader{Header: &cmttypes.Header{ChainID: "alder-1", Height: 9}, Commit: &cmttypes.Commit{}}
	hop := Hop{From: Trust{Height: 5, Next: set}, To: &cmttypes.LightBlock{SignedHeader: header, ValidatorSet: set}}
	messageFor := func(client string) *codectypes.Any {
		msg, err := hop.Update(client, "signer")
		require.NoError(t, err)
		return msg.(*clienttypes.MsgUpdateClient).ClientMessage
	}
	plain, err := messageFor("07-tendermint-0").Marshal()
	require.NoError(t, err)
	wrapped := messageFor("08-wasm-1")
	require.Equal(t, "/ibc.lightclients.wasm.v1.ClientMessage", wrapped.TypeUrl)
	data, _ := bytesField(wrapped.Value, 1)
	require.Equal(t, plain, data)
}
