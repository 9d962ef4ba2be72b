package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	probeInterval = 200 * time.Millisecond
	// probeTimeout only frees the connection: silence takes a node out of service long before.
	probeTimeout = 10 * time.Second
	// laneTimeout is shorter, since other nodes are waiting for their turn.
	laneTimeout   = 4 * time.Second
	maxProbeBytes = 1 << 20

	// Stock nodes answer the second call with an error, which leaves the stage empty.
	probeRequest = `[{"jsonrpc":"2.0","id":0,"method":"status","params":{}},` +
		`{"jsonrpc":"2.0","id":1,"method":"changeover_node","params":{}}]`
)

// probe keeps the pool informed of a lane's node. It stays with a node that is fit, and otherwise tries the next.
func (g *gateway) probe(ctx context.Context, l *lane) {
	timeout := probeTimeout
	if l.mayMove() {
		timeout = laneTimeout
	}
	for ok := true; ok; ok = wait.Sleep(ctx, probeInterval) {
		asked := time.Now()
		var h health
		if reply, err := g.post(ctx, l.node, probeRequest, timeout); err == nil {
			h = parseHealth(reply, g.chainID, asked)
			h.partial = h.partial || g.pool.nodes[l.node].Partial
		}
		if g.pool.report(l.node, h); l.mayMove() && g.pool.dismiss(l.node) {
			l.move()
		} else {
			l.stay()
		}
	}
}

func parseHealth(reply []byte, chainID string, asked time.Time) health {
	var calls []struct {
		Result struct {
			NodeInfo struct{ Network string } `json:"node_info"`
			SyncInfo struct {
				Height     int64 `json:"latest_block_height,string"`
				CatchingUp bool  `json:"catching_up"`
			} `json:"sync_info"`
			ValidatorInfo struct {
				Power int64 `json:"voting_power,string"`
			} `json:"validator_info"`
			Stage    string
			AnyOrder bool `json:"any_order"`
		}
	}
	if json.Unmarshal(reply, &calls) != nil || len(calls) != 2 {
		return health{}
	}
	status, stage := calls[0].Result, calls[1].Result.Stage
	if status.NodeInfo.Network != chainID || status.SyncInfo.Height <= 0 || stage == "joining" {
		return health{}
	}
	return health{
		asked:      asked,
		height:     status.SyncInfo.Height,
		catchingUp: status.SyncInfo.CatchingUp || stage == "catching_up",
		partial:    stage == "filling_archive",
		validator:  status.ValidatorInfo.Power > 0,
		anyOrder:   calls[1].Result.AnyOrder,
	}
}

// post makes a JSON-RPC request of the gateway's own.
func (g *gateway) post(ctx context.Context, node int, body string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+g.pool.nodes[node].RPC, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := g.probes.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return readAtMost(response.Body, maxProbeBytes)
}

var errTooLarge = errors.New("message is too large")

func readAtMost(r io.Reader, limit int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, int64(limit)+1))
	if len(data) > limit {
		return nil, errTooLarge
	}
	return data, err
}
