package changeover_test

import (
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAListedKeyIsNotRotatedByAWarrantOfLongAgo(t *testing.T) {
	c := onAList(t, listedSet)
	msg := listRotation("listed1", "retired node", "fresh")
	msg.Grant = &types.HeartbeatKeyGrant{Key: consensusKey("retired node").PubKey().Bytes(), Height: 1, Time: c.now}
	msg.Grant.Signature = must(consensusKey("listed1").Sign(cmttypes.ProposalSignBytes(chainID, msg.Grant.Proposal())))
	c.now = c.now.Add(365 * 24 * time.Hour)
	c.blocks(3)
	require.ErrorIs(t, c.try(msg), types.ErrRotation, "a year-old warrant still consents")
}
