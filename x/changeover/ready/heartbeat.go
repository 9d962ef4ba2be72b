package ready

import (
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cosmos/cosmos-sdk/types/bech32"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/x/changeover/types"
)

type querier interface {
	Query(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)
}

func ask(ctx context.Context, app querier, method string, request, answer proto.Message) error {
	data, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	response, err := app.Query(ctx, &abci.RequestQuery{Path: method, Data: data})
	if err != nil {
		return err
	}
	if response.IsErr() {
		return fmt.Errorf("query %s: %s", method, response.Log)
	}
	return proto.Unmarshal(response.Value, answer)
}

// statusOf returns what the chain wants of a validator, as of the node's last block.
func statusOf(ctx context.Context, app querier, address crypto.Address) (status Status, err error) {
	err = ask(ctx, app, "/changeover.v1.Query/ValidatorStatus", &types.QueryValidatorStatusRequest{Address: address.String()}, &status)
	return status, err
}

func (s *Sender) status(ctx context.Context) (Status, error) {
	return statusOf(ctx, s.cfg.Node, s.cfg.Address)
}

// answer sends a heartbeat if one is due.
func (s *Sender) answer(status Status) error {
	s.arriving.Store(!status.Counted && status.HeartbeatHeight != 0)
	if status.HeartbeatHeight == 0 || s.leaving.Load() { // a stop that has just begun may not have seen that it is arriving
		return nil
	}
	return s.send(&types.MsgHeartbeat{PlanId: status.PlanId, Height: status.HeartbeatHeight, Backlog: s.cfg.Node.Backlog()})
}

// sendNotice makes do with an earlier grant, since a notice need not show that a remote signer works.
func (s *Sender) sendNotice(height int64, status Status) error {
	const blocksToLand = 20
	if err := s.cfg.Node.Rival(); err != nil {
		return fmt.Errorf("%w: %w", errRival, err)
	}
	return s.send(&types.MsgHeartbeat{PlanId: status.PlanId, Height: status.NoticeHeight, Leaving: true, Grant: s.grantAt(height, blocksToLand)})
}

var errRival = errors.New("another node may be the one that signs with this key")

// send does nothing unless the node executed the height that the heartbeat names.
func (s *Sender) send(heartbeat *types.MsgHeartbeat) (err error) {
	if heartbeat.AppHash = s.cfg.Node.AppHash(heartbeat.Height); heartbeat.AppHash == nil {
		return nil
	}
	if heartbeat.Validator, err = bech32.ConvertAndEncode(s.cfg.Prefix, s.cfg.Address); err != nil {
		return err
	}
	if s.cfg.Key == nil && heartbeat.Grant == nil {
		if heartbeat.Grant, err = s.renewGrant(); heartbeat.Grant == nil {
			return err
		}
	}
	if err := heartbeat.Sign(s.key, s.cfg.ChainID); err != nil {
		return err
	}
	tx, err := types.HeartbeatTx(heartbeat)
	if err != nil {
		return err
	}
	s.cfg.Watch.Sent(tx)
	// One stays due until it is in a block, so the last may still be in the mempool.
	if err := s.cfg.Node.Submit(tx); !errors.Is(err, types.ErrEarlyHeartbeat) {
		return err
	}
	return nil
}

func (s *Sender) renewGrant() (*types.HeartbeatKeyGrant, error) {
	grant, err := s.cfg.Grant(s.key.PubKey(), s.cfg.Node.Tip().Height)
	if grant != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.grant = grant
	}
	return grant, err
}

// grantAt returns the latest grant, if it has at least so many blocks left.
func (s *Sender) grantAt(height, left int64) *types.HeartbeatKeyGrant {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.grant == nil || s.grant.Height+types.GrantBlocks < height+left {
		return nil
	}
	return s.grant
}

// keepGrantForNotice has one ready throughout a plan. A signer that is voting gives one only between heights, which a stop should not wait for.
func (s *Sender) keepGrantForNotice(height int64, status Status) {
	if s.cfg.Key == nil && status.NoticeHeight != 0 && s.grantAt(height, types.GrantBlocks/2) == nil {
		_, _ = s.renewGrant() // and again after the next block
	}
}
