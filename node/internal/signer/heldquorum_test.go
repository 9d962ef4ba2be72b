package signer_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"
)

// The new validator is away while the old set signs its last block. Then every old node stops, and only one comes back.
func TestAHeldQuorumOutlivesARestart(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"of an old validator": 0, "of a full node": 2} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, true, 1, 1, 0, 0)
			old, survivor, next := n.nodes[:2], n.nodes[index], n.nodes[3]
			const last = 5
			app := handingOver{last: new(atomic.Int64), updates: []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(next.key.PubKey().Bytes(), 1)}}
			app.last.Store(last)
			for _, v := range old {
				app.updates = append(app.updates, abci.Ed25519ValidatorUpdate(v.key.PubKey().Bytes(), 0))
			}
			for _, v := range n.nodes[:3] {
				v.startWithHold(app, false)
			}
			require.Eventually(t, func() bool {
				saved, _ := os.ReadFile(filepath.Join(survivor.data(), "last_block.bin"))
				has := func(v *node) bool {
					return v.lastSigned().Height == last && bytes.Contains(saved, v.lastSigned().Signature)
				}
				return has(old[0]) && has(old[1]) && bytes.Contains(saved, []byte(chainID)) // which the block's header names
			}, deadline, poll, "the quorum is on no disk")
			require.EqualValues(t, last-1, survivor.height())
			stop(n.nodes...)

			survivor.startWithHold(app, false)
			next.startWithHold(app, false)
			require.Eventually(t, func() bool { return next.height() > last }, deadline, poll, "%v", doubts{n})
			require.Empty(t, n.doubleSigns())
		})
	}
}
