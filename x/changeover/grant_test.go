package changeover_test

import (
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestADelegateSendsHeartbeatsOnlyWithItsValidatorsLeave(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	grantee := consensusKey("delegate")
	leave := func(by, chain string, height int64) *types.HeartbeatKeyGrant {
		d := &types.HeartbeatKeyGrant{Key: grantee.PubKey().Bytes(), Height: height, Time: time.Unix(1, 0).UTC()}
		var err error
		d.Signature, err = consensusKey(by).Sign(cmttypes.ProposalSignBytes(chain, d.Proposal()))
		require.NoError(t, err)
		return d
	}
	heartbeat := func(key crypto.PrivKey, d *types.HeartbeatKeyGrant) []byte {
		heartbeat := h.heartbeat("new1", h.height-1)
		heartbeat.Grant = d
		require.NoError(t, heartbeat.Sign(key, chainID))
		return h.encode(heartbeat)
	}
	thief, stolen := consensusKey("thief"), leave("new1", chainID, h.height)
	stolen.Key = thief.PubKey().Bytes()

	for name, tx := range map[string][]byte{
		"none":                heartbeat(grantee, nil),
		"another validator's": heartbeat(grantee, leave("new2", chainID, h.height)),
		"another chain's":     heartbeat(grantee, leave("new1", "other-1", h.height)),
		"expired":             heartbeat(grantee, leave("new1", chainID, h.height-types.GrantBlocks-1)),
		"postdated":           heartbeat(grantee, leave("new1", chainID, h.height+100)),
		"another delegate's":  heartbeat(thief, leave("new1", chainID, h.height)),
		"altered":             heartbeat(thief, stolen),
	} {
		require.Equal(t, types.ErrHeartbeatSignature.ABCICode(), h.offer(tx).Code, name)
		require.Equal(t, types.ErrHeartbeatSignature.ABCICode(), h.block(tx)[0].Code, name)
	}
	require.Zero(t, h.status().Gate.ReadyPower)

	tx := heartbeat(grantee, leave("new1", chainID, h.height))
	require.Zero(t, h.offer(tx).Code)
	require.Zero(t, h.block(tx)[0].Code)
	require.EqualValues(t, 40, h.status().Gate.ReadyPower)
}
