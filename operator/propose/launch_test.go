package propose

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cosmos/cosmos-sdk/codec/address"
	"github.com/cosmos/cosmos-sdk/testutil"
	govkeeper "github.com/cosmos/cosmos-sdk/x/gov/keeper"
	paramstypes "github.com/cosmos/cosmos-sdk/x/params/types"
	icskeeper "github.com/cosmos/interchain-security/v7/x/ccv/provider/keeper"
	icsprovider "github.com/cosmos/interchain-security/v7/x/ccv/provider/types"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient/ibcclienttest"
	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/operator/dashboard/gather"
)

// withConsumer is an endpoint of a test chain that answers every query with this consumer.
func withConsumer(t *testing.T, chain *ibcclienttest.Chain, consumer *icsprovider.QueryConsumerChainResponse) string {
	value, err := consumer.Marshal()
	require.NoError(t, err)
	node, err := rpchttp.New("http://"+chain.RPC, "/websocket")
	require.NoError(t, err)
	mux := http.NewServeMux()
	rpcserver.RegisterRPCFuncs(mux, map[string]*rpcserver.RPCFunc{
		"status": rpcserver.NewRPCFunc(func(call *rpctypes.Context) (*coretypes.ResultStatus, error) { return node.Status(call.Context()) }, ""),
		"header": rpcserver.NewRPCFunc(func(call *rpctypes.Context, height *int64) (*coretypes.ResultHeader, error) {
			return node.Header(call.Context(), height)
		}, "height"),
		"abci_query": rpcserver.NewRPCFunc(func(*rpctypes.Context, string, cmtbytes.HexBytes, int64, bool) (*coretypes.ResultABCIQuery, error) {
			return &coretypes.ResultABCIQuery{Response: abci.ResponseQuery{Value: value}}, nil
		}, "path,data,height,prove"),
	}, cmtlog.NewNopLogger())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

func TestALaunchUndoesNoChangeSinceItsDraft(t *testing.T) {
	if knownbug.Open(t, "U5", "the launch has undone the change") {
		return
	}
	const id, owner = "0", "owner"
	chain, drafted := ibcclienttest.Start(t, "alder-1"), icsprovider.DefaultConsumerInitializationParameters()
	provider, err := gather.Dial(t.Context(), withConsumer(t, chain, &icsprovider.QueryConsumerChainResponse{
		ChainId: chain.ID(), Phase: icsprovider.CONSUMER_PHASE_REGISTERED.String(), InitParams: &drafted,
	}))
	require.NoError(t, err)
	file, err := Launch(t.Context(), gather.Network{Chain: chain.Chain, Provider: provider}, id, time.Hour)
	require.NoError(t, err)
	launch := &icsprovider.MsgUpdateConsumer{}
	require.NoError(t, json.Unmarshal(file, launch))
	launch.Owner = owner

	// The provider's own keeper, which needs none of the others for these messages.
	key, addresses := storetypes.NewKVStoreKey(icsprovider.StoreKey), address.NewBech32Codec("cosmos")
	ctx := testutil.DefaultContext(key, storetypes.NewTransientStoreKey("transient"))
	keeper := icskeeper.NewKeeper(chain.App.AppCodec(), key, paramstypes.Subspace{},
		new(struct{ ccv.ChannelKeeper }), new(struct{ ccv.ConnectionKeeper }), new(struct{ ccv.ClientKeeper }),
		new(struct{ ccv.StakingKeeper }), new(struct{ ccv.SlashingKeeper }), new(struct{ ccv.AccountKeeper }),
		new(struct{ ccv.DistributionKeeper }), new(struct{ ccv.BankKeeper }), govkeeper.Keeper{}, "gov", addresses, addresses, "fees")
	keeper.SetConsumerChainId(ctx, id, chain.ID())
	keeper.SetConsumerOwnerAddress(ctx, id, owner)
	keeper.SetConsumerPhase(ctx, id, icsprovider.CONSUMER_PHASE_REGISTERED)
	require.NoError(t, keeper.SetConsumerPowerShapingParameters(ctx, id, icsprovider.PowerShapingParameters{}))
	changed := drafted
	changed.UnbondingPeriod += 24 * time.Hour
	require.NoError(t, keeper.SetConsumerInitializationParameters(ctx, id, changed))

	_, err = icskeeper.NewMsgServerImpl(&keeper).UpdateConsumer(ctx, launch)
	require.NoError(t, err)
	after, err := keeper.GetConsumerInitializationParameters(ctx, id)
	require.NoError(t, err)
	require.Equal(t, changed.UnbondingPeriod, after.UnbondingPeriod, "the launch has undone the change")
}
