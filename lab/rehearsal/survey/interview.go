package survey

import (
	"context"
	"errors"
	"net/http"
	"syscall"
	"time"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
)

const (
	timeoutSeconds = 10
	tries          = 3
	retryPause     = 200 * time.Millisecond
	maxSetPages    = 100
)

// A witness is a node being asked.
type witness struct {
	record.Node
	rpc    *rpchttp.HTTP
	calls  jsonrpc.Client // for a large answer of which little is wanted
	writer *record.Writer
	latest int64
	silent bool // it stopped answering at all, so there is no use in asking on
}

func newWitness(writer *record.Writer, node record.Node, address string) (*witness, error) {
	rpc, err := rpchttp.NewWithTimeout("tcp://"+address, "/websocket", timeoutSeconds)
	calls := jsonrpc.Client{HTTP: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: timeoutSeconds * time.Second}, Address: address}
	return &witness{Node: node, rpc: rpc, calls: calls, writer: writer}, err
}

// interview returns no error for a node that does not answer: faults keep some down for good, and
// the audit decides whether enough were heard.
func interview(ctx context.Context, writer *record.Writer, node record.Node, address string, asked *Questions) error {
	w, err := newWitness(writer, node, address)
	if err != nil {
		return err
	}
	w.silent = persist(ctx, func() error { return w.askStatus(ctx) }) != nil
	askEach(ctx, w, asked.Kept[node.Name], w.askBlock) // first, since the oldest is soon pruned
	askEach(ctx, w, asked.Keys, w.askKey)
	askEach(ctx, w, asked.Sampled[node.Name], w.askKey)
	askEach(ctx, w, asked.Contracts, w.askCount)
	askEach(ctx, w, asked.Calls, w.askBlock)
	askEach(ctx, w, asked.Blocks, w.askBlock)
	askEach(ctx, w, asked.Headers, w.askValidators)
	askEach(ctx, w, asked.Headers, w.askCommit)
	askEach(ctx, w, asked.Txs, w.askTx)
	return nil
}

func askEach[T any](ctx context.Context, w *witness, items []T, ask func(context.Context, T) error) {
	for _, item := range items {
		if !w.silent {
			err := persist(ctx, func() error { return ask(ctx, item) })
			w.silent = err != nil && !isRefusal(err)
		}
	}
}

// persist asks again after a dropped connection or a timeout, since the audit holds silence against a node.
func persist(ctx context.Context, ask func() error) error {
	err := ask()
	for try := 1; try < tries && err != nil && !isRefusal(err) && !errors.Is(err, syscall.ECONNREFUSED) && wait.Sleep(ctx, retryPause); try++ {
		err = ask()
	}
	return err
}

func (w *witness) askStatus(ctx context.Context) error {
	status, err := w.rpc.Status(ctx)
	if err == nil {
		w.latest = status.SyncInfo.LatestBlockHeight
	}
	return err
}

// isRefusal tells a node's own "no" from a failure to reach it.
func isRefusal(err error) bool {
	_, refused := errors.AsType[*rpctypes.RPCError](err)
	return refused
}

func (w *witness) write(entry record.Entry) {
	entry.Chain, entry.Node = w.Chain, w.Name
	w.writer.Write(entry)
}

func (w *witness) unserved(route string, height int64, err error) error {
	if isRefusal(err) {
		w.write(record.Entry{Unserved: &record.Unserved{Route: route, Height: height, Error: err.Error()}})
	}
	return err
}

// askKey asks about the state before the newest block, whose root that block signs.
func (w *witness) askKey(ctx context.Context, key history.Key) error {
	if w.latest < 2 {
		return nil
	}
	result, err := w.rpc.ABCIQueryWithOptions(ctx, key.Path(), []byte(key.Key), rpcclient.ABCIQueryOptions{Height: w.latest - 1, Prove: true})
	if err != nil {
		return err
	}
	query, err := record.NewQuery(key.Path(), []byte(key.Key), result.Response)
	if err == nil {
		w.write(record.Entry{Query: query})
	}
	return err
}

func (w *witness) askBlock(ctx context.Context, height int64) error {
	block, err := w.rpc.Block(ctx, &height)
	if err == nil && block.Block == nil { // so CometBFT answers for a hole in its store
		err = &rpctypes.RPCError{Message: "the answer has no block"}
	}
	if err != nil {
		return w.unserved("block", height, err)
	}
	results, err := w.rpc.BlockResults(ctx, &height)
	if err != nil {
		return w.unserved("block_results", height, err)
	}
	kept, err := record.NewBlock(block.Block, results)
	if err == nil {
		w.write(record.Entry{Block: kept})
	}
	return err
}

func (w *witness) askCommit(ctx context.Context, height int64) error {
	commit, err := w.rpc.Commit(ctx, &height)
	if err == nil && (commit.Header == nil || commit.Height != height) {
		err = &rpctypes.RPCError{Message: "the answer is not that header"}
	}
	if err != nil {
		return w.unserved("commit", height, err)
	}
	header, err := record.NewHeader(&commit.SignedHeader)
	if err == nil {
		w.write(record.Entry{Header: header})
	}
	return err
}

func (w *witness) askValidators(ctx context.Context, height int64) error {
	var members []*cmttypes.Validator
	for page, perPage := 1, 100; page <= maxSetPages; page++ {
		result, err := w.rpc.Validators(ctx, &height, &page, &perPage)
		if err != nil {
			return w.unserved("validators", height, err)
		}
		if members = append(members, result.Validators...); len(members) >= result.Total {
			break
		}
	}
	w.write(record.Entry{Validators: record.NewValidators(height, members)})
	return nil
}

func (w *witness) askTx(ctx context.Context, hash record.Hash) error {
	asked := time.Now()
	lookup := &record.Lookup{Tx: hash, Latest: w.latest}
	var found struct {
		Height   int64                 `json:"height,string"`
		TxResult struct{ Code uint32 } `json:"tx_result"`
	}
	_, err := w.calls.Call(ctx, "tx", jsonrpc.Params{"hash": hash[:], "prove": false}, &found)
	switch {
	case err == nil:
		lookup.Height, lookup.Code = found.Height, found.TxResult.Code
	case !isRefusal(err):
		return err
	default:
		lookup.Error = err.Error()
		// Ask again how far back it reaches: it may have pruned the block since.
		status, err := w.rpc.Status(ctx)
		if err != nil {
			return err
		}
		lookup.Earliest = status.SyncInfo.EarliestBlockHeight
	}
	w.write(record.Entry{At: asked, Lookup: lookup})
	return nil
}
