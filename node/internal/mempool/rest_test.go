package mempool

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"cosmossdk.io/log"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client"
	sdkapi "github.com/cosmos/cosmos-sdk/server/api"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	gateway "github.com/grpc-ecosystem/grpc-gateway/runtime"
	"github.com/stretchr/testify/require"
)

func theSDKsMarshaler() gateway.Marshaler {
	in, _ := gateway.MarshalerForRequest(sdkapi.New(client.Context{}, log.NewNopLogger(), nil).GRPCGatewayRouter, &http.Request{})
	return in
}

func FuzzARequestByRESTIsReadAsTheSDKReadsIt(f *testing.F) {
	for _, tx := range []string{`"anVuaw=="`, `"anVuaw"`, `"an\/u"`, `""`, `null`, `1234`, `true`, `"anVu","tx_bytes":"aw=="`, `"anVu","txBytes":"aw=="`, `"anVu","other":1`} {
		for _, mode := range []string{`"BROADCAST_MODE_SYNC"`, `"BROADCAST_MODE_ASYNC"`, `"BROADCAST_MODE_BLOCK"`, `"sync"`, `2`, `null`} {
			f.Add(`{"tx_bytes":` + tx + `,"mode":` + mode + `}`)
			f.Add(`{ "mode": ` + mode + `, "tx_bytes": ` + tx + ` } more`)
		}
	}
	in := theSDKsMarshaler()
	f.Fuzz(func(t *testing.T, text string) {
		var want txtypes.BroadcastTxRequest
		failure := in.NewDecoder(strings.NewReader(text)).Decode(&want)
		got, err := readREST(in, strings.NewReader(text))
		if require.Equal(t, failure == nil, err == nil); err == nil {
			require.Equal(t, fmt.Sprint(want), fmt.Sprint(got))
		}
	})
}

func TestAnAnswerByRESTIsSpeltAsTheSDKSpellsIt(t *testing.T) {
	out, patterns := theSDKsMarshaler(), new(sync.Map)
	for i, check := range []abci.ResponseCheckTx{{}, {}, {Code: 5}, {Log: "[]"}, {Data: []byte{1}}, {Codespace: "sdk"}} {
		response := &txtypes.BroadcastTxResponse{TxResponse: sdk.NewResponseFormatBroadcastTx((&Answer{Check: check}).brief(cmttypes.Tx{byte(i)}))}
		want, err := out.Marshal(response)
		require.NoError(t, err)
		got, err := byPattern{out, patterns}.Marshal(response)
		require.NoError(t, err)
		require.Equal(t, string(want), string(got))
		_, used := patterns.Load(out)
		require.True(t, used)
	}
}
