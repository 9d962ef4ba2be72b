package main

import (
	"context"
	"encoding/json"

	"github.com/ethereum/go-ethereum/common"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
)

// refilledPool is for changeover. It is the txpool namespace, whose answers wait until a restarted node's pool has what it had accepted.
type refilledPool struct {
	pool  *ethPool
	stock *ethrpc.Client
}

func (r refilledPool) Status(ctx context.Context) (json.RawMessage, error) {
	return r.ask(ctx, "txpool_status")
}

func (r refilledPool) Inspect(ctx context.Context) (json.RawMessage, error) {
	return r.ask(ctx, "txpool_inspect")
}

func (r refilledPool) Content(ctx context.Context) (json.RawMessage, error) {
	return r.ask(ctx, "txpool_content")
}

func (r refilledPool) ContentFrom(ctx context.Context, account common.Address) (json.RawMessage, error) {
	return r.ask(ctx, "txpool_contentFrom", account)
}

func (r refilledPool) ask(ctx context.Context, method string, args ...any) (answer json.RawMessage, err error) {
	if err = r.pool.awaitStart(ctx); err == nil {
		err = r.stock.CallContext(ctx, &answer, method, args...)
	}
	return answer, err
}
