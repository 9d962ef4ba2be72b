package view

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// maxOwnCalls bounds what one batch has the view answer. CometBFT's default for a whole batch is 10.
const maxOwnCalls = 100

// answerJSON returns nil for what is the node's to answer, and leaves in the request only the transaction that was screened.
func (v *View) answerJSON(ctx context.Context, request *rpctypes.RPCRequest) *rpctypes.RPCResponse {
	c := callInJSON(*request)
	response := v.answerCall(ctx, c)
	if response != nil {
		response.ID = request.ID
	} else if c.carriesTx() {
		request.Params = fmt.Appendf(nil, `{"tx":%q}`, base64.StdEncoding.EncodeToString(c.data))
	}
	return response
}

func parseError(err error) *rpctypes.RPCResponse {
	return new(rpctypes.RPCParseError(fmt.Errorf("error unmarshaling request: %w", err)))
}

// serveJSONRPC gives the node what is left of a batch, and keeps the order of the responses, by which CometBFT's client matches them.
func (v *View) serveJSONRPC(w http.ResponseWriter, r *http.Request, body []byte) {
	if len(body) == 0 { // the node lists its routes
		v.rpc.pass(w, r, nil)
		return
	}
	var (
		responses []any // nil where the node's are due
		left      []any
	)
	for _, text := range unbatch(body) {
		var request rpctypes.RPCRequest
		if err := json.Unmarshal(text, &request); err != nil {
			writeJSON(w, http.StatusInternalServerError, parseError(err))
			return
		}
		if request.ID == nil { // CometBFT runs no notification
			continue
		}
		if response := v.answerJSON(r.Context(), &request); response != nil {
			responses = append(responses, response)
		} else {
			responses, left = append(responses, nil), append(left, request)
		}
		if len(responses)-len(left) > maxOwnCalls {
			writeJSON(w, http.StatusBadRequest, rpctypes.RPCInvalidRequestError(nil, fmt.Errorf("the batch has over %d queries of validators: split it", maxOwnCalls)))
			return
		}
	}
	if len(left) == 0 {
		if len(responses) > 0 {
			writeJSON(w, http.StatusOK, batchOf(responses))
		}
		return
	}
	rest, _ := json.Marshal(batchOf(left)) // each was JSON
	rewrite(r, r.URL.RawQuery, jsonType, rest)
	if len(left) == len(responses) {
		v.rpc.pass(w, r, nil)
		return
	}
	r.Header.Del("Accept-Encoding")
	v.rpc.pass(w, r, func(answer *http.Response) error { return merge(answer, responses, len(left)) })
}

// merge leaves the node's answer alone if that refuses the batch as a whole.
func merge(answer *http.Response, responses []any, due int) error {
	text, err := io.ReadAll(answer.Body)
	if _ = answer.Body.Close(); err != nil {
		return err
	}
	if theirs := unbatch(text); answer.StatusCode == http.StatusOK && len(theirs) == due {
		for i := range responses {
			if responses[i] == nil {
				responses[i], theirs = theirs[0], theirs[1:]
			}
		}
		text, err = json.Marshal(responses)
		answer.Header.Del("Cache-Control") // that was for the node's part
	}
	answer.Header.Del("Content-Length")
	answer.Body = io.NopCloser(bytes.NewReader(text))
	return err
}

func unbatch(text []byte) (items []json.RawMessage) {
	if json.Unmarshal(text, &items) != nil {
		return []json.RawMessage{text}
	}
	return items
}

// batchOf writes a batch of one with no brackets, as CometBFT does.
func batchOf(items []any) any {
	if len(items) == 1 {
		return items[0]
	}
	return items
}
