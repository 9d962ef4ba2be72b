package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"syscall"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// exchange is one call to one node, and what came of it. A record is a gzipped file of these, one on each line.
type exchange struct {
	Node     string          `json:"node"`
	Role     role            `json:"role"`
	Method   string          `json:"method"`
	Params   params          `json:"params,omitempty"`
	Asked    time.Time       `json:"asked"`
	Answered time.Time       `json:"answered"`
	Result   json.RawMessage `json:"result,omitempty"`
	Error    string          `json:"error,omitempty"`   // the node's own words
	Silence  string          `json:"silence,omitempty"` // why there was no answer
	Down     bool            `json:"down,omitempty"`    // nothing listened, so nothing was sent
}

type params map[string]string

// role says which of our clients made a call.
type role string

const (
	funder role = "funder"
	reader role = "reader"
	loyal  role = "loyal"  // a wallet that uses one node, as CosmJS does
	roamer role = "roamer" // a wallet that sends each payment to another node, without waiting for blocks
)

// into decodes the result, and reports whether there is one.
func (x exchange) into(result any) bool {
	return x.Result != nil && cmtjson.Unmarshal(x.Result, result) == nil
}

func (x exchange) String() string {
	return fmt.Sprintf("%s at %s", x.Node, x.Asked.UTC().Format("15:04:05.000"))
}

// recorder makes calls, and writes each one down.
type recorder struct {
	began time.Time
	http  *http.Client
	mu    sync.Mutex
	lines *json.Encoder
	err   error
}

func newRecorder(w io.Writer) *recorder {
	// On a connection that is used again, a node that died earlier looks like one that died with our call in hand.
	return &recorder{began: time.Now(), lines: json.NewEncoder(w), http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
}

// now goes by the steady clock.
func (r *recorder) now() time.Time { return r.began.Add(time.Since(r.began)) }

// line is one client's way to one node.
type line struct {
	*recorder
	node     node
	role     role
	patience time.Duration
}

func (l line) call(ctx context.Context, method string, p params) exchange {
	ctx, cancel := context.WithTimeout(ctx, l.patience)
	defer cancel()
	x := exchange{Node: l.node.Name, Role: l.role, Method: method, Params: p, Asked: l.now()}
	switch reply, err := l.post(ctx, method, p); {
	case err != nil:
		x.Silence, x.Down = err.Error(), errors.Is(err, syscall.ECONNREFUSED)
	case reply.Error != nil:
		x.Error = reply.Error.Message + ": " + reply.Error.Data
	default:
		x.Result = reply.Result
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	x.Answered = l.now()
	if l.err == nil {
		l.err = l.lines.Encode(x)
	}
	return x
}

func (l line) post(ctx context.Context, method string, p params) (reply rpctypes.RPCResponse, err error) {
	if p == nil {
		p = params{}
	}
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": p})
	if err != nil {
		return reply, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, l.node.RPC, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	response, err := l.http.Do(request)
	if err != nil {
		return reply, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&reply)
	return reply, err
}

// readRecord returns the exchanges in the order in which they ended.
func readRecord(path string) (exchanges []exchange, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for lines := json.NewDecoder(text); ; {
		var x exchange
		if err := lines.Decode(&x); errors.Is(err, io.EOF) {
			return exchanges, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		exchanges = append(exchanges, x)
	}
}
