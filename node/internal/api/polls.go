package api

import (
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	moduleStatus, channelService = "/changeover.v1.Query/Status", "/ibc.core.channel.v1.Query/"

	pollsKept, largestPoll = 128, 256 << 10
)

// polls keeps the latest answers to what many clients ask again and again: whoever watches a handoff for the module's status,
// which reads every validator of both sets, and relayers for their channels' packets. Those depend only on the state at their height.
type polls struct {
	kept *lru.Cache[poll, abci.ResponseQuery]
}

type poll struct {
	path, request string
	height        int64
}

func newPolls() polls {
	kept, _ := lru.New[poll, abci.ResponseQuery](pollsKept) // fails only for a size of 0
	return polls{kept}
}

// answer is for a request whose height has passed the gate.
func (p polls) answer(req *abci.RequestQuery, ask func() (*abci.ResponseQuery, error)) (*abci.ResponseQuery, error) {
	isPolled := req.Path == moduleStatus || strings.HasPrefix(req.Path, channelService)
	if !isPolled || len(req.Data) > smallRequest || req.Prove || req.Height <= 0 {
		return ask()
	}
	asked := poll{req.Path, string(req.Data), req.Height}
	if kept, found := p.kept.Get(asked); found {
		return &kept, nil
	}
	res, err := ask()
	if err == nil && res.IsOK() && res.Height == asked.height && len(res.Value) <= largestPoll {
		p.kept.Add(asked, *res)
	}
	return res, err
}
