package served

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
)

// A client is an [abci.Application] that makes one call at a time. CometBFT's own can wait for ever for an application
// that has hung up, and one that fails to connect can leave its timer spinning on a core.
type client struct {
	mu      sync.Mutex
	conn    net.Conn
	answers *bufio.Reader
}

func newClient(conn net.Conn) *client { return &client{conn: conn, answers: bufio.NewReader(conn)} }

// call ends the connection if it fails, since a later answer could be taken for another call's.
func call[R any](ctx context.Context, c *client, request *abci.Request, part func(*abci.Response) *R) (*R, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer context.AfterFunc(ctx, func() { _ = c.conn.Close() })()
	response, err := c.exchange(request)
	if err == nil && part(response) == nil {
		err = fmt.Errorf("the application answered %T with %T", request.Value, response.Value)
	}
	if err != nil {
		_ = c.conn.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return part(response), nil
}

// exchange asks for a flush too, without which a server sends nothing.
func (c *client) exchange(request *abci.Request) (*abci.Response, error) {
	var response, flushed abci.Response
	err := cmp.Or(abci.WriteMessage(request, c.conn), abci.WriteMessage(abci.ToRequestFlush(), c.conn))
	if err == nil {
		err = abci.ReadMessage(c.answers, &response)
	}
	if err != nil {
		return nil, fmt.Errorf("the application gave no answer: %w", err)
	}
	if exception := response.GetException(); exception != nil {
		return nil, errors.New(exception.Error)
	}
	return &response, abci.ReadMessage(c.answers, &flushed)
}

func (c *client) InitChain(ctx context.Context, r *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	return call(ctx, c, abci.ToRequestInitChain(r), (*abci.Response).GetInitChain)
}

func (c *client) CheckTx(ctx context.Context, r *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	return call(ctx, c, abci.ToRequestCheckTx(r), (*abci.Response).GetCheckTx)
}

func (c *client) ExtendVote(ctx context.Context, r *abci.RequestExtendVote) (*abci.ResponseExtendVote, error) {
	return call(ctx, c, abci.ToRequestExtendVote(r), (*abci.Response).GetExtendVote)
}

func (c *client) FinalizeBlock(ctx context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return call(ctx, c, abci.ToRequestFinalizeBlock(r), (*abci.Response).GetFinalizeBlock)
}

func (c *client) Query(ctx context.Context, r *abci.RequestQuery) (*abci.ResponseQuery, error) {
	return call(ctx, c, abci.ToRequestQuery(r), (*abci.Response).GetQuery)
}

func (c *client) Commit(ctx context.Context, _ *abci.RequestCommit) (*abci.ResponseCommit, error) {
	return call(ctx, c, abci.ToRequestCommit(), (*abci.Response).GetCommit)
}

func (c *client) Info(ctx context.Context, r *abci.RequestInfo) (*abci.ResponseInfo, error) {
	return call(ctx, c, abci.ToRequestInfo(r), (*abci.Response).GetInfo)
}

func (c *client) PrepareProposal(ctx context.Context, r *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return call(ctx, c, abci.ToRequestPrepareProposal(r), (*abci.Response).GetPrepareProposal)
}

func (c *client) ProcessProposal(ctx context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	return call(ctx, c, abci.ToRequestProcessProposal(r), (*abci.Response).GetProcessProposal)
}

func (c *client) VerifyVoteExtension(ctx context.Context, r *abci.RequestVerifyVoteExtension) (*abci.ResponseVerifyVoteExtension, error) {
	return call(ctx, c, abci.ToRequestVerifyVoteExtension(r), (*abci.Response).GetVerifyVoteExtension)
}

func (c *client) ListSnapshots(ctx context.Context, r *abci.RequestListSnapshots) (*abci.ResponseListSnapshots, error) {
	return call(ctx, c, abci.ToRequestListSnapshots(r), (*abci.Response).GetListSnapshots)
}

func (c *client) OfferSnapshot(ctx context.Context, r *abci.RequestOfferSnapshot) (*abci.ResponseOfferSnapshot, error) {
	return call(ctx, c, abci.ToRequestOfferSnapshot(r), (*abci.Response).GetOfferSnapshot)
}

func (c *client) LoadSnapshotChunk(ctx context.Context, r *abci.RequestLoadSnapshotChunk) (*abci.ResponseLoadSnapshotChunk, error) {
	return call(ctx, c, abci.ToRequestLoadSnapshotChunk(r), (*abci.Response).GetLoadSnapshotChunk)
}

func (c *client) ApplySnapshotChunk(ctx context.Context, r *abci.RequestApplySnapshotChunk) (*abci.ResponseApplySnapshotChunk, error) {
	return call(ctx, c, abci.ToRequestApplySnapshotChunk(r), (*abci.Response).GetApplySnapshotChunk)
}
