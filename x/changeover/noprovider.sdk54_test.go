//go:build ignore

package changeover_test

import (
	"maps"
	"testing"

	"example.org/changeover/x/changeover/types"
)

// This SDK has no provider source, so the tests that only need some incoming set take it from a list.
type providerStore struct{ *chain }

func (c *chain) connectProvider() *providerStore {
	c.block()
	return &providerStore{c}
}

func terms(string) types.Terms { return listOf(newSet) }

func (h *providerStore) proveSet(_ string, validators powers) {
	if !maps.Equal(validators, newSet) {
		pending := h.status().Changeover.Plan
		pending.Source = plan(h, listOf(validators), types.Rules{}).Plan.Source
		h.do(&types.MsgCancel{Authority: governance})
		h.do(&types.MsgPlan{Authority: governance, Plan: pending})
	}
	h.until(types.PhaseAwaitingReadiness)
}

func awaitingReadiness(t testing.TB, next powers, rules types.Rules) *providerStore {
	h := newChain(t, oldSet).connectProvider()
	h.do(plan(t, listOf(next), rules))
	h.blocks(3)
	return h
}
