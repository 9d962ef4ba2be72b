package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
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
	SameAs   int             `json:"same_as,omitempty"` // in a file, in place of a long result: the line that first had it, from 1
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

	// The roles of awkward.go.
	steady   role = "steady"
	spender  role = "spender"
	patron   role = "patron"
	jumper   role = "jumper"
	rival    role = "rival"
	expiring role = "expiring"
	repeater role = "repeater"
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
	count int
	first map[[sha256.Size]byte]int // the line on which each long result is
	err   error
}

// longResult is the size from which a result is written only once. Under load, every node gives the same megabyte for each block.
const longResult = 4096

func newRecorder(w io.Writer) *recorder {
	// On a connection that is used again, a node that died earlier looks like one that died with our call in hand.
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	return &recorder{began: time.Now(), http: client, lines: json.NewEncoder(w), first: map[[sha256.Size]byte]int{}}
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
	return l.exchange(ctx, method, p, func(ctx context.Context) (json.RawMessage, error) {
		reply, err := l.post(ctx, method, p)
		if err == nil && reply.Error != nil {
			err = nodeError(reply.Error.Message + ": " + reply.Error.Data)
		}
		return reply.Result, err
	})
}

func (l line) exchange(ctx context.Context, method string, p params, ask func(context.Context) (json.RawMessage, error)) exchange {
	ctx, cancel := context.WithTimeout(ctx, l.patience)
	defer cancel()
	x := exchange{Node: l.node.Name, Role: l.role, Method: method, Params: p, Asked: l.now()}
	switch result, err := ask(ctx); {
	case errors.As(err, new(nodeError)):
		x.Error = err.Error()
	case err != nil:
		x.Silence, x.Down = err.Error(), errors.Is(err, syscall.ECONNREFUSED)
	default:
		x.Result = result
	}
	x.Answered = l.write(x)
	return x
}

// write adds an exchange to the record, and returns when it did.
func (r *recorder) write(x exchange) time.Time {
	digest := sha256.Sum256(x.Result)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count++
	if x.Answered, x.SameAs = r.now(), r.first[digest]; x.SameAs > 0 {
		x.Result = nil
	} else if len(x.Result) >= longResult {
		r.first[digest] = r.count
	}
	if r.err == nil {
		r.err = r.lines.Encode(x)
	}
	return x.Answered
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
		switch err := lines.Decode(&x); {
		case errors.Is(err, io.EOF):
			return exchanges, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case x.SameAs > len(exchanges):
			return nil, fmt.Errorf("%s: line %d refers to a later one", path, len(exchanges)+1)
		case x.SameAs > 0:
			x.Result = exchanges[x.SameAs-1].Result
		}
		exchanges = append(exchanges, x)
	}
}
