package ready

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// executing is a node that has executed height 7 alone.
type executing struct {
	node
	sent [][]byte
}

var computed = map[int64][]byte{7: bytes.Repeat([]byte{7}, 32)}

func (*executing) AppHash(height int64) []byte { return computed[height] }
func (*executing) Backlog() bool               { return true }
func (e *executing) Submit(tx []byte) error    { e.sent = append(e.sent, tx); return nil }

func TestAnswer(t *testing.T) {
	n := &executing{}
	validator := senderOf(n)
	key := validator.cfg.Key

	require.NoError(t, validator.answer(types.QueryValidatorStatusResponse{PlanId: 2}))
	require.NoError(t, validator.answer(types.QueryValidatorStatusResponse{PlanId: 2, HeartbeatHeight: 6}))
	require.Empty(t, n.sent, "none was due, and then one for a height that the node did not execute")

	due := types.QueryValidatorStatusResponse{PlanId: 2, HeartbeatHeight: 7}
	require.NoError(t, validator.answer(due))
	var tx txtypes.Tx
	var heartbeat types.MsgHeartbeat
	require.NoError(t, tx.Unmarshal(n.sent[0]))
	require.NoError(t, heartbeat.Unmarshal(tx.Body.Messages[0].Value))
	require.True(t, heartbeat.Backlog)
	require.Equal(t, computed[7], heartbeat.AppHash)
	require.EqualValues(t, 2, heartbeat.PlanId)
	require.True(t, key.PubKey().VerifySignature(heartbeat.SignBytes("larkspur-1"), heartbeat.Signature))

	var refusal error
	validator.cfg.Key = nil
	validator.cfg.Grant = func(crypto.PubKey, int64) (*types.HeartbeatKeyGrant, error) { return nil, refusal }
	require.NoError(t, validator.answer(due))
	refusal = errors.New("the signer is down")
	require.ErrorIs(t, validator.answer(due), refusal)
	require.Len(t, n.sent, 1, "without a grant there is no heartbeat")
}
