package node

import (
	"strings"
	"testing"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

// cramped is a standard node's mempool on a chain of small blocks.
type cramped struct {
	*crowded
	height int64
	saved  sm.State
}

func newCramped(t *testing.T) *cramped {
	c := &cramped{crowded: newCrowded(1)}
	c.admitted = newAdmissions(abci.BaseApplication{})
	c.host.LastBlock = func() tip.Block { return tip.Block{Height: c.height} }
	c.admitted.open(c.host.LastBlock)
	c.admitted.room.state = func() (sm.State, error) { return c.saved, nil }
	c.Mempool = mempool.NewCListMempool(cmtconfig.TestMempoolConfig(), proxy.NewAppConnMempool(abcicli.NewLocalClient(nil, c.admitted), proxy.NopMetrics()), 0)
	c.saved.NextValidators, _ = cmttypes.RandValidatorSet(3, 1)
	c.commit(t, 200_000, 3)
	return c
}

// commit makes an empty block that sets the size of blocks from the next on, and of the set from the one after. It goes in CometBFT's order.
func (c *cramped) commit(t *testing.T, maxBytes int64, validators int) {
	c.height++
	state := sm.State{LastBlockHeight: c.height, Validators: c.saved.NextValidators}
	state.NextValidators, _ = cmttypes.RandValidatorSet(validators, 1)
	state.ConsensusParams.Block.MaxBytes = maxBytes
	require.NoError(t, c.Update(c.height, nil, nil, sm.TxPreCheck(state), nil))
	c.saved = state
}

// filling returns a transaction that takes all of a block of 200,000 bytes, and so many more.
func filling(validators, more int) string {
	const framing = 4
	return strings.Repeat(".", int(cmttypes.MaxDataBytesNoEvidence(200_000, validators))-framing+more)
}

func TestWhatNoBlockHasRoomForAnyMoreLeavesAStandardMempool(t *testing.T) {
	for name, change := range map[string]struct {
		maxBytes   int64
		validators int
	}{"the set grows": {200_000, 20}, "blocks shrink": {200_000 - int64(len(filling(3, 0))-len(filling(20, 0))), 3}} {
		t.Run(name, func(t *testing.T) {
			c, txs := newCramped(t), []string{filling(20, 1), filling(20, 0), "payment"}
			require.Equal(t, len(txs), len(c.request(txs...)))
			c.commit(t, change.maxBytes, change.validators)
			require.Equal(t, 3, c.Size(), "the old set has one more block")
			c.commit(t, change.maxBytes, change.validators)
			require.Equal(t, 2, c.Size())
			require.False(t, c.admitted.has(cmttypes.Tx(txs[0]).Key()))
			c.commit(t, -1, change.validators)
			c.commit(t, -1, change.validators)
			require.Len(t, c.request(txs[0]), 1, "it may come again once there is room")
		})
	}
}

func TestNoYesIsGivenToWhatOnlyTheOldSetsLastBlockHasRoomFor(t *testing.T) {
	c, early, late := newCramped(t), cmttypes.Tx(filling(20, 2)), cmttypes.Tx(filling(20, 1))
	require.Len(t, c.request(string(early)), 1)
	c.commit(t, 200_000, 20)
	require.ErrorContains(t, c.CheckTx(late, nil, mempool.TxInfo{}), "tx size is too big")
	require.ErrorIs(t, c.CheckTx(early, nil, mempool.TxInfo{}), mempool.ErrTxInCache)
	require.Len(t, c.request(filling(20, 0)), 1)
	require.NoError(t, c.Mempool.CheckTx(late, nil, mempool.TxInfo{}), "a peer may have said yes to it in time")
}
