package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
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

// openPhrases are in the errors that leave a transaction's fate open. Any other says that the node has not kept it.
var openPhrases = []string{"may still take effect", "may have been saved", "already exists in cache", "timed out waiting", "txSub was canceled"}

// denials says of each call in a reply whether its answer is an error that the node has not kept the transaction.
func (a *reply) denials() (denied []bool) {
	type call struct{ Error struct{ Data string } }
	calls := make([]call, 1)
	if json.Unmarshal(a.body, &calls[0]) != nil && json.Unmarshal(a.body, &calls) != nil {
		calls[0].Error.Data = a.grpcMessage()
	}
	for _, c := range calls {
		isOpen := func(phrase string) bool { return strings.Contains(c.Error.Data, phrase) }
		denied = append(denied, c.Error.Data != "" && !slices.ContainsFunc(openPhrases, isOpen))
	}
	return denied
}

// deniesWhatOthersMayHave reports whether a reply says "not kept", though another attempt has failed or did not say the same.
func (a *reply) deniesWhatOthersMayHave(all []*reply) bool {
	return slices.Contains(a.denials(), true) && slices.ContainsFunc(all, func(other *reply) bool {
		return other == nil || other != a && slices.Contains(other.denials(), false)
	})
}

// inDoubt is the answer when one node has refused a transaction that another may have kept. The second
// node's "account sequence mismatch" may only mean that the first one's copy has been saved.
func inDoubt(w http.ResponseWriter) {
	http.Error(w, "the transaction went to more than one node, and may take effect though one refused it", http.StatusServiceUnavailable)
}
