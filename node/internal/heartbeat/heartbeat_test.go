package heartbeat

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAnswer(t *testing.T) {
	key, computed := ed25519.GenPrivKey(), map[int64][]byte{7: bytes.Repeat([]byte{7}, 32)}
	var sent [][]byte
	validator := Validator{
		ChainID: "larkspur-1",
		Address: key.PubKey().Address(),
		Key:     key,
		AppHash: func(height int64) []byte { return computed[height] },
		Backlog: func() bool { return true },
		Submit:  func(tx []byte) error { sent = append(sent, tx); return nil },
	}

	require.NoError(t, validator.Answer(types.QueryValidatorStatusResponse{PlanId: 2}))
	require.NoError(t, validator.Answer(types.QueryValidatorStatusResponse{PlanId: 2, HeartbeatHeight: 6}))
	require.Empty(t, sent, "none was due, and then one for a height that the node did not execute")

	due := types.QueryValidatorStatusResponse{PlanId: 2, HeartbeatHeight: 7}
	require.NoError(t, validator.Answer(due))
	var tx txtypes.Tx
	var heartbeat types.MsgHeartbeat
	require.NoError(t, tx.Unmarshal(sent[0]))
	require.NoError(t, heartbeat.Unmarshal(tx.Body.Messages[0].Value))
	require.True(t, heartbeat.Backlog)
	require.Equal(t, computed[7], heartbeat.AppHash)
	require.EqualValues(t, 2, heartbeat.PlanId)
	require.True(t, key.PubKey().VerifySignature(heartbeat.SignBytes("larkspur-1"), heartbeat.Signature))

	var refusal error
	validator.Grant = func(crypto.PubKey) (*types.HeartbeatKeyGrant, error) { return nil, refusal }
	require.NoError(t, validator.Answer(due))
	refusal = errors.New("the signer is down")
	require.ErrorIs(t, validator.Answer(due), refusal)
	require.Len(t, sent, 1, "without a grant there is no heartbeat")
}
