package signer_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// hanging holds up consensus and the guard's ticks while it is locked.
type hanging struct {
	types.PrivValidator
	sync.Mutex
}

func (s *hanging) SignVote(chainID string, vote *cmtproto.Vote) error {
	s.Lock()
	defer s.Unlock()
	return s.PrivValidator.SignVote(chainID, vote)
}

func TestAValidatorThatHungFallsSilentBesideTheSpareThatHasItsKey(t *testing.T) {
	n := newNetwork(t, true, 3, 1, 0)
	other, first, spare := n.nodes[0], n.nodes[1], n.nodes[2]
	keyFile := func() types.PrivValidator {
		return privval.NewFilePV(first.key, "", filepath.Join(t.TempDir(), "state.json"))
	}
	hangs := &hanging{PrivValidator: keyFile()}
	first.shared, spare.shared, spare.name = hangs, keyFile(), first.name
	other.pause, first.pause, spare.pause = 200*time.Millisecond, 200*time.Millisecond, 200*time.Millisecond
	awaitVote := func(by *node) {
		require.Eventually(t, func() bool { return by.guard.SignedAt(other.height()) }, deadline, poll)
	}
	start(other, first)
	other.advance(5)
	awaitVote(first)

	hangs.Lock()
	resume := sync.OnceFunc(hangs.Unlock)
	defer resume()
	start(spare)
	awaitVote(spare)
	other.advance(3)
	resume()

	// It may sign at a decided height before it is sent the spare's vote there. It must be silent by the time that it is level.
	require.Eventually(t, func() bool { return first.height() >= other.height() }, deadline, poll)
	level := other.height() + 1
	other.advance(10)
	for _, place := range n.doubleSigns() {
		var height int64
		_, err := fmt.Sscan(strings.TrimPrefix(place, first.name+" at "), &height)
		require.NoError(t, err)
		require.Less(t, height, level, "%v", n.doubleSigns())
	}
}
