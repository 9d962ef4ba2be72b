package signer

import (
	"testing"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestOnlyAValidatorThatCanHaveHelpedToDecideNothingSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*hearing)
		says   bool
	}{
		"it waits":              {func(*hearing) {}, true},
		"it is locked":          {func(h *hearing) { h.view.Locked = true }, false},
		"its disk may be old":   {func(h *hearing) { h.standing = doubting }, false},
		"it has lost its votes": {func(h *hearing) { h.lastLost = prevote }, false},
		"an earlier life had":   {func(h *hearing) { h.lostBefore = Position{Height: 8} }, false},
	} {
		h := newHearing(t, Position{})
		h.standing = sure
		test.change(h)
		g := &Guard{policy: h.policy, view: h.view}
		g.publish()
		_, all, locked := g.Knows(10)
		require.Equal(t, test.says, all && !locked, name)
	}
}

// The next tick would be too late: it waits for consensus.
func TestALockIsKnownBeforeItsPrecommitLeaves(t *testing.T) {
	g, err := New(Config{ChainID: "chain", Signer: types.NewMockPV()})
	require.NoError(t, err)
	block := cmtproto.BlockID{Hash: make([]byte, 32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	require.NoError(t, g.signVote("chain", &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 10, BlockID: block}))
	_, _, locked := g.Knows(10)
	require.True(t, locked)
}
