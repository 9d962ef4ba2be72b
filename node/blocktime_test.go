package node_test

import (
	"strings"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	genutiltypes "github.com/cosmos/cosmos-sdk/x/genutil/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/nodehooks"
	"example.org/changeover/x/changeover/types"
)

const postdatedBy = 90 * time.Second

func init() {
	daemons["postdater"] = nodehooks.Hooks{WrapSigner: func(s cmttypes.PrivValidator) cmttypes.PrivValidator { return postdater{s} }}
}

// postdater makes every node's clock seem slow.
type postdater struct{ cmttypes.PrivValidator }

func (p postdater) SignVote(chainID string, vote *cmtproto.Vote) error {
	vote.Timestamp = time.Now().Add(postdatedBy).UTC()
	return p.PrivValidator.SignVote(chainID, vote)
}

func TestANodeWithASlowClockFollowsAQuorumButPrevotesForNoBlockFromItsFuture(t *testing.T) {
	onBothKinds(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, slow := nodes[0], nodes[1]
		validator.kind, validator.config.Consensus.BlockTimeTolerance = "postdater", time.Hour
		start(nodes...)
		slow.await("refuse a proposal, and yet follow the chain", func() bool {
			require.Empty(t, slow.logLines("too far in the future"))
			return slow.status().Height > 20 && slow.logLines("dated beyond block_time_tolerance") != ""
		})
	})
}

func TestANewValidatorWhoseClockIsFarFromTheChainsIsNotCounted(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"backdater", "postdater"} {
		t.Run(kind, func(t *testing.T) {
			nodes := newNetwork(t, 1, 1)
			old, next := nodes[0], nodes[1]
			old.kind, old.config.Consensus.BlockTimeTolerance = kind, time.Hour
			genesis, err := genutiltypes.AppGenesisFromFile(old.config.GenesisFile())
			require.NoError(t, err)
			genesis.GenesisTime = time.Now().Add(-2 * backdatedBy).UTC()
			require.NoError(t, genesis.SaveAs(old.config.GenesisFile()))
			beginWithAPlan(t, nodes, 1, []types.ListedValidator{next.listing(1)}, types.Rules{})
			for _, p := range nodes {
				p.config.Consensus.TimeoutCommit = 500 * time.Millisecond
			}
			start(nodes...)
			next.await("say why it sends no heartbeat", func() bool {
				require.Empty(t, next.logLines("counts this validator as ready"))
				return strings.Contains(next.status().Uncounted, "check the clock")
			})
		})
	}
}
