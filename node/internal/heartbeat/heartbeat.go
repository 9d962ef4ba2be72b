// Package heartbeat tells the chain that a validator's node is ready. The chain
// says when it wants to hear, and of which height; the node signs the app hash
// that it computed for that height, which it cannot know without the state.
package heartbeat

import (
	"context"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

const statusQuery = "/changeover.v1.Query/ValidatorStatus"

// Validator is a consensus key and the node that it runs on.
type Validator struct {
	ChainID string
	Address crypto.Address
	// Key signs the heartbeats. It is the consensus key, unless Grant is set.
	Key crypto.PrivKey
	// Grant returns the consensus key's leave for Key to sign, or nil if there is none yet.
	Grant func(crypto.PubKey) (*types.HeartbeatKeyGrant, error)
	// Query asks the node's own application.
	Query func(context.Context, *abci.RequestQuery) (*abci.ResponseQuery, error)
	// AppHash returns what the node computed by executing a height, or nil if it did not.
	AppHash func(height int64) []byte
	// Backlog reports whether more transactions wait than the next few blocks will take.
	Backlog func() bool
	// Submit puts a transaction in the node's mempool.
	Submit func(tx []byte) error
}

// Status returns what the chain wants of the validator, as of the node's last block.
func (v Validator) Status(ctx context.Context) (types.QueryValidatorStatusResponse, error) {
	var status types.QueryValidatorStatusResponse
	request, err := (&types.QueryValidatorStatusRequest{Address: v.Address.String()}).Marshal()
	if err != nil {
		return status, err
	}
	response, err := v.Query(ctx, &abci.RequestQuery{Path: statusQuery, Data: request})
	if err != nil {
		return status, err
	}
	if response.IsErr() {
		return status, fmt.Errorf("query %s: %s", statusQuery, response.Log)
	}
	err = status.Unmarshal(response.Value)
	return status, err
}

// Answer sends a heartbeat if one is due, and if the node executed the height that it must name.
func (v Validator) Answer(status types.QueryValidatorStatusResponse) error {
	if status.HeartbeatHeight == 0 {
		return nil
	}
	return v.send(&types.MsgHeartbeat{PlanId: status.PlanId, Height: status.HeartbeatHeight, Backlog: v.Backlog()})
}

// GiveNotice tells the chain that the validator is stopping, on the same conditions.
func (v Validator) GiveNotice(status types.QueryValidatorStatusResponse) error {
	return v.send(&types.MsgHeartbeat{PlanId: status.PlanId, Height: status.NoticeHeight, Leaving: true})
}

func (v Validator) send(heartbeat *types.MsgHeartbeat) error {
	heartbeat.Validator, heartbeat.AppHash = sdk.AccAddress(v.Address).String(), v.AppHash(heartbeat.Height)
	if heartbeat.AppHash == nil {
		return nil
	}
	if v.Grant != nil {
		var err error
		if heartbeat.Grant, err = v.Grant(v.Key.PubKey()); heartbeat.Grant == nil {
			return err
		}
	}
	if err := heartbeat.Sign(v.Key, v.ChainID); err != nil {
		return err
	}
	tx, err := types.HeartbeatTx(heartbeat)
	if err != nil {
		return err
	}
	// One stays due until it is in a block, so the last may still be in the mempool.
	if err := v.Submit(tx); !errors.Is(err, types.ErrEarlyHeartbeat) {
		return err
	}
	return nil
}
