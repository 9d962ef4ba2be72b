package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

const crossCheckInterval = time.Second

// crossCheck takes nodes out of service while they serve a header that most others contradict.
// Clients verify headers themselves, so this is not for safety: without it, staying with one node
// would mean staying with a liar.
func (g *gateway) crossCheck(ctx context.Context) {
	for wait.Sleep(ctx, crossCheckInterval) {
		nodes, height := g.pool.current()
		if len(nodes) < 3 {
			continue
		}
		headers := make([]string, len(nodes))
		var asking sync.WaitGroup
		for i, node := range nodes {
			asking.Go(func() { headers[i] = g.header(ctx, node, height) })
		}
		asking.Wait()
		if agreed := majority(headers); agreed != "" {
			for i, node := range nodes {
				if headers[i] != "" {
					g.pool.convict(node, headers[i] != agreed)
				}
			}
		}
	}
}

// header returns the JSON of a node's header at a height, or "" if it gives none.
func (g *gateway) header(ctx context.Context, node int, height int64) string {
	request := fmt.Sprintf(`{"jsonrpc":"2.0","id":0,"method":"commit","params":{"height":"%d"}}`, height)
	reply, err := g.post(ctx, node, request, crossCheckInterval)
	var commit struct {
		Result struct {
			SignedHeader struct{ Header json.RawMessage } `json:"signed_header"`
		}
	}
	if err != nil || json.Unmarshal(reply, &commit) != nil {
		return ""
	}
	return string(commit.Result.SignedHeader.Header)
}

// majority returns the answer that more than half of those who answered gave, or "".
func majority(answers []string) string {
	votes, voters := map[string]int{}, 0
	for _, answer := range answers {
		if answer != "" {
			votes[answer]++
			voters++
		}
	}
	for answer, count := range votes {
		if 2*count > voters {
			return answer
		}
	}
	return ""
}
