package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// hearsOfASixth is a guard that has lost nothing, and has heard the sixth validator say that it forgot.
func hearsOfASixth(t *testing.T) *hearing {
	h := newHearing(t, Position{})
	h.policy = policyOf(t, keyNumber(1), prevote, "peer")
	h.say(asking|present|forgot, 5)
	h.pass(1)
	delete(h.says, 5)
	return h
}

// wipedBeside is the second validator to forget, which makes a third. The first is gone, so only the hearer can tell of it.
func wipedBeside(hearer *hearing) *hearing {
	h := newHearing(hearer.t, Position{})
	h.view.Now, h.view.Started = hearer.view.Now, hearer.view.Now
	h.show(prevote)
	h.say(present, 1, 2, 3, 4)
	hearer.stranger = func() bulletin { return h.told["a stranger"] }
	h.stranger = func() bulletin {
		hearer.pass(1)
		return hearer.told["a stranger"]
	}
	return h
}

func TestAValidatorThatForgotAndLeftIsStillCounted(t *testing.T) {
	t.Run("its last call came while it synced", func(t *testing.T) {
		hearer := hearsOfASixth(t)
		hearer.says[5], hearer.height = asking, 3
		hearer.pass(1)
		delete(hearer.says, 5)
		h := wipedBeside(hearer)
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	})
	t.Run("it left long ago", func(t *testing.T) {
		hearer := hearsOfASixth(t)
		hearer.view.Now = hearer.view.Now.Add(2 * maxSkew)
		h := wipedBeside(hearer)
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	})
	t.Run("it was not yet in the set of the one that syncs", func(t *testing.T) {
		h := wipedBeside(hearsOfASixth(t))
		validators := h.view.Validators
		h.view.Height, h.view.Validators = 1, validators[:5]
		h.pass(2 * callTicks)
		h.view.Height, h.view.Validators = 10, validators
		h.pass(2 * longEnough)
		require.ErrorIs(t, h.permit(precommit), errTooMany)
	})
}

func TestAValidatorThatHasFoundItsDiskIsNoLongerCounted(t *testing.T) {
	h := wipedBeside(hearsOfASixth(t))
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.permit(precommit), errTooMany)
	h.say(present, 5)
	h.pass(longEnough)
	require.NoError(t, h.permit(precommit))
}

func TestAValidatorThatForgotAndLeftIsCountedThoughAllWhoHeardItRestart(t *testing.T) {
	if knownbug.Open(t, "G22") {
		return
	}
	hearer := hearsOfASixth(t)
	hearer.policy = policyOf(t, keyNumber(1), prevote, "peer")
	h := wipedBeside(hearer)
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.permit(precommit), errTooMany)
}
