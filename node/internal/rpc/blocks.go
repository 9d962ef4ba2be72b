package rpc

import (
	"net/http"
	"regexp"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

func isForBlock(method string) bool {
	return method == "block" || method == "header" || method == "block_results"
}

// namesBlock is true of a call for a block, its header or its results, at a height. The answer never changes.
func namesBlock(call rpctypes.RPCRequest) bool {
	var height *int64
	return isForBlock(call.Method) && Params(call, "height", &height) && height != nil
}

var plainHeight = regexp.MustCompile(`^height=([1-9]\d*)$`)

// blockCallIn offers shortcuts a plain GET of one of those. It returns nil for any other request.
func blockCallIn(r *http.Request, method string) []rpctypes.RPCRequest {
	if r.Method != http.MethodGet || !isForBlock(method) {
		return nil
	}
	params := "{}"
	if height := plainHeight.FindStringSubmatch(r.URL.RawQuery); height != nil {
		params = `{"height":"` + height[1] + `"}`
	} else if r.URL.RawQuery != "" {
		return nil
	}
	return []rpctypes.RPCRequest{rpctypes.NewRPCRequest(rpctypes.JSONRPCIntID(-1), method, []byte(params))}
}
