package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

const crossCheckInterval = time.Second

// crossCheck takes nodes out of service while they serve a header that is not their commit's, or that most
// others contradict. Clients verify headers themselves, so this is not for safety: without it, staying
// with one node would mean staying with a liar.
func (g *gateway) crossCheck(ctx context.Context) {
	for wait.Sleep(ctx, crossCheckInterval) {
		nodes, height := g.pool.current()
		if len(nodes) < 2 {
			continue
		}
		hashes, forged := make([]string, len(nodes)), make([]bool, len(nodes))
		var asking sync.WaitGroup
		for i, node := range nodes {
			asking.Go(func() { hashes[i], forged[i] = g.blockHash(ctx, node, height) })
		}
		asking.Wait()
		// Forgers have no vote. Nodes come and go, so those with little power may well be most that are left.
		if agreed := majority(hashes); agreed != "" {
			for i, node := range nodes {
				if hashes[i] != "" || forged[i] {
					g.pool.convict(node, hashes[i] != agreed)
				}
			}
		}
	}
}

// blockHash returns the hash of a node's header at a height. It is "" if the node gives none, or a
// forgery: one that is not the header which the commit beside it names.
func (g *gateway) blockHash(ctx context.Context, node int, height int64) (hash string, forged bool) {
	request := fmt.Sprintf(`{"jsonrpc":"2.0","id":0,"method":"commit","params":{"height":"%d"}}`, height)
	reply, err := g.post(ctx, node, request, crossCheckInterval)
	var answer struct {
		Result struct {
			SignedHeader struct {
				Header json.RawMessage
				Commit struct {
					BlockID struct{ Hash string } `json:"block_id"`
				}
			} `json:"signed_header"`
		}
	}
	if err != nil || json.Unmarshal(reply, &answer) != nil {
		return "", false
	}
	signed := answer.Result.SignedHeader
	if hash = signed.Commit.BlockID.Hash; hash == "" {
		return "", false
	}
	var header types.Header
	if cmtjson.Unmarshal(signed.Header, &header) != nil || header.Hash().String() != hash {
		return "", true
	}
	return hash, false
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
