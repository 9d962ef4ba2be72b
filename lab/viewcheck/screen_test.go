package viewcheck

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	staking "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

const broadcastPath = "/cosmos/tx/v1beta1/txs"

func asText(tx []byte) string    { return `"` + base64.StdEncoding.EncodeToString(tx) + `"` }
func asNumbers(tx []byte) string { return strings.ReplaceAll(fmt.Sprintf("%d", tx), " ", ",") }

func broadcastCall(params string) string {
	return `{"jsonrpc": "2.0", "id": 1, "method": "broadcast_tx_sync", "params": ` + params + "}"
}

// onSocket sends one message, and returns the first that comes back.
func onSocket(address, text string) string {
	socket, _, err := websocket.DefaultDialer.Dial(strings.Replace(address, "http", "ws", 1)+"/websocket", nil) //nolint:bodyclose // it need not be
	if err != nil {
		panic(err)
	}
	defer socket.Close()
	_ = socket.WriteMessage(websocket.TextMessage, []byte(text)) // the read has any error
	_, said, err := socket.ReadMessage()
	return string(must(said, err))
}

// postWithNoPath writes a request that Go's client would not.
func postWithNoPath(address, body string) {
	conn := must(net.Dial("tcp", strings.TrimPrefix(address, "http://")))
	defer conn.Close()
	must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: view\r\nContent-Length: %d\r\n\r\n%s", address, len(body), body))
	response := must(http.ReadResponse(bufio.NewReader(conn), nil)) //nolint:bodyclose // it is
	defer response.Body.Close()
	must(io.ReadAll(response.Body))
}

func TestNoSpellingOfABroadcastGetsPastTheScreen(t *testing.T) {
	t.Parallel()
	c, people, coin, user := onAList(t), population.New(1, 1, 0), sdk.NewInt64Coin(larkspur.Denom, 1), accountOf("user")
	standIn := sdk.AccAddress(must(sdk.ValAddressFromBech32(Find(c.page(0).Active, "new1").Operator)))
	harmless := larkspurtest.Tx(t, people, 0, 0, banktypes.NewMsgSend(user, accountOf("new1"), sdk.NewCoins(coin)))
	harmful := [][]byte{
		larkspurtest.Tx(t, people, 0, 0, banktypes.NewMsgSend(user, standIn, sdk.NewCoins(coin))),
		larkspurtest.Tx(t, people, 0, 0, staking.NewMsgCancelUnbondingDelegation(user.String(), valoperOf("old1"), 1, coin)),
	}
	byREST := func(path, format string, values ...any) {
		post(c.view+path, fmt.Sprintf(`{"mode": "BROADCAST_MODE_SYNC", `+format, values...))
	}
	inURI := func(method, query, form string) {
		request := must(http.NewRequest(method, c.view+"/broadcast_tx_sync?"+url.Values{"tx": {query}}.Encode(), strings.NewReader(url.Values{"tx": {form}}.Encode())))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		send(request)
	}
	hex := func(tx []byte) string { return fmt.Sprintf("0x%x", tx) }
	// A node takes every one of these. The view need not take those that are odd.
	for name, spelling := range map[string]struct {
		odd  bool
		send func(tx []byte)
	}{
		"REST, as numbers":         {send: func(tx []byte) { byREST(broadcastPath, `"tx_bytes": %s}`, asNumbers(tx)) }},
		"REST, in camel case":      {send: func(tx []byte) { byREST(broadcastPath, `"txBytes": %s}`, asText(tx)) }},
		"REST, under both names":   {send: func(tx []byte) { byREST(broadcastPath, `"tx_bytes": "AA==", "txBytes": %s}`, asText(tx)) }},
		"REST, with text after it": {send: func(tx []byte) { byREST(broadcastPath, `"tx_bytes": %s};`, asText(tx)) }},
		"REST, with an empty verb": {send: func(tx []byte) { byREST(broadcastPath+":", `"tx_bytes": %s}`, asText(tx)) }},
		"a URI, as numbers":        {send: func(tx []byte) { inURI(http.MethodGet, asNumbers(tx), "") }},
		"a form, as numbers":       {send: func(tx []byte) { inURI(http.MethodPost, "", asNumbers(tx)) }},
		"a URI, beside a form":     {send: func(tx []byte) { inURI(http.MethodPost, hex(tx), hex(harmless)) }},
		"a URI, by OPTIONS":        {odd: true, send: func(tx []byte) { inURI(http.MethodOptions, hex(tx), "") }},
		"JSON-RPC, as numbers":     {send: func(tx []byte) { post(c.view, broadcastCall(`{"tx": `+asNumbers(tx)+"}")) }},
		"JSON-RPC, by place":       {send: func(tx []byte) { post(c.view, "["+broadcastCall("["+asText(tx)+"]")+"]") }},
		"JSON-RPC, with no path":   {send: func(tx []byte) { postWithNoPath(c.view, broadcastCall("["+asText(tx)+"]")) }},
		"a websocket":              {send: func(tx []byte) { onSocket(c.view, broadcastCall("["+asText(tx)+"]")) }},
		"a websocket, with more":   {send: func(tx []byte) { onSocket(c.view, broadcastCall("["+asText(tx)+"]")+";") }},
	} {
		t.Run(name, func(t *testing.T) {
			c.sent = nil
			for _, tx := range harmful {
				spelling.send(tx)
				require.NotContains(t, c.sent, tx)
			}
			if c.sent = nil; !spelling.odd {
				spelling.send(harmless)
				require.Equal(t, [][]byte{harmless}, c.sent)
			}
		})
	}
}

func TestABroadcastThatTheViewCannotReadIsNotSent(t *testing.T) {
	t.Parallel()
	c := onAList(t)
	for _, said := range []string{
		fmt.Sprint(post(c.view+broadcastPath, `{"tx_bytes": true}`)),
		fmt.Sprint(post(c.view, broadcastCall(`{"tx": true}`))),
		fmt.Sprint(get(c.view + "/broadcast_tx_sync?tx=true")),
		onSocket(c.view, broadcastCall(`{"tx": true}`)),
	} {
		require.Contains(t, said, "not sent")
	}
	_, said := post(c.view, "["+broadcastCall(`["AA=="]`)+", 5]")
	var response struct{ Error struct{ Code int } }
	require.NoError(t, json.Unmarshal([]byte(said), &response))
	require.Equal(t, -32700, response.Error.Code)
	require.Empty(t, c.sent)
}
