package viewcheck

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	jsonrpc "github.com/cometbft/cometbft/rpc/jsonrpc/client"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/cosmos/cosmos-sdk/types/query"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/x/authz"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/gogoproto/proto"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/operator/view"
	"example.org/changeover/x/changeover/types"
)

const validatorsMethod, poolMethod = "/cosmos.staking.v1beta1.Query/Validators", "/cosmos.staking.v1beta1.Query/Pool"

var bonded = &staking.QueryValidatorsRequest{Status: staking.BondStatusBonded}

func (c *chain) dialGRPC() *grpc.ClientConn {
	conn := must(DialGRPC(c.view))
	c.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestEveryTransportGivesTheSameAnswerOfTheHeightAsked(t *testing.T) {
	t.Parallel()
	c := newChain(t, founders...)
	before := c.height
	c.handOver(listOf(members...), types.Rules{}, members...)
	data, rpc := must(bonded.Marshal()), must(rpchttp.New(c.view, "/websocket"))
	socket, _, err := websocket.DefaultDialer.Dial(strings.Replace(c.view, "http", "ws", 1)+"/websocket", nil) //nolint:bodyclose // it need not be
	require.NoError(t, err)
	defer socket.Close()

	for asked, want := range map[int64][]string{0: members, c.height: members, before: founders} {
		var headers metadata.MD
		ctx, height := metadata.AppendToOutgoingContext(t.Context(), "x-cosmos-block-height", fmt.Sprint(asked)), map[int64]int64{0: c.height}[asked]+asked
		answer := must(staking.NewQueryClient(c.dialGRPC()).Validators(ctx, bonded, grpc.Header(&headers)))
		require.Equal(t, []string{fmt.Sprint(height)}, headers.Get("x-cosmos-block-height"))
		var monikers []string
		for _, validator := range answer.Validators {
			monikers = append(monikers, validator.GetMoniker())
		}
		require.ElementsMatch(t, want, monikers)
		require.Equal(t, monikers, names(c.page(asked).Active))
		value := must(answer.Marshal())

		result := must(rpc.ABCIQueryWithOptions(t.Context(), validatorsMethod, data, rpcclient.ABCIQueryOptions{Height: asked, Prove: true})).Response
		require.Equal(t, value, result.Value)
		require.Equal(t, height, result.Height)
		require.Nil(t, result.ProofOps)

		byPlace := fmt.Sprintf(`{"jsonrpc": "2.0", "id": "a", "method": "abci_query", "params": [%q, "%x", "%d", false]}`, validatorsMethod, data, asked)
		_, posted := post(c.view, byPlace)
		form := url.Values{"path": {`"` + validatorsMethod + `"`}, "data": {fmt.Sprintf("0x%x", data)}, "height": {fmt.Sprint(asked)}}.Encode()
		_, inURI := get(c.view + "/abci_query?" + form)
		filled := must(http.NewRequest(http.MethodPost, c.view+"/abci_query", strings.NewReader(form)))
		filled.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		_, inForm := send(filled)
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(byPlace)))
		_, onSocket, err := socket.ReadMessage()
		require.NoError(t, err)
		for _, said := range []string{posted, inURI, inForm, string(onSocket)} {
			require.Contains(t, said, base64.StdEncoding.EncodeToString(value))
		}
		require.Contains(t, posted, `"id":"a"`)

		web := must(http.NewRequest(http.MethodPost, c.view+validatorsMethod, bytes.NewReader(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...))))
		web.Header = http.Header{"Content-Type": {"application/grpc-web+proto"}, "X-Cosmos-Block-Height": {fmt.Sprint(asked)}}
		_, said := send(web)
		require.Contains(t, said, string(value))
	}

	require.NoError(t, socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": 7, "method": "status"}))
	var passed map[string]json.RawMessage
	require.NoError(t, socket.ReadJSON(&passed))
	require.Contains(t, string(passed["result"]), larkspurtest.ChainID)
}

func TestABatchKeepsItsOrderWhoeverAnswersEachCall(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	rpc, data := must(rpchttp.New(c.view, "/websocket")), must(bonded.Marshal())
	for _, methods := range [][]string{
		{validatorsMethod, poolMethod}, {poolMethod, validatorsMethod, poolMethod, validatorsMethod}, {validatorsMethod, validatorsMethod}, {poolMethod, poolMethod},
	} {
		batch := rpc.NewBatch()
		for _, method := range methods {
			must(batch.ABCIQuery(t.Context(), method, data[:map[string]int{validatorsMethod: len(data)}[method]]))
		}
		for i, result := range must(batch.Send(t.Context())) {
			alone := must(rpc.ABCIQuery(t.Context(), methods[i], data[:map[string]int{validatorsMethod: len(data)}[methods[i]]]))
			require.NotEmpty(t, alone.Response.Value)
			require.Equal(t, alone, result.(*coretypes.ResultABCIQuery))
		}
	}
	call := fmt.Sprintf(`{"jsonrpc": "2.0", "id": 1, "method": "abci_query", "params": {"path": %q}}`, validatorsMethod)
	code, said := post(c.view, "["+strings.Repeat(call+",", 200)+call+"]")
	require.Equal(t, http.StatusBadRequest, code)
	require.Contains(t, said, "split it")
	_, said = post(c.view, strings.Replace(call, "}}", `, "data": "zz"}}`, 1))
	require.Contains(t, said, "Invalid params")
}

func TestPagesAddUpToTheWholeListAndErrorsHaveTheSDKsCodes(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	client := staking.NewQueryClient(c.dialGRPC())
	for _, reverse := range []bool{false, true} {
		whole := must(client.Validators(t.Context(), &staking.QueryValidatorsRequest{Pagination: &query.PageRequest{Reverse: reverse}}))
		require.EqualValues(t, len(founders)+len(members)+1, whole.Pagination.Total)
		var byKey, byOffset []staking.Validator
		for next, more := []byte(nil), true; more; more = next != nil {
			page := must(client.Validators(t.Context(), &staking.QueryValidatorsRequest{Pagination: &query.PageRequest{Reverse: reverse, Limit: 2, Key: next}}))
			byKey, next = append(byKey, page.Validators...), page.Pagination.NextKey
			page = must(client.Validators(t.Context(), &staking.QueryValidatorsRequest{Pagination: &query.PageRequest{Reverse: reverse, Limit: 2, Offset: uint64(len(byOffset))}}))
			byOffset = append(byOffset, page.Validators...)
		}
		require.Equal(t, whole.Validators, byKey)
		require.Equal(t, whole.Validators, byOffset)
	}

	_, err := client.Validators(t.Context(), &staking.QueryValidatorsRequest{Status: "ASLEEP"})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	unknown := must(sdk.ValAddressFromBech32(Find(c.page(0).Active, "new1").Operator))
	unknown[19]++
	for _, address := range []string{unknown.String(), valoperOf("nobody")} { // the view's to refuse, and the node's
		request := &staking.QueryValidatorRequest{ValidatorAddr: address}
		_, err = client.Validator(t.Context(), request)
		require.Equal(t, codes.NotFound, status.Code(err))
		result := must(must(rpchttp.New(c.view, "/websocket")).ABCIQuery(t.Context(), "/cosmos.staking.v1beta1.Query/Validator", must(request.Marshal())))
		require.Equal(t, sdkerrors.ErrKeyNotFound.ABCICode(), result.Response.Code)
	}
}

func TestWhatRelayersAndWalletsGoByIsTheNodes(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	for _, path := range []string{
		"params", "pool", fmt.Sprint("historical_info/", c.height), "delegations/" + accountOf("old1").String(), "delegators/" + accountOf("old1").String() + "/validators",
	} {
		code, want := get(c.node.REST + "/cosmos/staking/v1beta1/" + path)
		require.Equal(t, http.StatusOK, code, want)
		_, got := get(c.view + "/cosmos/staking/v1beta1/" + path)
		require.Equal(t, want, got)
	}
	var proofs []*coretypes.ResultABCIQuery
	for _, address := range []string{c.node.RPC, c.view} {
		key := staking.GetValidatorKey(sdk.ValAddress(accountOf("old1")))
		proofs = append(proofs, must(must(rpchttp.New(address, "/websocket")).ABCIQueryWithOptions(t.Context(), "/store/staking/key", key, rpcclient.ABCIQueryOptions{Prove: true})))
	}
	require.NotNil(t, proofs[0].Response.ProofOps)
	require.Equal(t, proofs[0], proofs[1])

	var headers metadata.MD
	must(staking.NewQueryClient(c.dialGRPC()).Pool(metadata.AppendToOutgoingContext(t.Context(), "x-cosmos-block-height", "3"), &staking.QueryPoolRequest{}, grpc.Header(&headers)))
	require.Equal(t, []string{"3"}, headers.Get("x-cosmos-block-height"))

	plain := must(grpc.NewClient(strings.TrimPrefix(c.view, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer plain.Close()
	stream := must(reflection.NewServerReflectionClient(plain).ServerReflectionInfo(t.Context()))
	for range 2 {
		require.NoError(t, stream.Send(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})) //nolint:staticcheck // the SDK has no other
		require.Contains(t, must(stream.Recv()).String(), "changeover.v1.Query")
	}
}

func TestAWalletIsKeptFromActingOnWhatTheViewShows(t *testing.T) {
	t.Parallel()
	c, people, coin := newChain(t, founders...), population.New(1, 1, 0), sdk.NewInt64Coin(larkspur.Denom, 1)
	rpc, user := must(jsonrpc.New(c.view)), accountOf("user")
	transports := []func(tx []byte) string{
		func(tx []byte) string {
			return fmt.Sprint(rpc.Call(t.Context(), "broadcast_tx_sync", map[string]any{"tx": tx}, &coretypes.ResultBroadcastTx{}))
		},
		func(tx []byte) string {
			return fmt.Sprint(get(fmt.Sprintf("%s/broadcast_tx_sync?tx=0x%x", c.view, tx)))
		},
		func(tx []byte) string {
			return fmt.Sprint(txtypes.NewServiceClient(c.dialGRPC()).BroadcastTx(t.Context(), &txtypes.BroadcastTxRequest{TxBytes: tx, Mode: txtypes.BroadcastMode_BROADCAST_MODE_SYNC}))
		},
	}
	byREST := func(tx []byte) string {
		return fmt.Sprint(post(c.view+"/cosmos/tx/v1beta1/txs", fmt.Sprintf(`{"tx_bytes": %q, "mode": "BROADCAST_MODE_SYNC"}`, base64.StdEncoding.EncodeToString(tx))))
	}
	requireSent := func(msg proto.Message) {
		t.Helper()
		tx := larkspurtest.Tx(t, people, 0, 0, msg)
		for _, broadcast := range append(transports, byREST) {
			c.sent = nil
			said := broadcast(tx)
			require.Equal(t, [][]byte{tx}, c.sent, said)
		}
	}
	requireRefused := func(msg proto.Message, reason string) {
		t.Helper()
		c.sent = nil
		for _, broadcast := range append(transports, byREST) {
			require.Contains(t, broadcast(larkspurtest.Tx(t, people, 0, 0, msg)), reason)
		}
		require.Empty(t, c.sent)
	}
	undelegate := staking.NewMsgUndelegate(user.String(), valoperOf("old1"), coin)
	requireSent(undelegate)

	c.handOver(listOf(members...), types.Rules{}, members...)
	standIn := Find(c.page(0).Active, "new1").Operator
	requireSent(banktypes.NewMsgSend(user, accountOf("new1"), sdk.NewCoins(coin)))
	requireRefused(banktypes.NewMsgSend(user, sdk.AccAddress(must(sdk.ValAddressFromBech32(standIn))), sdk.NewCoins(coin)), "coins sent to it are lost")
	requireRefused(staking.NewMsgDelegate(user.String(), standIn, coin), "takes no delegations")
	requireRefused(undelegate, "the chain's usual address")
	requireRefused(new(authz.NewMsgExec(user, []sdk.Msg{undelegate})), "the chain's usual address")
	_, said := get(c.view + "/cosmos/staking/v1beta1/validators/" + valoperOf("old1"))
	require.Regexp(t, `"tokens":"1000000000".*Its stake is still bonded`, said)
}

func TestAViewWithOnlyAnRPCServesAMonitorAndSaysWhatItLacks(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	operator := Find(c.page(0).Active, "new1").Operator
	c.view = c.openView(view.Config{RPC: c.node.RPC})
	require.Equal(t, "new1", must(Tenderduty{RPC: c.view, Valoper: operator}.Poll(t.Context())).Name)
	_, said := get(c.view + "/cosmos/staking/v1beta1/pool")
	require.Contains(t, said, "--rest")
	_, err := staking.NewQueryClient(c.dialGRPC()).Pool(t.Context(), &staking.QueryPoolRequest{})
	require.ErrorContains(t, err, "--grpc")

	_, err = view.Open(t.Context(), view.Config{RPC: c.node.RPC, REST: c.node.RPC})
	require.ErrorContains(t, err, "give the same node's REST address")
}
