package transition

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/assert"

	"example.org/changeover/node/internal/tip"
	"example.org/changeover/x/changeover/types"
)

func TestOnlyANewValidatorIsKnownToStay(t *testing.T) {
	key := ed25519.GenPrivKey().PubKey()
	with := []types.Validator{{PubKey: types.PublicKey{Ed25519: key.Bytes()}, Power: 1}}
	without := []types.Validator{{PubKey: types.PublicKey{Ed25519: ed25519.GenPrivKey().PubKey().Bytes()}, Power: 1}}
	type status = types.QueryValidatorStatusResponse
	for name, c := range map[string]struct {
		status      status
		standing    tip.Standing
		near, stays bool
	}{
		"no plan, behind":   {status{Active: with}, tip.Behind, false, false},
		"a plan":            {status{Pending: true, Active: with}, tip.Current, false, false},
		"a plan, cut off":   {status{Pending: true, Active: with}, tip.Following, true, false},
		"armed, old":        {status{Pending: true, ChangingHands: true, Active: with, Armed: without}, tip.Current, true, false},
		"armed, new":        {status{Pending: true, ChangingHands: true, Active: without, Armed: with}, tip.Current, true, true},
		"swapped, new":      {status{ChangingHands: true, Active: with}, tip.Following, true, true},
		"swapped, a sentry": {status{ChangingHands: true, Active: without}, tip.Current, true, false},
	} {
		r := New(Config{Address: key.Address(), Tip: &node{now: tip.Snapshot{Standing: c.standing}}, App: &node{}, Executed: &node{}})
		r.noteOutlook(c.status)
		near, stays := r.Handoff(false)
		assert.Equal(t, []bool{c.near, c.stays}, []bool{near, stays}, name)
	}
}

func TestAHandoffIsNearInAnyDoubt(t *testing.T) {
	r := New(Config{Address: ed25519.GenPrivKey().PubKey().Address(), Tip: &node{now: tip.Snapshot{Standing: tip.Current}}, App: &node{}, Executed: &node{}})
	near, _ := r.Handoff(false)
	assert.True(t, near, "the application has said nothing")
	for _, pending := range []bool{false, true} {
		r.noteOutlook(types.QueryValidatorStatusResponse{Pending: pending})
		near, _ = r.Handoff(true)
		assert.Equal(t, pending, near, "with a backlog")
	}
}
