package view

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// maxOwnCalls bounds what one batch has the view answer. CometBFT's default for a whole batch is 10.
const maxOwnCalls = 100

// answerJSON returns nil for what is the node's to answer.
func (v *View) answerJSON(ctx context.Context, text []byte) *rpctypes.RPCResponse {
	request, c := callInJSON(text)
	response := v.answerCall(ctx, c)
	if response != nil {
		response.ID = request.ID
	}
	return response
}

// serveJSONRPC gives the node what is left of a batch, and keeps the order of the responses, by which CometBFT's client matches them.
func (v *View) serveJSONRPC(w http.ResponseWriter, r *http.Request, body []byte) {
	var (
		responses []any // nil where the node's are due
		left      []json.RawMessage
		own       int
	)
	requests := unbatch(body)
	for _, text := range requests {
		if response := v.answerJSON(r.Context(), text); response != nil {
			responses, own = append(responses, response), own+1
		} else if left = append(left, text); wantsResponse(text) {
			responses = append(responses, nil)
		}
		if own > maxOwnCalls {
			writeRPC(w, http.StatusBadRequest, rpctypes.RPCInvalidRequestError(nil, fmt.Errorf("the batch has over %d queries of validators: split it", maxOwnCalls)))
			return
		}
	}
	switch own {
	case 0:
		v.rpc.pass(w, r, nil)
	case len(responses):
		writeRPC(w, http.StatusOK, batchOf(responses))
	default:
		rest, _ := json.Marshal(left) // each was JSON
		setBody(r, rest)
		r.Header.Del("Accept-Encoding")
		v.rpc.pass(w, r, func(answer *http.Response) error { return merge(answer, responses, len(responses)-own) })
	}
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
func batchOf(responses []any) any {
	if len(responses) == 1 {
		return responses[0]
	}
	return responses
}

func wantsResponse(text []byte) bool {
	var request rpctypes.RPCRequest
	return json.Unmarshal(text, &request) != nil || request.ID != nil
}
