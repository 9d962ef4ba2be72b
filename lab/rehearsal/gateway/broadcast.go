package gateway

import (
	"bytes"
	"net/http"
	"regexp"
	"strings"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
)

// refusalPattern leaves out the RPC's own errors, whose codes are negative.
var refusalPattern = regexp.MustCompile(`"code": ?[1-9]`)

func isGRPCBroadcast(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/BroadcastTx") }

func isBroadcast(r *http.Request, body []byte) bool {
	return isGRPCBroadcast(r) || strings.HasPrefix(r.URL.Path, "/broadcast_tx_") || bytes.Contains(body, []byte(`"broadcast_tx_`))
}

// refuses reports whether the reply to a broadcast has a code other than zero, which wallets take as final.
func (a *reply) refuses(r *http.Request) bool {
	if !isGRPCBroadcast(r) {
		return refusalPattern.Match(a.body)
	}
	const frameHeader = 5
	if len(a.body) < frameHeader {
		return false // it has only a status
	}
	var response txtypes.BroadcastTxResponse
	return response.Unmarshal(a.body[frameHeader:]) != nil || response.TxResponse != nil && response.TxResponse.Code != 0
}

// inDoubt is the answer when one node has refused a transaction that another may have kept. The second
// node's "account sequence mismatch" may only mean that the first one's copy has been saved.
func inDoubt(w http.ResponseWriter) {
	http.Error(w, "the transaction went to more than one node, and may take effect though the last refused it", http.StatusServiceUnavailable)
}
