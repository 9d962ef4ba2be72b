// Package wasmclient takes a real 08-wasm client across a handoff: ibc-go's module, running ibc-rs's Tendermint contract.
// It is a module of its own because 08-wasm brings another wasmvm than the lab's.
package wasmclient

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/light"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"
	wasm "github.com/cosmos/ibc-go/modules/light-clients/08-wasm/v10"
	wasmkeeper "github.com/cosmos/ibc-go/modules/light-clients/08-wasm/v10/keeper"
	wasmtypes "github.com/cosmos/ibc-go/modules/light-clients/08-wasm/v10/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	"github.com/cosmos/ibc-go/v10/modules/core/exported"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/operator/courier"
	"example.org/changeover/operator/export"
)

const contract = "../../../.tools/tendermint-client.wasm"

// startPair connects two chains. B's client of A is the contract.
func startPair(t *testing.T) *ibcclienttest.Pair {
	code, err := os.ReadFile(contract)
	require.NoError(t, err, "run `make wasm-client-test`")
	p := ibcclienttest.StartPair(t, ibcclient.ClientOptions{})
	app, sender := p.B.App, p.Link.B.Sender

	var stored *wasmtypes.MsgStoreCodeResponse
	p.B.AtEndBlock(func(ctx sdk.Context) {
		clients := app.IBCKeeper.ClientKeeper
		keeper := wasmkeeper.NewKeeperWithConfig(app.AppCodec(), runtime.NewKVStoreService(p.B.ModuleStore), clients,
			sender.Address(), wasmtypes.DefaultWasmConfig(t.TempDir()), app.GRPCQueryRouter())
		wasmtypes.RegisterInterfaces(app.InterfaceRegistry())
		clients.AddRoute(wasmtypes.ModuleName, new(wasm.NewLightClientModule(keeper, clients.GetStoreProvider())))
		stored, err = keeper.StoreCode(ctx, wasmtypes.NewMsgStoreCode(sender.Address(), code))
	})
	require.NoError(t, err)
	p.B.WaitBlocks(2)

	inAny := func(msg proto.Message) []byte {
		packed, err := codectypes.NewAnyWithValue(msg)
		require.NoError(t, err)
		data, err := packed.Marshal()
		require.NoError(t, err)
		return data
	}
	model, err := p.B.Client(t.Context(), p.Link.B.ClientID)
	require.NoError(t, err)
	create, err := clienttypes.NewMsgCreateClient(wasmtypes.NewClientState(inAny(model.State), stored.Checksum, model.State.LatestHeight),
		wasmtypes.NewConsensusState(inAny(model.Consensus)), sender.Address())
	require.NoError(t, err)
	receipt, err := sender.Submit(t.Context(), create)
	require.NoError(t, err)

	p.Link.A.ClientID, p.Link.A.ConnectionID, p.Link.B.ConnectionID = "", "", ""
	p.Link.B.ClientID, err = receipt.Attribute(clienttypes.EventTypeCreateClient, clienttypes.AttributeKeyClientID)
	require.NoError(t, err)
	require.Equal(t, "08-wasm-1", p.Link.B.ClientID)
	require.NoError(t, p.Link.Connect(t.Context(), ibcclient.ClientOptions{}))
	return p
}

func TestTheExportTakesAWasmClientAcross(t *testing.T) {
	p := startPair(t)
	trusted, err := p.B.WasmHeight(t.Context(), p.Link.B.ClientID)
	require.NoError(t, err)
	height := p.A.SwapValidators()
	p.Link.Style = ibcclient.Skip
	require.ErrorIs(t, p.Link.ToB().UpdateClient(t.Context()), ibcclient.ErrNoPath)

	handoff, err := export.Fetch(t.Context(), p.A, height)
	require.NoError(t, err)
	tip, err := p.A.Tip(t.Context())
	require.NoError(t, err)
	require.NoError(t, handoff.Complete(t.Context(), p.A, tip, trusted, light.DefaultTrustLevel))
	text, err := handoff.JSON()
	require.NoError(t, err)
	var file struct {
		Updates []struct{ Wasm json.RawMessage }
	}
	require.NoError(t, json.Unmarshal(text, &file))

	for _, update := range file.Updates {
		var message exported.ClientMessage // as `tx ibc client update` reads it
		require.NoError(t, p.B.App.AppCodec().UnmarshalInterfaceJSON(update.Wasm, &message))
		msg, err := clienttypes.NewMsgUpdateClient(p.Link.B.ClientID, message, p.Link.B.Sender.Address())
		require.NoError(t, err)
		_, err = p.Link.B.Sender.Submit(t.Context(), msg)
		require.NoError(t, err)
	}
	reached, err := p.B.WasmHeight(t.Context(), p.Link.B.ClientID)
	require.NoError(t, err)
	require.Equal(t, height+1, reached)
	require.NoError(t, p.Link.ToB().UpdateClient(t.Context()))
}

func TestACourierTakesAWasmClientAcrossAndRescuesItsPackets(t *testing.T) {
	p := startPair(t)
	channel, err := p.Link.OpenTransfer(t.Context())
	require.NoError(t, err)
	found, err := p.B.ClientsOf(t.Context(), p.A.ID())
	require.NoError(t, err)
	require.Contains(t, found, p.Link.B.ClientID)

	key := filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(key, []byte(hex.EncodeToString(ibcclienttest.Key(0).Key)), 0o600))
	serve := func(chain *ibcclienttest.Chain, client string) courier.ChainConfig {
		return courier.ChainConfig{ID: chain.ID(), RPC: []string{chain.RPC}, GasPrice: "0.001" + ibcclienttest.Denom, KeyFile: key, Clients: []string{client}}
	}
	c, err := courier.New(courier.Config{Chain: serve(p.A, p.Link.A.ClientID), Links: []courier.ChainConfig{serve(p.B, p.Link.B.ClientID)}},
		courier.Options{Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { c.Run(ctx) })

	height := p.A.SwapValidators()
	require.Eventually(t, func() bool {
		reached, _ := p.B.WasmHeight(ctx, p.Link.B.ClientID)
		return reached >= height
	}, ibcclienttest.Patience, ibcclienttest.BlockTime)

	payer, payee := p.A.NewAccount(), p.B.NewAccount().Address()
	_, err = payer.Submit(ctx, ibcclienttest.Transfer(channel.A, payer.Address(), payee, time.Hour))
	require.NoError(t, err)
	p.A.WaitCleared(channel.A)
	require.EqualValues(t, 1, p.B.Balance(payee, ibcclienttest.Voucher(channel.B)))
}
