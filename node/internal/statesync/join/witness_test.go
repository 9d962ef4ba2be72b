package join

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// forkedAtHandoff returns a chain of twelve blocks that is handed over after the fifth, and one of twenty that the validators who left went on with.
func forkedAtHandoff(t *testing.T) (chain, forged signedChain) {
	old, oldKeys := cmttypes.RandValidatorSet(1, 10)
	successors, newKeys := cmttypes.RandValidatorSet(1, 10)
	common := signedChain(nil).extend(t, 5, []byte("true"), old, oldKeys, successors)
	return common.extend(t, 7, []byte("true"), successors, newKeys, successors), common.extend(t, 15, []byte("false"), old, oldKeys, old)
}

// without is a server that lacks the blocks from one height to another.
func (c signedChain) without(from, to int64) func(int64) (*cmttypes.LightBlock, error) {
	return func(height int64) (*cmttypes.LightBlock, error) {
		if from <= height && height <= to {
			return nil, fmt.Errorf("height %d is not available, lowest height is %d", height, to+1)
		}
		return c.at(height)
	}
}

// slowly is a server that takes so long over each request.
func (c signedChain) slowly(each time.Duration) func(int64) (*cmttypes.LightBlock, error) {
	return func(height int64) (*cmttypes.LightBlock, error) {
		time.Sleep(each)
		return c.at(height)
	}
}

// The trusted block is from before a handoff, so the validators who left can sign what follows from it.
func TestOneHonestServerOfTwoShowsUpAForkByValidatorsWhoHaveLeft(t *testing.T) {
	t.Parallel()
	chain, forged := forkedAtHandoff(t)
	honest, liar := serveBlocks(t, chain.at), serveBlocks(t, forged.at)
	result, err := chain.lightClient(3, honest, honest).vouch(t.Context(), 9)
	require.NoError(t, err, "across the handoff")
	require.Equal(t, "true", string(result.State.AppHash))
	_, err = chain.lightClient(3, liar, honest).vouch(t.Context(), 9)
	require.ErrorIs(t, err, errFork)
	_, err = chain.lightClient(3, liar, honest).vouch(t.Context(), 18)
	require.ErrorIs(t, err, errFork, "at a height that the chain has not reached")

	twoFaced := serveBlocks(t, func(height int64) (*cmttypes.LightBlock, error) {
		if height == 0 || height > int64(len(chain)) {
			return forged.at(height)
		}
		return chain.at(height)
	})
	_, err = chain.lightClient(3, twoFaced, honest).vouch(t.Context(), 18)
	require.ErrorContains(t, err, "does not follow", "from a liar that gives the true blocks as far as there are any")
}

// A liar is always the first to answer: it needs no search for the handoff, and an honest server does.
func TestAnHonestServerThatIsSlowStillShowsUpAFork(t *testing.T) {
	t.Parallel()
	chain, forged := forkedAtHandoff(t)
	client := chain.lightClient(3, serveBlocks(t, forged.at), serveBlocks(t, forged.at), serveBlocks(t, chain.slowly(firstGrace/6)))
	_, _ = client.tip(t.Context())
	_, err := client.vouch(t.Context(), 9)
	require.ErrorIs(t, err, errFork)
}

func TestAnHonestServerThatCanProveNothingStillShowsUpAFork(t *testing.T) {
	t.Parallel()
	chain, forged := forkedAtHandoff(t)
	for name, c := range map[string]struct {
		honest       func(int64) (*cmttypes.LightBlock, error)
		trusted      signedChain
		root, sought int64
	}{
		"it has pruned the trusted block":          {chain.without(1, 6), chain, 3, 8},
		"it has pruned the block that is sought":   {chain.without(1, 11), chain, 3, 8},
		"it has the handoff, and not that block":   {chain.without(8, 10), chain, 3, 8},
		"it has pruned, and the lie is far ahead":  {chain.without(1, 6), chain, 3, 18},
		"the trusted block is not the chain's own": {chain.at, forged, 11, 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			honest := serveBlocks(t, c.honest)
			result, err := c.trusted.lightClient(c.root, serveBlocks(t, forged.at), honest).vouch(t.Context(), c.sought)
			require.Error(t, err, "the app hash is %q", result.State.AppHash)
		})
	}
}

func TestAServerThatHasPrunedOrStoppedIsInNobodysWay(t *testing.T) {
	t.Parallel()
	chain, _ := forkedAtHandoff(t)
	for name, other := range map[string]func(int64) (*cmttypes.LightBlock, error){
		"it has pruned the trusted block":     chain.without(1, 6),
		"it has pruned all but its latest":    chain.without(1, 11),
		"it stopped at the handoff":           chain[:5].at,
		"it stopped before the trusted block": chain[:2].at,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := chain.lightClient(3, serveBlocks(t, other), serveBlocks(t, chain.at)).vouch(t.Context(), 8)
			require.NoError(t, err)
		})
	}
}

// Anybody can serve a chain of their own making.
func TestTwoServersThatProveAnAnswerOutweighAThirdThatProvesNothing(t *testing.T) {
	chain := newSignedChain(t, []byte("true"))
	liar, honest := serveBlocks(t, newSignedChain(t, []byte("false")).at), serveBlocks(t, chain.at)
	_, err := chain.lightClient(3, liar, honest, serveBlocks(t, chain.at)).vouch(t.Context(), 8)
	require.NoError(t, err)
	_, err = chain.lightClient(3, honest, liar, honest).vouch(t.Context(), 8)
	require.ErrorContains(t, err, "name another", "a server that is named twice counts once")
}

// The true tip does not follow from the false one, which must not make it the true tip that is dropped.
func TestAForkThatEndsBelowTheTipIsNotTakenForTheTip(t *testing.T) {
	chain, forged := forkedAtHandoff(t)
	client := chain.lightClient(3, serveBlocks(t, forged[:9].at), serveBlocks(t, chain.at))
	require.NoError(t, client.dial())
	client.dialled[1].grace = lightTimeout // however busy the machine is
	_, err := client.tip(t.Context())
	require.ErrorIs(t, err, errFork)
}

// Or a server that answers at once with an old tip would keep a slower one from ever getting across.
func TestASearchForAHandoffThatIsCutShortKeepsWhatItHasProven(t *testing.T) {
	chain, _ := forkedAtHandoff(t)
	client := chain.lightClient(1, serveBlocks(t, chain.without(5, 5)))
	_, err := client.tip(t.Context())
	require.Error(t, err)
	require.True(t, slices.ContainsFunc(client.dialled[0].verified, func(block *cmttypes.LightBlock) bool { return block.Height == 4 }))
}
