package api

import (
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
)

const moduleStatus = "/changeover.v1.Query/Status"

// lastStatus keeps the module's status at the last height that was asked for. It reads every validator of both sets,
// and whoever watches a handoff polls it, so it would be the dearest thing that a public endpoint does.
type lastStatus struct {
	kept atomic.Pointer[abci.ResponseQuery]
}

// answer is for a request whose height has passed the gate.
func (l *lastStatus) answer(req *abci.RequestQuery, ask func() (*abci.ResponseQuery, error)) (*abci.ResponseQuery, error) {
	if req.Path != moduleStatus || len(req.Data) > 0 || req.Prove || req.Height <= 0 {
		return ask()
	}
	if kept := l.kept.Load(); kept != nil && kept.Height == req.Height {
		return new(*kept), nil
	}
	res, err := ask()
	if err == nil && res.IsOK() && res.Height == req.Height {
		l.kept.Store(new(*res))
	}
	return res, err
}
