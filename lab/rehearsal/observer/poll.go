package observer

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/audit/record"
)

const (
	pollInterval     = time.Second
	pollTimeout      = 5 * time.Second
	maxStageBytes    = 1 << 16
	headersPerSecond = 25
)

// poll asks a node about itself every second. If that is its duty, it records the answers, and
// the node's latest header whenever that differs. In a large network each is large and there are
// many, so the nodes take turns at that.
func (c *chain) poll(ctx context.Context, n *node) {
	var lastHeader []byte
	headerEvery := 1
	if len(c.nodes) > FullyObserved {
		headerEvery += len(c.nodes) / headersPerSecond
	}
	for turn, ok := rand.IntN(headerEvery), true; ok; turn, ok = turn+1, wait.Sleep(ctx, pollInterval) {
		asking, cancel := context.WithTimeout(ctx, pollTimeout)
		if n.Status {
			if c.recordStatus(asking, n); turn%headerEvery == 0 {
				lastHeader = c.recordLatestHeader(asking, n, lastHeader)
			}
		} else if info, err := n.rpc.ABCIInfo(asking); err == nil {
			c.heard(n, info.Response.LastBlockHeight)
		}
		cancel()
	}
}

// recordStatus asks for the stage first: a claim to be ready must hold for the state that is
// reported after it, which need not be so the other way round.
func (c *chain) recordStatus(ctx context.Context, n *node) {
	status, staged := n.stage(ctx)
	info, err := n.rpc.ABCIInfo(ctx)
	if err == nil {
		status.Height, status.AppHash = info.Response.LastBlockHeight, info.Response.LastBlockAppHash
		c.heard(n, status.Height)
	} else if !staged || status.Stage == record.StageReady {
		return
	}
	if answer, err := n.rpc.Status(ctx); err == nil {
		status.Earliest = answer.SyncInfo.EarliestBlockHeight
	}
	c.write(n, record.Entry{Status: &status})
}

func (c *chain) recordLatestHeader(ctx context.Context, n *node, last []byte) []byte {
	commit, err := n.rpc.Commit(ctx, nil)
	if err != nil || commit.Header == nil {
		return last
	}
	header, err := record.NewHeader(&commit.SignedHeader)
	if err != nil || bytes.Equal(header.Signed, last) {
		return last
	}
	c.write(n, record.Entry{Header: header})
	return header.Signed
}

func (n *node) stage(ctx context.Context) (record.Status, bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.RPC+"/changeover_node", nil)
	if err != nil {
		return record.Status{}, false
	}
	response, err := n.http.Do(request)
	if err != nil {
		return record.Status{}, false
	}
	defer response.Body.Close()
	return parseStage(io.LimitReader(response.Body, maxStageBytes))
}

func parseStage(reply io.Reader) (record.Status, bool) {
	var parsed struct {
		Result struct {
			Stage   string
			Fetched int64 `json:"state_bytes_fetched,string"`
			Total   int64 `json:"state_bytes_total,string"`
			Served  int64 `json:"state_bytes_served,string"`
		}
	}
	err := json.NewDecoder(reply).Decode(&parsed)
	r := parsed.Result
	// The record keeps what a node is fit for. Whether the chain counts it is for the audit to find, and must not excuse anything.
	if r.Stage == "uncounted" {
		r.Stage = record.StageReady
	}
	return record.Status{Stage: r.Stage, StateFetched: r.Fetched, StateTotal: r.Total, StateServed: r.Served}, err == nil && r.Stage != ""
}
